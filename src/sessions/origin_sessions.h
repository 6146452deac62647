// An origin's part in the session store: it adds up the shards' totals, and decides who keeps each shard.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "cluster/gossip.h"
#include "cluster/node_context.h"
#include "model/types.h"
#include "sessions/session_context.h"
#include "sessions/session_store.h"

namespace touchline::sessions {

class origin_sessions {
 public:
  virtual ~origin_sessions() = default;

  virtual accounts& impressions() = 0;

  /// Brings the shards of `next`, a copy of the current map, in line with its nodes: plans missing shards,
  /// and starts and finishes handovers. It also records losses and erasures there. True if it changed
  /// anything; the caller then publishes the map by compare-and-set, one epoch higher. Any origin may do so,
  /// and a lost race does no harm.
  virtual bool revise(cluster::cluster_map& next) = 0;

  /// The machine has said in the last few seconds that it has its copy of the shard. One that came with an
  /// empty disk says so only once it has recovered.
  [[nodiscard]] virtual bool is_intact(shard_id shard, node_id machine) const = 0;

  /// The highest match id that the edges know of. Nothing until every shard has reported since the start.
  [[nodiscard]] virtual std::optional<match_id> highest_match() = 0;

  /// As in totals/bill_writer.h. No other call for the match, at any origin, may have the same number.
  [[nodiscard]] virtual std::shared_ptr<void> write_bill(match_id match, std::uint32_t number,
                                                         bool with_deliveries,
                                                         std::function<void(const totals&)> done) = 0;

  /// The highest that each edge has reported (storage/ledger_stamp.h).
  [[nodiscard]] virtual std::map<node_id, std::uint64_t> ledger_stamps() const = 0;

  // These are remembered only in memory, and may be repeated: repeat them after a restart.
  /// That edge's disk has had this stamp.
  virtual void expect_stamp(node_id edge, std::uint64_t stamp) = 0;
  /// The match's totals have been stored. Every node serves these from now on.
  virtual void set_final(match_id match, const totals& stored) = 0;
  /// The match had this many impressions at this cluster time, so fewer after it mean a loss.
  virtual void expect_at_least(match_id match, std::uint64_t total, millis seen_ms) = 0;
  /// The matches that have begun, and have no final totals. A shard that loses most of its disks may have
  /// lost impressions of these. There are no totals until the first call, which must follow `set_final` for
  /// every match that has final ones.
  virtual void set_played(std::vector<match_id> matches) = 0;
  /// The match has been deleted. Every replica erases its sessions, even one that is down now.
  virtual void erase(match_id match) = 0;
};

/// Listens on the session store's channels and gossip topic.
std::unique_ptr<origin_sessions> make_origin_sessions(const cluster::node_context& node,
                                                      cluster::broadcaster& broadcaster);
std::unique_ptr<origin_sessions> make_origin_sessions(const session_context& context,
                                                      cluster::broadcaster& broadcaster);

/// No shard needs the node any longer, so it may be stopped for good.
bool handed_over(const cluster::cluster_map& map, node_id node);

}  // namespace touchline::sessions
