// An origin's part in the ledger: it adds up one row a shard, and decides who keeps each shard.
#pragma once

#include <memory>

#include "cluster/gossip.h"
#include "cluster/node_context.h"
#include "ledger/sessions.h"

namespace touchline::ledger {

class origin_ledger : public accounts {
 public:
  /// Brings the shards of `next`, a copy of the current map, in line with its nodes: plans missing shards,
  /// and starts and finishes handovers. True if it changed anything; the caller then publishes the map by
  /// compare-and-set, one epoch higher. Any origin may do so, and a lost race does no harm.
  virtual bool revise(cluster::cluster_map& next) = 0;
};

/// Listens on the ledger channel and the ledger topic.
std::unique_ptr<origin_ledger> make_origin_ledger(const cluster::node_context& node,
                                                  cluster::bulletin_board& board);

/// No shard needs the node any longer, so it may be stopped for good.
bool handed_over(const cluster::cluster_map& map, node_id node);

}  // namespace touchline::ledger
