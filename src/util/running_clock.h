// A monotonic clock that leaves out the time in which its thread was frozen, starved or stuck in one task.
#pragma once

#include <algorithm>

#include "util/types.h"

namespace touchline::util {

class running_clock {
 public:
  /// A thread that goes longer than this without looking at its input has stalled.
  static constexpr millis max_turn_ms = 50;

  explicit running_clock(millis now_ms) : checked_ms_(now_ms), reading_ms_(now_ms) {}

  /// The thread is looking at its input, and may wait for some for up to `wait_ms`.
  void check_in(millis now_ms, millis wait_ms = 0) {
    reading_ms_ = read(now_ms);
    checked_ms_ = now_ms;
    allowed_ms_ = wait_ms + max_turn_ms;
  }

  [[nodiscard]] millis read(millis now_ms) const {
    return reading_ms_ + std::min(now_ms - checked_ms_, allowed_ms_);
  }

 private:
  millis checked_ms_;
  millis reading_ms_;
  millis allowed_ms_ = max_turn_ms;
};

}  // namespace touchline::util
