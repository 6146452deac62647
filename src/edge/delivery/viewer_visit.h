// The times by which one viewer's stay at this machine is counted in the status (viewer_census.h).
#pragma once

#include <algorithm>

#include "model/types.h"

namespace touchline::edge {

/// After this long with no request, a viewer loses its place.
constexpr millis place_lifetime_ms = 30'000;

class viewer_visit {
 public:
  static constexpr millis quiet_after_ms = segment_period_ms * 3 / 2;
  /// Each machine reports once a second.
  static constexpr millis reported_within_ms = 1500;
  /// By then a newcomer's old machine has reported it as quiet, or that machine's last report has expired.
  static constexpr millis counted_after_ms = quiet_after_ms + reported_within_ms;
  /// For so long, a machine goes on naming a viewer whom it has handed over.
  static constexpr millis handover_ms = counted_after_ms + reported_within_ms;

  viewer_visit() = default;
  viewer_visit(millis now_ms, bool just_joined) : asked_ms_(now_ms), counted_from_ms_(now_ms) {
    if (!just_joined) {
      counted_from_ms_ += counted_after_ms;
      note_other_place(now_ms);
    }
  }

  /// By when it reached the host, since a machine that thaws reads requests whose senders left long ago.
  void note_request(millis arrived_ms) {
    if (is_quiet(arrived_ms)) {
      note_other_place(arrived_ms);  // it may have been away
    }
    asked_ms_ = std::max(asked_ms_, arrived_ms);
  }
  void note_other_place(millis now_ms) { shared_until_ms_ = now_ms + place_lifetime_ms + 2 * handover_ms; }

  [[nodiscard]] millis quiet_ms(millis now_ms) const { return now_ms - asked_ms_; }
  [[nodiscard]] bool is_quiet(millis now_ms) const { return quiet_ms(now_ms) >= quiet_after_ms; }
  [[nodiscard]] bool may_be_shared(millis now_ms) const { return now_ms < shared_until_ms_; }
  [[nodiscard]] bool counts(millis now_ms) const {
    return now_ms >= counted_from_ms_ && quiet_ms(now_ms) < place_lifetime_ms;
  }

 private:
  millis asked_ms_ = 0;
  millis counted_from_ms_ = 0;
  millis shared_until_ms_ = 0;
};

}  // namespace touchline::edge
