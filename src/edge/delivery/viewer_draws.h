// Tells the copies of a segment that one screen has reason to take from those that count towards sharing. A
// player whose rendition or preferences change fetches again what it has buffered.
#pragma once

#include <optional>
#include <utility>

#include "edge/delivery/session_quota.h"

namespace touchline::edge {

class viewer_draws {
 public:
  /// `version` is that of the viewer's preferences.
  bool is_refetch(segment_number number, track_id track, std::uint64_t version, millis now_ms) {
    if (std::exchange(version_, version) != version) {
      refetches_below_ = newest_ + 1;
    } else if (track != track_) {
      refetches_below_ = newest_;  // or screens that differ in rendition would excuse each other
    }
    track_ = track;
    last_ = number;
    newest_ = std::max(newest_, number);
    if (number >= refetches_below_ || refetches_.exceeded(now_ms)) {
      return false;
    }
    refetches_.charge(now_ms, segment_period_ms, 1);
    return true;
  }
  [[nodiscard]] std::optional<segment_number> last() const { return last_; }

 private:
  std::uint64_t version_ = 0;
  session_quota refetches_;
  std::optional<segment_number> last_;
  segment_number newest_ = 0;
  segment_number refetches_below_ = 0;
  track_id track_ = 0;
};

}  // namespace touchline::edge
