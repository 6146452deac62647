// Whether a viewer has played an ad from its start, as far as its requests to this machine can show. One that
// comes from another machine is taken to have, or every failover would void the rest of an ad.
#pragma once

#include <algorithm>
#include <optional>

#include "model/types.h"

namespace touchline::edge {

class ads_begun {
 public:
  ads_begun() = default;
  explicit ads_begun(bool just_joined) : landed_(just_joined) {}

  /// For each request for a picture.
  void note_request(segment_number number, millis now_ms, millis segment_ms) {
    // Meanwhile it may have played elsewhere, and caught up there.
    const millis elsewhere = 2 * (now_ms - asked_ms_) / std::max<millis>(segment_ms, 1);
    const bool seeks =
        last_ && (number + reordering < *last_ || number > *last_ + std::max(reordering, 1 + elsewhere));
    run_first_ = seeks || !last_ ? number : std::min(run_first_, number);
    landed_ = landed_ || seeks;
    last_ = number;
    asked_ms_ = now_ms;
  }

  void note_begun(segment_number ad_first) { begun_ = ad_first; }

  /// Of the ad that it is in now. `ran_at_join` says that the session joined during it, too late to begin it.
  [[nodiscard]] bool began(segment_number ad_first, bool ran_at_join) const {
    return ad_first >= run_first_ || begun_ == ad_first || (!landed_ && !ran_at_join);
  }

 private:
  /// A player can have requests for this many segments on their way.
  static constexpr millis reordering = 3;

  std::optional<segment_number> last_;
  millis asked_ms_ = 0;
  segment_number run_first_ = 0;  // of its unbroken play here
  std::optional<segment_number> begun_;
  bool landed_ = false;  // that play began with a join or a seek
};

}  // namespace touchline::edge
