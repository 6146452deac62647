// One member's sessions in one match: those that can still earn, and how far the ended ones have earned.
//
// Removal leaves no tombstone, so that a member who joins ten thousand times still has a small record. Repair
// can therefore bring back a session that has ended. That is harmless: the next join ends it again.
#pragma once

#include <compare>
#include <vector>

#include "model/types.h"
#include "sessions/sessions.pb.h"

namespace touchline::sessions {

/// Ordered from oldest to newest. The order decides which session ends, never how many do.
struct member_session {
  segment_number joined_segment = 0;
  millis joined_ms = 0;  // cluster time
  session_id session;
  auto operator<=>(const member_session&) const = default;
};

struct member_sessions {
  std::vector<member_session> open;  // in order
  /// No session that has left `open` has an impression for this segment or a later one, or can get one.
  segment_number first_unclaimed = 0;
  /// To take out of `open`. Only an update has these: merging does not keep them.
  std::vector<member_session> removed;
  /// Cluster time of the last erasure, or 0. Nothing from before it is kept, so repair cannot bring it back.
  millis erased_ms = 0;

  void merge(const member_sessions& update);
  [[nodiscard]] bool empty() const {
    return open.empty() && first_unclaimed == 0 && removed.empty() && erased_ms == 0;
  }
  [[nodiscard]] bool erases(const member_session& each) const {
    return erased_ms != 0 && each.joined_ms <= erased_ms;
  }
  bool operator==(const member_sessions&) const = default;
};

wire::member_sessions to_wire(const member_sessions& sessions);
member_sessions from_wire(const wire::member_sessions& message);

}  // namespace touchline::sessions
