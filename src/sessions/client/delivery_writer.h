// Writes the segments that this machine has delivered to the sessions' replicas, one batch a shard.
//
// A delivery waits for one whole period first. By then a player that sends receipts has acknowledged it, so
// the count of unacknowledged deliveries does not rise and fall with every segment.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <vector>

#include "sessions/client/quorum_client.h"
#include "sessions/model/record.h"

namespace touchline::sessions {

class delivery_writer {
 public:
  delivery_writer(util::scheduler& clock, quorum_client& quorum)
      : clock_(clock), quorum_(quorum), timer_(clock) {}

  void add(match_id match, session_id session, impression delivered);

 private:
  using deliveries = std::map<std::pair<shard_id, match_id>, absl::flat_hash_map<session_key, run_list>>;
  struct pending_batch {
    shard_id shard = 0;
    wire::batch batch;
    int attempts = 0;
  };

  void schedule();
  void end_period_at(millis at_ms);
  void write_due();
  void send(pending_batch pending);

  util::scheduler& clock_;
  quorum_client& quorum_;
  deliveries this_period_;
  deliveries last_period_;
  std::vector<pending_batch> failed_;
  util::timer timer_;
};

}  // namespace touchline::sessions
