// How far another host's clock is ahead of ours. A reading was taken somewhere between our sending and our
// receiving, so the quickest recent round trip gives the offset, and half of that trip bounds the error.
#pragma once

#include <algorithm>
#include <optional>

#include "util/types.h"

namespace touchline::rehearsal {

class clock_offset {
 public:
  void sample(millis sent_ms, millis theirs_ms, millis received_ms) {
    constexpr millis drift_period_ms = 1000;  // a reading counts as 1 ms slower for each that passes
    const millis trip_ms = received_ms - sent_ms;
    const millis ahead_ms = theirs_ms - (sent_ms + trip_ms / 2);
    const bool stepped = known_ && std::abs(ahead_ms - ahead_ms_) > error_ms() + trip_ms / 2 + 1;
    if (!known_ || stepped || trip_ms <= trip_ms_ + (received_ms - sampled_ms_) / drift_period_ms) {
      known_ = true;
      ahead_ms_ = ahead_ms;
      trip_ms_ = trip_ms;
      sampled_ms_ = received_ms;
    }
  }

  [[nodiscard]] bool known() const { return known_; }
  [[nodiscard]] millis ahead_ms() const { return ahead_ms_; }
  /// Both clocks are read in whole milliseconds, which adds one.
  [[nodiscard]] millis error_ms() const { return (trip_ms_ + 1) / 2 + 1; }

 private:
  bool known_ = false;
  millis ahead_ms_ = 0;
  millis trip_ms_ = 0;
  millis sampled_ms_ = 0;
};

}  // namespace touchline::rehearsal
