// Keeps an edge removed through a restore, a new store, or an etcd that has gone back in time.
//
// Each removal is a lasting decision (cluster/lasting_decisions.h). An edge that has one, and that the map
// has in service, is *barred*: it is dead, and has no links. It is removed as soon as its shards can do
// without it. While they cannot, the operator may release it by an undrain.
#pragma once

#include "cluster/map_view.h"
#include "origin/controller/map_edits.h"

namespace touchline::origin {

/// `next` follows the view's map, and has its epoch already. True if it changed that.
bool keep_removals(cluster::cluster_map& next, const cluster::map_view& view, const intact_test& is_intact,
                   millis now_ms);

}  // namespace touchline::origin
