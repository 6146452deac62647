// What the parts of a keeper work with. All of it outlives them.
#pragma once

#include "sessions/client/quorum_client.h"
#include "sessions/client/rpc_channel.h"
#include "sessions/storage/partition_store.h"

namespace touchline::sessions {

struct replica_context {
  util::scheduler& clock;
  const cluster::map_view& view;
  rpc_channel& box;
  quorum_client& keepers;
  partition_store& books;
};

}  // namespace touchline::sessions
