// What the parts of a replica work with. All of it outlives them.
#pragma once

#include "sessions/client/quorum_client.h"
#include "sessions/client/rpc_channel.h"
#include "sessions/storage/partition_store.h"

namespace touchline::sessions {

struct replica_context {
  util::scheduler& clock;
  const cluster::map_view& view;
  rpc_channel& channel;
  quorum_client& quorum;
  partition_store& partitions;
};

}  // namespace touchline::sessions
