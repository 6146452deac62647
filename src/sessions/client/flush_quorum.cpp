#include "sessions/client/flush_quorum.h"

#include "util/metrics.h"

namespace touchline::sessions {

flush_quorum::flush_quorum(const util::scheduler& clock, rpc_channel& channel, shard_id shard,
                           cluster::shard_entry entry, wire::pace pace, std::function<void()> on_roll_call)
    : clock_(clock),
      channel_(channel),
      shard_(shard),
      entry_(std::move(entry)),
      pace_(pace),
      on_roll_call_(std::move(on_roll_call)),
      started_ms_(clock.now_ms()) {}

void flush_quorum::heard(node_id from, const wire::reply& reply) {
  incarnations_.try_emplace(from, reply.incarnation());
}

bool flush_quorum::confirmed_by(const node_set& flushed) {
  if (!is_write_quorum(entry_, flushed)) {
    return false;
  }
  if (clock_.now_ms() - started_ms_ < flush_window_ms) {
    return true;
  }
  if (!roll_call_) {
    call_roll(flushed);
  }
  return false;
}

void flush_quorum::call_roll(const node_set& flushed) {
  static prometheus::Counter& roll_calls = util::counter(
      "touchline_ledger_roll_calls_total", "Writes that took over a second, and so one more round trip.");
  roll_calls.Increment();
  roll_call_.emplace(channel_, [this](node_id from, const wire::reply& reply) {
    if (!reply.has_newer_entry() && reply.incarnation() == incarnations_[from]) {
      include(present_, from);
    }
    if (is_write_quorum(entry_, present_)) {
      on_roll_call_();
    }
  });
  wire::request request;
  request.set_id(roll_call_->id());
  request.set_shard(shard_);
  *request.mutable_entry() = entry_;
  request.set_pace(pace_);
  request.set_roll_call(true);
  for (const node_id replica : flushed) {
    channel_.send(replica, request);
  }
}

}  // namespace touchline::sessions
