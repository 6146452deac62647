// An edge's estimate of the origins' Unix time, from the stamps on their broadcasts and its own monotonic
// clock. A broadcast can only be late, so the estimate is never ahead. One that would set it far back has
// probably waited in a frozen machine, and is believed only if all that follow say the same: a clock has then
// been set back.
#pragma once

#include <optional>

#include "util/types.h"

namespace touchline::sessions {

class cluster_clock {
 public:
  /// False if the broadcast is stale.
  bool hear(millis stamp_ms, millis now_ms) {
    const millis offset_ms = stamp_ms - now_ms;
    if (offset_ms_ && offset_ms < *offset_ms_ - usual_delay_ms) {
      doubted_ms_ = doubted_ms_.value_or(now_ms);
      if (now_ms - *doubted_ms_ < doubt_ms) {
        return false;
      }
    }
    offset_ms_ = offset_ms;
    doubted_ms_.reset();
    return true;
  }

  /// Nothing before the first broadcast.
  [[nodiscard]] std::optional<millis> time_ms(millis now_ms) const {
    return offset_ms_ ? std::optional(now_ms + *offset_ms_) : std::nullopt;
  }

 private:
  static constexpr millis usual_delay_ms = 500;
  static constexpr millis doubt_ms = 2000;

  std::optional<millis> offset_ms_;
  std::optional<millis> doubted_ms_;
};

}  // namespace touchline::sessions
