// Measures how long responses take to reach clients, which the hand-off to a socket does not show: the kernel
// takes a whole segment at once, however full the link is. Asking it about every socket would cost as much as
// the writes, so only a few dozen of each burst are followed.
#pragma once

#include <deque>
#include <vector>

#include "http/http_server.h"

namespace touchline::http {

class server_connection;

class drain_meter {
 public:
  explicit drain_meter(util::scheduler& clock) : clock_(clock), poll_timer_(clock) {}

  /// The response to that request is complete, and has been handed to the socket.
  void handed_off(const server_connection& connection, std::uint64_t serial, std::size_t bytes,
                  std::size_t open_connections);
  /// The times, and the kernel's share of the unsent bytes.
  [[nodiscard]] drain_stats stats() const;

 private:
  struct pending_sample {
    const server_connection* connection;
    std::uint64_t serial;
    millis began_ms;
    std::size_t bytes;
    std::size_t weight;  // how many responses it stands for
  };
  struct finished_sample {
    millis ended_ms;
    millis took_ms;
    std::size_t bytes;
  };

  void poll();

  util::scheduler& clock_;
  std::size_t skipped_ = 0;
  std::vector<pending_sample> pending_;
  std::deque<finished_sample> finished_;  // oldest first
  std::size_t kernel_bytes_ = 0;
  millis busy_ms_ = 0;
  millis polled_ms_ = 0;
  util::timer poll_timer_;
};

}  // namespace touchline::http
