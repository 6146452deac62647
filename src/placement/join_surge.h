// The handshakes that a join brings, and that need not come with it, while joins surge.
//
// A standby can wait, so each joiner is given a time for it, and those times come at a steady rate. The
// handshake at the owner of the viewer's combination can be saved altogether, by keeping the viewer here.
// That slows every later burst for good, so it gives way last: only while the loop is nearly full.
#pragma once

#include <algorithm>

#include "util/scheduler.h"

namespace touchline::placement {

class join_surge {
 public:
  /// At this rate, standbys take about a tenth of the loop.
  static constexpr millis standby_spacing_ms = 5;
  /// Joins that come together are no surge until their standbys would take this long.
  static constexpr millis allowance_ms = 1000;
  static constexpr millis max_standby_delay_ms = 60'000;
  /// While the loop is short of time, even that tenth would turn joiners away.
  static constexpr millis pressed_delay_ms = max_standby_delay_ms / 4;

  /// With a second core, the loop does about half of each handshake.
  join_surge(const util::scheduler& clock, double cores) : clock_(clock), at_a_time_(cores >= 2 ? 2 : 1) {}

  /// Counts a join that has been placed, and says how long its viewer should do without a standby.
  millis book_standby() {
    const millis now_ms = clock_.running_ms();
    if (booked_until_ms_ <= now_ms) {
      began_ms_ = now_ms;
      busy_before_ms_ = clock_.busy_ms();
    }
    const millis spacing_ms = ++booked_ % at_a_time_ == 0 ? standby_spacing_ms : 0;
    booked_until_ms_ =
        std::clamp(booked_until_ms_ + spacing_ms, now_ms - allowance_ms, now_ms + max_standby_delay_ms);
    return std::clamp<millis>(booked_until_ms_ - now_ms + (busier_than(0.5) ? pressed_delay_ms : 0), 0,
                              max_standby_delay_ms);
  }

  /// Keeping viewers here rests the loop, so this holds for only as many of them as it must.
  [[nodiscard]] bool fills_loop() const { return busier_than(0.8); }

 private:
  /// Joins surge, and the loop has been busy for over that share of the time since they began to.
  [[nodiscard]] bool busier_than(double share) const {
    const millis now_ms = clock_.running_ms();
    return booked_until_ms_ > now_ms && static_cast<double>(clock_.busy_ms() - busy_before_ms_) >
                                            share * static_cast<double>(now_ms - began_ms_);
  }

  const util::scheduler& clock_;
  unsigned at_a_time_;
  unsigned booked_ = 0;
  millis booked_until_ms_ = clock_.running_ms() - allowance_ms;
  millis began_ms_ = 0;
  millis busy_before_ms_ = 0;
};

}  // namespace touchline::placement
