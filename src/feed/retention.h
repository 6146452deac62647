// Which of the seals that an edge holds viewers may still have. Age is the media that has followed, so
// neither a stall nor a wrong clock expires anything.
#pragma once

#include <algorithm>

#include "feed/follower.h"

namespace touchline::feed {

/// How many of the `most` newest segments start within the retention time of the newest one's start.
inline std::size_t retained_count(const match& of, std::size_t most) {
  millis behind_ms = -millis{of.newest_seal().duration_ms()};
  std::size_t count = 0;
  for (auto held = of.seals.rbegin(); held != of.seals.rend() && count < most; ++held, ++count) {
    behind_ms += (*held)->sealed.duration_ms();
    if (behind_ms > retention_ms) {
      break;
    }
  }
  return count;
}

}  // namespace touchline::feed
