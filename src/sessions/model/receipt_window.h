// When an ended match stops taking receipts, and when its totals can be made final. Times are cluster time,
// less any step that is still held.
#pragma once

#include "model/match.pb.h"
#include "model/types.h"

namespace touchline::sessions {

constexpr millis receipt_window_ms = 3'600'000;
/// Far longer than a receipt that was taken at the last moment can wait to be confirmed.
constexpr millis settling_ms = 60'000;

inline bool receipts_closed(const model::match_info& match, millis now_ms) {
  return match.ended_ms() != 0 && now_ms > match.ended_ms() + receipt_window_ms;
}

/// Totals that are complete as of this time hold every impression that will ever be confirmed.
inline bool totals_settled(const model::match_info& match, millis complete_as_of_ms) {
  return receipts_closed(match, complete_as_of_ms - settling_ms);
}

}  // namespace touchline::sessions
