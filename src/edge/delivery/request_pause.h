// Touchline-Pause: how long a player should wait before it asks for the next segment. A request that is sent
// at once falls in everyone else's burst, and so does its acknowledgement, which is a third of the burst's
// packets. So each viewer gets a time of its own, between a quarter and a half of a period after the base
// came. See journal/fewer-packets.md.
#pragma once

#include "feed/follower.h"

namespace touchline::edge {

/// For a segment that came `age_ms` ago. `viewer` is any number that is the viewer's own. 0 is no pause.
millis request_pause_ms(millis period_ms, millis age_ms, std::uint64_t viewer);

/// How long after that segment the next is expected, but at most the usual period. It is 0 for a viewer who
/// is behind, for an encoder that is out of step, and for segments that come in parts, which are rendered
/// ahead only for those who have asked.
millis steady_period_ms(const feed::match& match, segment_number sent);

}  // namespace touchline::edge
