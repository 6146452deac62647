// What every part of a running node is built from. All of it outlives the parts.
#pragma once

#include "cluster/cluster_clock.h"
#include "cluster/config/settings.h"
#include "cluster/map_view.h"
#include "io/loop.h"
#include "rpc/transport.h"

namespace touchline::cluster {

struct node_context {
  node_settings& settings;  // only its secrets change
  io::loop& loop;
  rpc::transport& peers;
  map_view& view;
  cluster_clock& time;
};

}  // namespace touchline::cluster
