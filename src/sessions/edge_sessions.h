// An edge's whole part in the session store: it holds leases for its viewers, and keeps shards for other
// machines.
#pragma once

#include <memory>

#include "cluster/gossip.h"
#include "cluster/node_context.h"
#include "model/match.pb.h"
#include "sessions/session_context.h"
#include "sessions/session_store.h"
#include "store/disk.h"

namespace touchline::sessions {

class edge_sessions : public session_store {
 public:
  virtual accounts& impressions() = 0;
  /// For a backup. The copy holds every write that this machine has confirmed.
  virtual void copy_disk(std::filesystem::path file, std::function<void(const store::outcome&)> done) = 0;
  /// The process is about to end, so from now on deliveries are stored as they come. True if beacons wait for
  /// any of them.
  virtual bool hurry_deliveries() = 0;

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
    std::function<const model::match_info*(match_id)> find_match, std::function<millis(match_id)> segment_ms);
std::unique_ptr<edge_sessions> make_edge_sessions(const session_context& context, cluster::gossip& gossip,
                                                  std::unique_ptr<store::disk> disk,
                                                  storage_limits limits = {});

}  // namespace touchline::sessions
