// What the server's cores did during a trial, read from outside. Their time includes the kernel's timers and
// interrupts, for which no process is charged.
#pragma once

#include <vector>

#include "util/types.h"

namespace touchline::bench {

struct server_use {
  double cpu_us = 0;
  double sent_bytes = 0;  // all that loopback carried
  double rss_bytes = 0;   // of our processes that keep to those cores

  [[nodiscard]] double us_a_mb() const { return sent_bytes > 0 ? cpu_us / sent_bytes * 1e6 : 0; }
};

class server_meter {
 public:
  explicit server_meter(std::vector<int> cores) : cores_(std::move(cores)) {}

  void sample();
  /// The time and the bytes between two Unix times, and the memory at the second.
  [[nodiscard]] server_use between(millis from_ms, millis to_ms) const;

 private:
  struct reading {
    millis at_ms = 0;
    server_use so_far;
  };

  [[nodiscard]] const reading& nearest(millis at_ms) const;

  std::vector<int> cores_;
  std::vector<reading> readings_;
};

}  // namespace touchline::bench
