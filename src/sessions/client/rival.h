// Which of a member's sessions is ended to make room: the one that has gone longest without fetching.
//
// A player that is watching also goes a segment's length without fetching, and meanwhile another device can
// join, fetch once and vanish several times. So among sessions that have all been active that recently, those
// that have kept on fetching come last.
#pragma once

#include <compare>
#include <optional>

#include "sessions/model/member_sessions.h"
#include "sessions/session_store.h"
#include "sessions/sessions.pb.h"

namespace touchline::sessions {

/// What a session's replicas have said of it.
struct presence {
  bool complete = false;  // a read quorum has answered
  bool ended = false;
  std::optional<millis> idle_ms;
  std::optional<millis> departed_ms;

  void add(const wire::answer& answer);
};

enum class activity : std::uint8_t { ended, departed, stopped, not_started, starting, watching, unknown };

/// The least is ended first.
struct rival {
  activity state = activity::unknown;
  millis active_ms = 0;  // cluster time of its last fetch, or else of its join
  member_session entry;
  auto operator<=>(const rival&) const = default;
};

rival rival_of(const member_session& entry, const presence& heard, const admission_request& join);

}  // namespace touchline::sessions
