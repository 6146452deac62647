// Who an id stands for. Both sides have a number 9, so an id of digits names a player only together with a
// team. Any other id is taken for one person, until a frame has it in two places.
#pragma once

#include <string>

#include "overlay/state.pb.h"

namespace touchline::overlay {

/// The player whom the newest frame places next, added if need be. When there are too many, the one unseen
/// for longest makes room. `team` may be no_side.
player_state& tracked_player(match_state& state, const std::string& id, side team);
/// The player whom an incident names, added if need be. Null for no id, or if there are too many.
player_state* player_named(match_state& state, const std::string& id, side team);

/// Learns the sides of an incident's players from it. A goal tells nothing, since it may be an own goal.
void note_sides(match_state& state, const incident& action);
/// Forgets all that incidents have said of players.
void keep_only_tracking(match_state& state);

bool is_shirt_number(const std::string& id);
/// Whether the scorer is known to play against the side that the goal counts for.
bool is_own_goal(const match_state& state, const incident& goal);
/// The side of an incident's players.
side players_side(const incident& action);
bool is_on_both_sides(const match_state& state, const std::string& id);

bool in_frame(const player_state& player);
/// Null for no_side.
team_state* team_of(match_state& state, side team);

}  // namespace touchline::overlay
