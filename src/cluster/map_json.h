// The sites and nodes of a map as operators see them.
#pragma once

#include <optional>
#include <vector>

#include "cluster/map.pb.h"
#include "util/json.h"

namespace touchline::cluster {

/// By node id, how many shards each keeps or is about to.
std::vector<int> shards_by_node(const cluster_map& map);

/// {"epoch", "sites": [{"name", "x", "y"}], "nodes": [{"name", "role", "site", "url", "peer_address",
/// "state", "shards"}]}. `shards` counts those that the node keeps, or is about to.
util::json to_json(const cluster_map& map);

/// Reads back the sites and nodes alone. Nothing if a member is missing or wrong, or a name is repeated.
std::optional<cluster_map> roster_from_json(const util::json& document);

}  // namespace touchline::cluster
