// The stats layers: each one's figures, as the JSON object that a descriptor carries in `layer`.
#pragma once

#include <string>
#include <string_view>

#include "model/match.pb.h"
#include "overlay/phrases.h"
#include "overlay/state.pb.h"

namespace touchline::overlay {

bool is_layer(std::string_view stats);
/// One that shows a figure which the feed supplies.
bool is_figure_layer(std::string_view stats);

/// A JSON string, or nothing if the layer has none.
std::string layer_title(const phrasebook& book, std::string_view stats);

/// `{}` for a name that is not a layer.
std::string layer_json(const match_state& state, const model::looks& looks, std::string_view stats);

/// Whether the layer's figures come from tracking.
bool needs_tracking(std::string_view stats);

/// `,"PREFIXname":"Ana Silva"` and any short name, or nothing if no name is surely this player's.
std::string name_members(const match_state& state, const model::looks& looks, std::string_view prefix,
                         const std::string& id, side team);

/// "home" or "away".
std::string_view side_name(side team);

}  // namespace touchline::overlay
