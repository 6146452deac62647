// An edge's traffic with the origins: rows and handover progress go up, and totals come down.
//
// A shard's first keeper audits it once a second and reports the row. Each other keeper steps in when it has
// heard of no audit by one before it, or when the origins say that the row is overdue. Rows are dated by the
// origins' clock, as the last bulletin gave it, so an edge's wrong clock cannot make them claim too much.
#pragma once

#include <set>

#include "cluster/gossip.h"
#include "model/types.h"
#include "sessions/cadence.h"
#include "sessions/replica/repair_round.h"
#include "sessions/replica/replica_server.h"
#include "sessions/totals/cluster_clock.h"
#include "sessions/totals/monotonic_totals.h"

namespace touchline::sessions {

class totals_reporter {
 public:
  totals_reporter(replica_server& kept, cluster::gossip& gossip);

  [[nodiscard]] std::optional<totals> totals_of(match_id match) const;

  /// Moves audits to just after the burst, and so to the moments when no round is in flight.
  void burst_started();
  /// Call it several times a second.
  void tick();

 private:
  struct watch {
    millis heard_ms = 0;  // of a keeper that comes before this one
    millis audited_ms = 0;
    millis failures = 0;  // in a row
    bool outcome_due = false;
    std::optional<repair_round> current;
    std::optional<wire::statement> row;
    std::uint64_t statements_made = 0;
  };

  watch& watch_of(shard_id shard);
  void hear_reporter(shard_id shard, node_id other);
  void hear_bulletin(std::string_view bytes);
  void start_audit(shard_id shard, const cluster::shard_entry& entry);
  void report();

  replica_server& kept_;
  util::scheduler& clock_;
  cluster::gossip& gossip_;
  std::map<shard_id, watch> watches_;
  millis last_audits_ms_ = 0;
  millis audits_due_ms_ = 0;
  millis reported_ms_ = 0;
  bool has_news_ = false;

  monotonic_totals totals_;
  cluster_clock origins_;
  std::set<shard_id> overdue_;
};

}  // namespace touchline::sessions
