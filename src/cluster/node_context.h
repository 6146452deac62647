// What every part of a running node is built from. All of it outlives the parts.
#pragma once

#include "cluster/map_view.h"
#include "cluster/settings.h"
#include "net/loop.h"
#include "net/transport.h"

namespace touchline::cluster {

struct node_context {
  const node_settings& settings;
  net::loop& loop;
  net::transport& peers;
  map_view& view;
};

}  // namespace touchline::cluster
