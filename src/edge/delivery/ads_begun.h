// Whether a viewer has played an ad from its start, as far as its requests to this machine can show. One that
// may have begun it at another machine is taken to have, unless that machine has said otherwise. Or else
// every failover would void the rest of an ad.
#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <optional>

#include "model/types.h"

namespace touchline::edge {

class ads_begun {
 public:
  ads_begun() = default;
  explicit ads_begun(bool just_joined) : landed_(just_joined) {}

  /// For each request for a picture. True if it passes over segments that it may have had elsewhere.
  bool note_request(segment_number number, millis now_ms, millis segment_ms) {
    // Meanwhile it may have played elsewhere, and caught up there.
    const millis elsewhere = 2 * (now_ms - asked_ms_) / std::max<millis>(segment_ms, 1);
    const bool seeks =
        last_ && (number + reordering < *last_ || number > *last_ + std::max(reordering, 1 + elsewhere));
    const bool passes_over = last_ && !seeks && number > *last_ + 1;
    const bool goes_on = last_ && !seeks && !passes_over;
    run_first_ = goes_on ? std::min(run_first_, number) : number;
    last_ = goes_on ? std::max(*last_, number) : number;
    landed_ = seeks || (landed_ && !passes_over);
    asked_ms_ = now_ms;
    return passes_over;
  }

  /// It has had those segments from nobody.
  void note_skip() { landed_ = true; }

  /// The segment of that ad has been sent, and earns.
  void note_earned(segment_number ad_first, segment_number number) {
    if (earned_.size() == max_ads && !earned_.contains(ad_first)) {
      earned_.erase(earned_.begin());
    }
    earned_[ad_first] |= number == ad_first;
  }

  /// Of the ad that it is in now. `ran_at_join` says that the session joined during it, too late to begin it.
  /// `missed` says that some machine knows it to have missed a part.
  [[nodiscard]] bool began(segment_number ad_first, bool ran_at_join, bool missed = false) const {
    const auto earned = earned_.find(ad_first);
    const bool has_earned = earned != earned_.end();
    return ad_first >= run_first_ || (has_earned && earned->second) ||
           (!missed && (has_earned || (!landed_ && !ran_at_join)));
  }

 private:
  /// A player can have requests for this many segments on their way.
  static constexpr millis reordering = 3;
  static constexpr std::size_t max_ads = 64;

  std::optional<segment_number> last_;  // of its unbroken play here
  millis asked_ms_ = 0;
  segment_number run_first_ = 0;
  /// By each ad's first segment, whether that was sent from here. A player can be in several ads at once, as
  /// when it fetches its buffer again.
  absl::btree_map<segment_number, bool> earned_;
  bool landed_ = false;  // that play began with a join or a seek
};

}  // namespace touchline::edge
