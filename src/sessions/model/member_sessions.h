// One member's sessions in one match: those that can still earn, and how far the ended ones have earned.
//
// Removal leaves no tombstone, so that a member who joins ten thousand times still has a small record. Repair
// can therefore bring back a session that has ended. That is harmless: the next join ends it again.
#pragma once

#include <absl/container/inlined_vector.h>

#include <compare>
#include <span>

#include "model/types.h"

namespace touchline::sessions {

/// Ordered from oldest to newest. The order decides which session ends, never how many do.
struct member_session {
  segment_number joined_segment = 0;
  millis joined_ms = 0;  // cluster time
  session_id session;
  auto operator<=>(const member_session&) const = default;
};

/// Most members have one session, which then needs no allocation.
using member_session_list = absl::InlinedVector<member_session, 1>;

struct member_sessions {
  member_session_list open;  // in order
  /// No session that has left `open` has an impression for this segment or a later one, or can get one.
  segment_number first_unclaimed = 0;
  /// Cluster time of the last erasure, or 0. Nothing from before it is kept, so repair cannot bring it back.
  millis erased_ms = 0;

  /// Adds what `other` has, and then takes `removed` out of `open`.
  void merge(const member_sessions& other, std::span<const member_session> removed = {});
  [[nodiscard]] bool empty() const { return open.empty() && first_unclaimed == 0 && erased_ms == 0; }
  [[nodiscard]] bool erases(const member_session& each) const {
    return erased_ms != 0 && each.joined_ms <= erased_ms;
  }
  bool operator==(const member_sessions&) const = default;
};

/// A member's record as it travels and is logged.
struct member_update {
  member_sessions added;
  member_session_list removed;
};

}  // namespace touchline::sessions
