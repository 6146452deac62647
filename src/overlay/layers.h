// The stats layers: each one's figures, as the JSON object that a descriptor carries in `layer`.
#pragma once

#include <string>
#include <string_view>

#include "model/match.pb.h"
#include "overlay/state.pb.h"

namespace touchline::overlay {

bool is_layer(std::string_view stats);

/// `player` for player:ID, and otherwise the name itself.
std::string_view layer_kind(std::string_view stats);

/// `{}` for a name that is not a layer.
std::string layer_json(const match_state& state, const model::catalogue& choices, std::string_view stats);

/// "home" or "away".
/// Whether the layer's figures come from tracking.
bool needs_tracking(std::string_view stats);

/// `,"KEY":"Ana Silva"`, or nothing if the catalogue has no name that is surely this player's.
std::string name_member(const match_state& state, const model::catalogue& choices, std::string_view key,
                        const std::string& id, side team);

std::string_view side_name(side team);

}  // namespace touchline::overlay
