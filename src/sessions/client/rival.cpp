#include "sessions/client/rival.h"

#include <algorithm>

namespace touchline::sessions {
namespace {

void keep_least(std::optional<millis>& least_ms, millis given_ms) {
  least_ms = std::min(least_ms.value_or(given_ms), given_ms);
}

activity activity_of(const presence& heard, millis age_ms, millis segment_ms) {
  const millis idle_ms = heard.idle_ms.value_or(age_ms);
  if (heard.ended) {
    return activity::ended;
  }
  if (!heard.complete) {
    return activity::unknown;
  }
  if (heard.departed_ms && *heard.departed_ms <= idle_ms) {
    return activity::departed;
  }
  if (idle_ms > segment_ms + lease_ms) {  // news of a fetch can be a lease's length old
    return activity::stopped;
  }
  if (!heard.idle_ms) {
    return activity::not_started;
  }
  return age_ms - idle_ms < segment_ms / 2 ? activity::starting : activity::watching;
}

}  // namespace

void presence::add(const wire::answer& answer) {
  ended |= std::ranges::any_of(answer.updates(), &wire::record_update::session_ended);
  if (answer.has_idle_ms()) {
    keep_least(idle_ms, answer.idle_ms());
  }
  if (answer.has_departed_ms()) {
    keep_least(departed_ms, answer.departed_ms());
  }
}

rival rival_of(const member_session& entry, const presence& heard, const admission_request& join) {
  const millis age_ms = join.now_ms - entry.joined_ms;
  return {activity_of(heard, age_ms, join.segment_ms), join.now_ms - heard.idle_ms.value_or(age_ms), entry};
}

}  // namespace touchline::sessions
