// The longest recent wait of one class of work.
#pragma once

#include <algorithm>

#include "util/types.h"

namespace touchline::util {

class lag_meter {
 public:
  /// A wait is remembered for at least this long, and for less than twice as long.
  static constexpr millis window_ms = 250;

  void record(millis now_ms, millis waited_ms) {
    const millis window = now_ms / window_ms;
    if (window != window_) {
      previous_peak_ms_ = window == window_ + 1 ? peak_ms_ : 0;
      peak_ms_ = 0;
      window_ = window;
    }
    peak_ms_ = std::max(peak_ms_, waited_ms);
  }

  [[nodiscard]] millis peak_ms(millis now_ms) const {
    lag_meter current = *this;
    current.record(now_ms, 0);
    return std::max(current.peak_ms_, current.previous_peak_ms_);
  }

 private:
  millis window_ = 0;
  millis peak_ms_ = 0;
  millis previous_peak_ms_ = 0;
};

}  // namespace touchline::util
