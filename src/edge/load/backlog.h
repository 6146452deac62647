// Segments that come hard behind the one before, as an encoder's do after a stall.
#pragma once

#include "feed/follower.h"

namespace touchline::edge {

/// How many have, since that time on this node's monotonic clock.
inline std::size_t backlog_of(const feed::match& match, millis since_ms) {
  std::size_t count = 0;
  for (std::size_t end = match.seals.size(); end > 1 && match.seals[end - 1]->arrived_local_ms > since_ms;
       --end) {
    const feed::held_seal& held = *match.seals[end - 1];
    const millis gap_ms = held.arrived_local_ms - match.seals[end - 2]->arrived_local_ms;
    count += 2 * gap_ms < held.sealed.duration_ms() ? 1 : 0;
  }
  return count;
}

}  // namespace touchline::edge
