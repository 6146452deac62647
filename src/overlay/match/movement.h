// Turns tracking frames into positions, distance, speed and possession.
// Time only runs forwards here: a frame with a tied stamp adds to the frame before it, and one that is a
// little older is dropped. After a long gap, or a long step back, players are placed afresh.
#pragma once

#include "overlay/input/event_content.h"
#include "overlay/state.pb.h"
#include "util/types.h"

namespace touchline::overlay {

/// Tracking that is silent for longer has stopped.
constexpr millis max_gap_ms = 5000;

/// Distance, top speed and possession count only while the match is in play.
void apply_frame(match_state& state, millis time_ms, const tracking_frame& frame);

/// Drops the figures of the warm-up, unless the kick-off is reported so late that they are mostly of the
/// match.
void kick_off(match_state& state, millis time_ms);

}  // namespace touchline::overlay
