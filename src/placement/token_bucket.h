// A token bucket, for work that is welcome in small amounts only.
#pragma once

#include <algorithm>
#include <cstdint>

#include "util/types.h"

namespace touchline::placement {

class token_bucket {
 public:
  /// Starts full.
  token_bucket(double per_second, double most, millis now_ms)
      : per_ms_(per_second / 1000), most_(most), left_(most), counted_ms_(now_ms) {}

  [[nodiscard]] std::uint32_t available(millis now_ms) const {
    return static_cast<std::uint32_t>(at(now_ms));
  }
  void spend(millis now_ms) {
    left_ = at(now_ms) - 1;
    counted_ms_ = now_ms;
  }

 private:
  [[nodiscard]] double at(millis now_ms) const {
    return std::min(most_, left_ + (per_ms_ * static_cast<double>(now_ms - counted_ms_)));
  }

  double per_ms_;
  double most_;
  double left_;
  millis counted_ms_;
};

}  // namespace touchline::placement
