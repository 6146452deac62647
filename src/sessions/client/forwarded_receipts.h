// Posted receipts that no round of this machine could confirm (posted_receipts.h).
//
// They ride in a round of the shard's home. They are written alone, within a budget, only if that has no
// lease, has gone silent, or has met the session's end.
#pragma once

#include <map>

#include "sessions/client/round_budget.h"
#include "sessions/client/session_client.h"

namespace touchline::sessions {

/// Players have tried elsewhere by then.
constexpr millis give_up_on_post_ms = 2500;

struct receipts_post {
  session_claims session;
  viewer_profile viewer;  // the edge that sent the video may have died before it could tell the replicas
  std::vector<impression> seen;

  [[nodiscard]] run_list runs() const;
};

class forwarded_receipts {
 public:
  forwarded_receipts(util::scheduler& clock, rpc_channel& channel, const shard_table& shards,
                     session_client& alone)
      : clock_(clock), channel_(channel), shards_(shards), alone_(alone) {}

  /// The home's round is taken to leave within `round_wait_ms`.
  void forward(const receipts_post& post, millis round_wait_ms, receipts_callback done);
  /// `was_sent` says that they may have been put into a round already.
  void write_alone(receipts_post post, bool was_sent, receipts_callback done);

 private:
  struct posting {
    explicit posting(util::scheduler& clock) : timeout(clock) {}

    receipts_post post;
    receipts_callback done;
    std::optional<rpc_channel::address> reply_to;
    node_id home = 0;
    util::timer timeout;
  };

  void on_overdue(std::uint64_t id, millis waited_ms);
  void conclude(std::uint64_t id, bool was_sent, bool confirmed);

  util::scheduler& clock_;
  rpc_channel& channel_;
  const shard_table& shards_;
  session_client& alone_;
  round_budget budget_{clock_, channel_, shards_};
  std::map<std::uint64_t, posting> open_;
  std::uint64_t last_id_ = 0;
};

}  // namespace touchline::sessions
