// An edge's traffic with the origins: rows and handover progress go up, and totals come down.
//
// A shard's first replica runs a repair round once a second and reports the row. Each other replica takes
// over when it has heard of no round by one before it. When rounds fail, or the origins say that the row is
// overdue, the replicas take turns, and do not all repair at once. Rows are dated by a
// cluster time that has certainly passed, so they never claim too much.
#pragma once

#include <set>

#include "cluster/gossip.h"
#include "model/types.h"
#include "sessions/replica/repair_round.h"
#include "sessions/replica/replica_server.h"

#include "sessions/totals/monotonic_totals.h"

namespace touchline::sessions {

class totals_reporter {
 public:
  totals_reporter(replica_server& server, cluster::map_view& view, const cluster::cluster_clock& time,
                  cluster::gossip& gossip, std::function<match_id()> highest_match);

  /// The whole network's, as the origins have broadcast them.
  [[nodiscard]] const monotonic_totals& totals() const { return totals_; }

  /// `add` puts into each report what else this edge has for the origins. One that has no row reports too.
  void on_report(std::function<void(wire::report&)> add) { on_report_ = std::move(add); }

  void on_totals(std::function<void()> on_change) { on_totals_ = std::move(on_change); }

  /// Call it several times a second.
  void tick();

 private:
  struct shard_state {
    millis heard_ms = 0;  // of a replica that comes before this one
    millis repaired_ms = 0;
    millis failures = 0;                    // in a row
    std::map<millis, repair_round> rounds;  // by when each began. A slow one goes on beside the next.
    std::optional<wire::statement> row;
    millis succeeded_began_ms = 0;  // of the newest round that has succeeded
    millis took_ms = 0;             // likewise
    millis row_made_ms = 0;
    millis as_of_ms = 0;  // of the newest row
    std::uint64_t statements_made = 0;
  };

  shard_state& state_of(shard_id shard);
  void on_other_reporter(shard_id shard, node_id other);
  void on_broadcast(std::string_view bytes);
  /// `due` is true once a period, when all of an edge's shards repair together.
  [[nodiscard]] bool should_repair(shard_id shard, const cluster::shard_entry& entry, bool due);
  void spend(std::size_t bytes);
  void start_repair(shard_id shard, const cluster::shard_entry& entry);
  void forget_old(shard_state& state);
  void report();

  replica_server& server_;
  util::scheduler& clock_;
  const cluster::cluster_clock& time_;
  cluster::gossip& gossip_;
  std::function<match_id()> highest_match_;
  std::map<shard_id, shard_state> shards_;
  millis repairs_due_ms_ = 0;
  double spent_until_ms_ = 0;  // of the budget of bytes
  millis reported_ms_ = 0;
  bool report_due_ = false;
  std::function<void(wire::report&)> on_report_;
  std::function<void()> on_totals_ = [] {};

  monotonic_totals totals_;
  std::set<shard_id> overdue_;
};

}  // namespace touchline::sessions
