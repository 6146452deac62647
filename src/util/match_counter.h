// A counter for each match that something has lately happened to, so that an alert can name them.
#pragma once

#include <prometheus/family.h>

#include <mutex>
#include <string_view>
#include <vector>

#include "util/metrics.h"

namespace touchline::util {

/// A process has one for each metric's name.
class match_counter {
 public:
  /// Clients can choose the names, so beyond this many the one that was counted longest ago is dropped.
  static constexpr std::size_t max_matches = 100;

  match_counter(const std::string& name, const std::string& help);

  void increment(std::string_view match);

 private:
  prometheus::Family<prometheus::Counter>& family_;
  std::mutex mutex_;
  std::vector<std::string> matches_;  // latest last
};

}  // namespace touchline::util
