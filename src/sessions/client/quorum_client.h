// Sends one batch to all of a shard's members, and says when enough have answered and enough have flushed.
// There is no leader and no failure detector: a dead or silent minority costs nothing.
// A member gets the batch again only if its link has lost something, so slowness adds no traffic. Nothing
// says when a gateway has, so a member that is reached through those is asked again after ever longer pauses.
#pragma once

#include <array>
#include <functional>
#include <list>
#include <optional>

#include "sessions/client/flush_quorum.h"
#include "util/metrics.h"
#include "util/scheduler.h"

namespace touchline::sessions {

/// None runs before call() returns. Those that the batch has no use for may be left out.
struct call_handlers {
  /// Each replica's answer, until the call ends.
  std::function<void(const wire::answer&)> on_answer;
  /// Once. True means that the answers so far cover every write confirmed before call().
  std::function<void(bool)> on_read;
  /// `on_read` also waits for this.
  std::function<bool()> has_read_enough;
  /// Once. True means that the records are confirmed.
  std::function<void(bool)> on_stored;
  /// Once. False means that a member had not answered within `all_answer_ms`.
  std::function<void(bool)> on_all_answered;
  /// For a reservation: a replica has refused it before a majority granted it. That ends the call.
  std::function<void(const wire::conflict&)> on_conflict;
  /// Those that have not run by then are told false. This suits a request that somebody waits for.
  millis timeout_ms = 1500;
  millis all_answer_ms = 200;
  wire::pace pace = wire::at_once;
  /// For a viewer loop's call: it has that pace only within the machine's budget, and is routine beyond it.
  bool can_wait = false;

  [[nodiscard]] bool finished() const { return !on_read && !on_stored && !on_all_answered; }
};

/// One of the handlers that run once.
using call_step = std::function<void(bool)> call_handlers::*;
inline constexpr std::array call_steps{&call_handlers::on_read, &call_handlers::on_stored,
                                       &call_handlers::on_all_answered};

class quorum_caller {
 public:
  virtual ~quorum_caller() = default;

  virtual void call(shard_id shard, wire::batch batch, call_handlers handlers) = 0;
};

class quorum_client : public quorum_caller {
 public:
  quorum_client(util::scheduler& clock, rpc_channel& channel, const shard_table& shards);

  void call(shard_id shard, wire::batch batch, call_handlers handlers) override;

 protected:
  [[nodiscard]] bool has_calls() const { return !calls_.empty(); }
  void count_failure() { failures_.Increment(); }

 private:
  struct sent_copy {
    sent_copy(rpc::transport& peers, node_id member, millis running_ms)
        : copies(peers, member, rpc::channel::sessions), last_ms(running_ms) {}

    rpc::peer_call copies;
    millis last_ms = 0;  // on the clock that leaves out stalls
    int repeats = 0;
  };
  struct open_call {
    wire::request request;
    call_handlers handlers;
    millis started_ms = 0;
    // One attempt lasts for one term of the shard.
    std::optional<rpc_channel::address> reply_to;
    std::optional<flush_quorum> flushes;
    std::map<node_id, sent_copy> sent;
    millis attempted_ms = 0;
    node_set answered;
    node_set stored;
  };
  using call_ref = std::list<open_call>::iterator;

  void attempt(call_ref call);
  void take(call_ref call, node_id from, const wire::reply& reply);
  void take_conflict(call_ref call, node_id from, const wire::conflict& conflict);
  void retry(open_call& call);
  [[nodiscard]] bool is_outdated(const open_call& call) const;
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
