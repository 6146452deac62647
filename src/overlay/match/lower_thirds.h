// Lower thirds and line-ups take the middle cards in turn, each for all of its time, from the segment that
// first shows it. A banner comes first, and the turn begins again after it. The queue passes from each seal
// to the next, as the banners' does (timed_figures.h).
#pragma once

#include "overlay/state.pb.h"
#include "util/types.h"

namespace touchline::overlay {

/// Of a line-up. Each page is shown for the whole of its `duration_s`.
constexpr int players_a_page = 3;

/// Replaces the lower thirds that the tracker remembers by those that are on screen or waiting. None that was
/// stamped before `oldest_ms` is taken up.
void queue_lower_thirds(match_state& state, millis time_ms, millis oldest_ms, const match_state& previous,
                        std::uint64_t previous_feed_seq);

}  // namespace touchline::overlay
