// Which peers a node listens to, and on which channels. The mesh proves a peer's id; the map gives its role.
#pragma once

#include "cluster/map_view.h"
#include "rpc/transport.h"

namespace touchline::cluster {

/// False for a machine that has been removed, in this store or an earlier one. One that the map does not list
/// yet may be newer than the map.
bool is_admitted(const map_view& view, node_id peer);

bool may_send(const map_view& view, node_id peer, rpc::channel on);

}  // namespace touchline::cluster
