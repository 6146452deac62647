// An origin's part in the session store: it adds up one row a shard, and decides who keeps each shard.
#pragma once

#include <memory>

#include "cluster/gossip.h"
#include "cluster/node_context.h"
#include "model/types.h"
#include "sessions/session_context.h"
#include "sessions/session_store.h"

namespace touchline::sessions {

using stretch_table = std::vector<std::vector<std::uint64_t>>;

class origin_sessions : public accounts {
 public:
  /// Brings the shards of `next`, a copy of the current map, in line with its nodes: plans missing shards,
  /// and starts and finishes handovers. True if it changed anything; the caller then publishes the map by
  /// compare-and-set, one epoch higher. Any origin may do so, and a lost race does no harm.
  virtual bool revise(cluster::cluster_map& next) = 0;

  /// Counts by stretch of the match, then by sponsor. It asks every shard, so it is for operators' occasional
  /// use. Nothing if a shard did not answer.
  virtual void stretches_of(match_id match, std::function<void(std::optional<stretch_table>)> done) = 0;
};

/// Listens on the session store channel and the session store topic.
std::unique_ptr<origin_sessions> make_origin_sessions(const cluster::node_context& node,
                                                      cluster::broadcaster& broadcaster);
std::unique_ptr<origin_sessions> make_origin_sessions(const session_context& context,
                                                      cluster::broadcaster& broadcaster);

/// No shard needs the node any longer, so it may be stopped for good.
bool handed_over(const cluster::cluster_map& map, node_id node);

}  // namespace touchline::sessions
