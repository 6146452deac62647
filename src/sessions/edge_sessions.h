// The control loop's half of an edge's session store. It keeps shards for other machines, and carries the
// calls of the viewer loops' halves (loop_sessions.h).
#pragma once

#include <memory>

#include "cluster/gossip.h"
#include "cluster/keepalive_cargo.h"
#include "cluster/node_context.h"
#include "model/match.pb.h"
#include "sessions/session_context.h"
#include "sessions/session_store.h"
#include "store/disk.h"

namespace touchline::sessions {

class loop_server;

class edge_sessions {
 public:
  virtual ~edge_sessions() = default;

  /// Its messages to the fallbacks, which can ride on keepalives.
  virtual cluster::keepalive_cargo* cargo() = 0;
  /// For make_loop_sessions.
  virtual loop_server& loops() = 0;
  virtual accounts& impressions() = 0;
  /// For a backup. The copy holds every write that this machine has confirmed.
  virtual void copy_disk(std::filesystem::path file, std::function<void(const store::outcome&)> done) = 0;

  /// The network can rely on this machine: every shard that it keeps has recovered and counts toward a
  /// majority, and none is short of replicas for want of it. Any loss of theirs has been reported.
  [[nodiscard]] virtual bool ready() const = 0;
  /// Its disk is full, slow or broken, so its replicas confirm nothing.
  [[nodiscard]] virtual bool disk_failing() const = 0;
};

/// Stores under the node's data directory. Listens on the session store's channels and gossip topic.
/// `find_match` gives null for a match that this machine has not heard of.
std::unique_ptr<edge_sessions> make_edge_sessions(
    const cluster::node_context& node, cluster::gossip& gossip,
    std::function<const model::match_info*(match_id)> find_match);
std::unique_ptr<edge_sessions> make_edge_sessions(const session_context& context, util::mailbox& inbox,
                                                  cluster::gossip& gossip, std::unique_ptr<store::disk> disk,
                                                  storage_limits limits = {});

}  // namespace touchline::sessions
