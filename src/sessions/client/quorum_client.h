// Sends one batch to all of a shard's members, and says when enough have answered and enough have flushed.
// There is no leader and no failure detector: a dead or silent minority costs nothing.
#pragma once

#include <functional>
#include <list>
#include <optional>

#include "sessions/client/rpc_channel.h"
#include "sessions/model/quorum.h"
#include "util/metrics.h"
#include "util/scheduler.h"

namespace touchline::sessions {

/// None runs before call() returns. Those that the batch has no use for may be left out.
struct call_handlers {
  /// Each replica's answer, until the call ends.
  std::function<void(const wire::answer&)> on_answer;
  /// Once. True means that the answers so far cover every write confirmed before call().
  std::function<void(bool)> on_read;
  /// Once. True means that the records are confirmed.
  std::function<void(bool)> on_stored;
  /// Once. False means that a member had not answered by the time of the first resend.
  std::function<void(bool)> on_all_answered;
  /// For a reservation: a replica has refused it before a majority granted it. That ends the call.
  std::function<void(const wire::conflict&)> on_conflict;
};

class quorum_client {
 public:
  quorum_client(util::scheduler& clock, rpc_channel& channel, const shard_table& shards);

  /// Ends within 1.5 s.
  void call(shard_id shard, wire::batch batch, call_handlers handlers);

 private:
  struct open_call {
    wire::request request;
    call_handlers handlers;
    millis started_ms = 0;
    // One attempt lasts for one term of the shard.
    std::optional<rpc_channel::address> reply_to;
    millis attempted_ms = 0;
    std::size_t resends = 0;
    node_set answered;
    node_set stored;

    [[nodiscard]] bool finished() const {
      return !handlers.on_read && !handlers.on_stored && !handlers.on_all_answered;
    }
  };
  using call_ref = std::list<open_call>::iterator;

  void attempt(call_ref call);
  void take(call_ref call, node_id from, const wire::reply& reply);
  void take_conflict(call_ref call, node_id from, const wire::conflict& conflict);
  void resend(open_call& call);
  void sweep();

  util::scheduler& clock_;
  rpc_channel& channel_;
  const shard_table& shards_;
  std::list<open_call> calls_;
  prometheus::Counter& failures_ = util::counter("touchline_ledger_quorum_failures_total",
                                                 "Reads and writes that too few replicas answered in time.");
  util::timer sweep_timer_;
};

}  // namespace touchline::sessions
