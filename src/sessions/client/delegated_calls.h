// Calls to shards that this machine has nothing else to do with, such as those that hold members' records.
//
// One of the shard's replicas, the *coordinator*, makes the call over the links that it has anyway, and sends
// back the outcome. So the gateways pass one request and one reply, and not five and ten. Joins ask the home
// first, so that they all share its envelopes to the other replicas.
//
// Any replica can coordinate, so after a silence the next is asked too. The batch may then be merged twice,
// which rules out reservations.
#pragma once

#include <list>
#include <map>

#include "sessions/client/quorum_client.h"

namespace touchline::sessions {

class delegated_calls final : public quorum_client {
 public:
  delegated_calls(util::scheduler& clock, rpc_channel& channel, const shard_table& shards,
                  const cluster::map_view& view);

  void call(shard_id shard, wire::batch batch, call_handlers handlers) override;

 private:
  struct open_call {
    open_call(util::scheduler& clock, rpc::retry_budget& budget)
        : retries(budget), hedge_timer(clock), deadline(clock) {}

    wire::request request;
    call_handlers handlers;
    millis began_ms = 0;
    node_set asked;
    std::optional<rpc_channel::address> reply_to;
    rpc::retry_state retries;
    util::timer hedge_timer;
    util::timer deadline;
  };
  using call_ref = std::list<open_call>::iterator;

  void ask_next(open_call& call);
  void hedge(open_call& call);
  void finish(call_ref call, const wire::delegated_result& outcome);
  [[nodiscard]] std::optional<node_id> next_coordinator(const open_call& call) const;
  [[nodiscard]] millis round_trip_ms(node_id from, node_id to) const;
  void coordinate(node_id from, const wire::request& request);

  util::scheduler& clock_;
  rpc_channel& channel_;
  const shard_table& shards_;
  const cluster::map_view& view_;
  rpc::retry_budget budget_;
  std::list<open_call> calls_;
  millis usual_ms_ = 0;                             // a moving average of how long calls take
  std::map<node_id, millis> passed_over_until_ms_;  // coordinators that have been silent
};

}  // namespace touchline::sessions
