// Turns tracking frames into positions, distance, speed and possession.
// Time only runs forwards here: a frame with a tied stamp adds to the frame before it, and one that is a
// little older is dropped. After a long gap, or a long step back, players are placed afresh.
#pragma once

#include <string>

#include "overlay/input/event_content.h"
#include "overlay/state.pb.h"
#include "util/types.h"

namespace touchline::overlay {

void apply_frame(match_state& state, millis time_ms, const tracking_frame& frame);

/// Adds the player if need be. When there are too many, the one unseen for longest makes room.
player_state& player_named(match_state& state, const std::string& id);

/// Null for no_side.
team_state* team_of(match_state& state, side team);

}  // namespace touchline::overlay
