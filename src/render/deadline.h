// When an object must be ready, or else its viewers get the plain segment. It follows from the time at which
// the source reached the site, and not from any request, so asking again never starts the wait again.
#pragma once

#include "feed/follower.h"

namespace touchline::render {

/// The scheduler serves these in order.
enum class urgency : std::uint8_t {
  live,     // it can still reach a viewer at the live edge within the promise
  ordered,  // the same, but nobody waits for it yet: stock players will ask for it (standing_orders.h)
  old,      // for a viewer who is behind
  spare,    // for a session that is over its quota
};

struct deadline {
  millis at_ms = 0;  // monotonic
  urgency kind = urgency::live;
};

/// For an object of that segment which is first wanted now, by a request that has already waited that long.
deadline deadline_of(const feed::match& match, segment_number sequence, millis now_ms, millis waited_ms = 0);

}  // namespace touchline::render
