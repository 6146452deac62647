// Receipts that are posted by themselves, and not with a request for a segment.
//
// Written alone, they cost a read and a write at every replica, and a flush at each. So they ride in a round
// of the machine that holds the session's lease: this one, or else the shard's home. They are written alone,
// within a budget, only if it has no lease, has gone silent, or has met the session's end. Slowness is no
// reason: the same replicas would answer a second round no sooner.
#pragma once

#include <map>

#include "sessions/client/lease_table.h"
#include "sessions/client/session_client.h"

namespace touchline::sessions {

class posted_receipts {
 public:
  posted_receipts(util::scheduler& clock, rpc_channel& channel, const shard_table& shards,
                  const cluster::map_view& view, lease_table& leases, session_client& alone);

  /// As `session_store::record`.
  void record(const session_claims& session, std::vector<impression> seen, receipts_callback done);

 private:
  struct posting {
    explicit posting(util::scheduler& clock) : timeout(clock) {}

    session_claims session;
    viewer_profile viewer;  // the edge that sent the video may have died before it could tell the replicas
    std::vector<impression> seen;
    receipts_callback done;
    std::optional<rpc_channel::address> reply_to;
    std::optional<node_id> sent_to;  // the home
    util::timer timeout;
  };

  /// False if there is no home worth asking.
  [[nodiscard]] bool send_home(std::uint64_t id, const run_list& runs);
  void take_from_peer(node_id from, const wire::request& request);
  void on_overdue(std::uint64_t id, millis waited_ms);
  void conclude(std::uint64_t id, bool was_sent, bool confirmed);

  util::scheduler& clock_;
  rpc_channel& channel_;
  const shard_table& shards_;
  const cluster::map_view& view_;
  lease_table& leases_;
  session_client& alone_;
  round_budget budget_{clock_, channel_, shards_};
  std::map<std::uint64_t, posting> open_;
  std::uint64_t last_id_ = 0;
};

}  // namespace touchline::sessions
