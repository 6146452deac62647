// A token bucket, for work that is welcome in small amounts only.
#pragma once

#include <algorithm>
#include <cstdint>

#include "util/types.h"

namespace touchline::util {

class token_bucket {
 public:
  /// Starts full.
  token_bucket(double per_second, double capacity, millis now_ms)
      : per_ms_(per_second / 1000), capacity_(capacity), tokens_(capacity), counted_ms_(now_ms) {}

  [[nodiscard]] std::uint32_t available(millis now_ms) const {
    return static_cast<std::uint32_t>(std::max(at(now_ms), 0.0));
  }
  void spend(millis now_ms) { add(-1, now_ms); }
  /// For a budget that is earned by other work, and not by time.
  void add(double tokens, millis now_ms) {
    tokens_ = std::min(capacity_, at(now_ms) + tokens);
    counted_ms_ = now_ms;
  }

 private:
  [[nodiscard]] double at(millis now_ms) const {
    return std::min(capacity_, tokens_ + (per_ms_ * static_cast<double>(now_ms - counted_ms_)));
  }

  double per_ms_;
  double capacity_;
  double tokens_;
  millis counted_ms_;
};

}  // namespace touchline::util
