// When the machine is busy with viewers. All load comes in a burst after each segment arrives, and the
// acknowledgements of that segment follow it, so the session store's own work belongs in the gap after both.
#pragma once

#include "model/types.h"

namespace touchline::sessions {

class cadence {
 public:
  void burst_started(millis now_ms) { burst_ms_ = now_ms; }

  /// Viewers are being answered, or are about to be.
  [[nodiscard]] bool busy(millis now_ms) const {
    const millis since_ms = now_ms - burst_ms_;
    return since_ms < burst_length_ms ||
           (since_ms > segment_period_ms - margin_ms && since_ms < segment_period_ms + margin_ms);
  }
  /// Not busy, and the last burst's acknowledgements are in.
  [[nodiscard]] bool settled(millis now_ms) const { return !busy(now_ms) && now_ms - burst_ms_ >= settle_ms; }

  static constexpr millis burst_length_ms = 300;

 private:
  static constexpr millis settle_ms = 550;
  static constexpr millis margin_ms = 250;

  millis burst_ms_ = -2 * segment_period_ms;
};

}  // namespace touchline::sessions
