// The changes to the cluster map's origins. As in map_edits.h, each can be repeated.
#pragma once

#include "origin/controller/map_edits.h"

namespace touchline::origin {

bool is_origin(const cluster::cluster_map& map, std::string_view name);
bool adds_origins(const cluster::cluster_map& map, const cluster::cluster_map& roster);
/// Cuts the roster short before its first origin that the map lacks. Only an operator's command adds a voter.
void drop_new_origins(cluster::cluster_map& roster, const cluster::cluster_map& map);

/// An origin can only be removed. It is refused unless those that remain can carry on, and can lose one more
/// if they could before.
std::optional<map_refusal> apply_origin_command(cluster::cluster_map& map, map_command command,
                                                std::string_view name, const silence_of& silence_ms);

}  // namespace touchline::origin
