// Bounds the receipts that a replica can still take for a session whose end it has missed.
//
// A session's receipt is sent to the replicas only after a read quorum has shown that the session goes on,
// and has been told of a *horizon* above the receipt's segment. An end is stored at a majority, which meets
// that quorum. So either the sender hears of the end, or whoever ends the session hears of the horizon.
//
// There is one for each partition, and the highest wins. In the same way the quorum has been told of a range
// of segments that holds the receipt's. These *announced* ranges are the session's own, and merge by union.
// So a silent replica can hold only receipts that are both announced and below the horizon.
#pragma once

#include <algorithm>

#include "model/types.h"

namespace touchline::sessions {

struct receipt_horizon {
  segment_number segment = 0;
  /// Releases up to 0.4.0 let an operator revoke this mark's key as if it were a session's. That means
  /// nothing, but stored digests include it.
  bool revoked = false;

  [[nodiscard]] receipt_horizon with(const receipt_horizon& other) const {
    return {std::max(segment, other.segment), revoked || other.revoked};
  }
  bool operator==(const receipt_horizon&) const = default;
};

/// A horizon also covers the segments that are due within this time, so that their receipts need not wait for
/// a read. A session that replaces another may have to forgo those, and is promised a receipt for every
/// segment that comes 3 s after its join. The other half second is for a segment that comes late.
constexpr millis horizon_reach_ms = 2500;

inline segment_number horizon_above(segment_number segment, millis segment_ms) {
  return segment + 1 + static_cast<segment_number>(horizon_reach_ms / segment_ms);
}

/// An announcement changes a session's record, which costs far more than a receipt, so it reaches ahead. A
/// session that replaces this one may have to forgo all that it reaches.
constexpr segment_number announced_ahead = 16;
/// A player acknowledges its first segments in any order.
constexpr segment_number announced_behind = 5;
/// The next is made while this many segments are left, so that no receipt of steady play waits for it.
constexpr segment_number announced_spare = 4;

}  // namespace touchline::sessions
