#include "sessions/client/quorum_client.h"

#include <utility>

#include "model/tunables.h"

namespace touchline::sessions {
namespace {

constexpr millis sweep_ms = 50;
/// About the longest round trip, and the time in which a broken link is made again.
constexpr millis retry_after_ms = 200;
constexpr std::size_t max_open_calls = 50'000;

void finish(std::function<void(bool)>& handler, bool success) {
  if (handler) {
    std::exchange(handler, nullptr)(success);
  }
}

}  // namespace

quorum_client::quorum_client(util::scheduler& clock, rpc_channel& channel, const shard_table& shards)
    : clock_(clock), channel_(channel), shards_(shards), sweep_timer_(clock) {}

void quorum_client::call(shard_id shard, wire::batch batch, call_handlers handlers) {
  const auto call = calls_.emplace(calls_.end());
  call->request.set_shard(shard);
  *call->request.mutable_merge() = std::move(batch);
  call->request.set_pace(handlers.pace);
  call->handlers = std::move(handlers);
  call->started_ms = clock_.now_ms();
  if (calls_.size() > max_open_calls) {
    call->started_ms -= call->handlers.timeout_ms;  // the next sweep fails it
  } else if (call->handlers.timeout_ms > 0) {       // it may have waited for a frozen loop
    attempt(call);
  }
  if (!sweep_timer_.pending()) {
    sweep_timer_.every(sweep_ms, [this] { sweep(); });
  }
}

void quorum_client::attempt(call_ref call) {
  const cluster::shard_entry* entry = shards_.find(call->request.shard());
  if (!entry) {
    return;
  }
  call->reply_to.emplace(channel_,
                         [this, call](node_id from, const wire::reply& reply) { take(call, from, reply); });
  call->flushes.emplace(clock_, channel_, call->request.shard(), *entry, call->request.pace(),
                        [call] { finish(call->handlers.on_stored, true); });
  call->attempted_ms = clock_.now_ms();
  call->sent.clear();
  call->answered.clear();
  call->stored.clear();
  call->request.set_id(call->reply_to->id());
  *call->request.mutable_entry() = *entry;
  for (const node_id member : members_of(*entry)) {
    call->sent.try_emplace(member, channel_.peers(), member, clock_.running_ms());
    channel_.send(member, call->request);
  }
}

void quorum_client::take(call_ref call, node_id from, const wire::reply& reply) {
  if (reply.has_newer_entry()) {
    // A machine that has just woken must not send an expired write again.
    if (clock_.now_ms() - call->started_ms < call->handlers.timeout_ms) {
      attempt(call);
    }
    return;
  }
  if (reply.has_conflicted()) {
    take_conflict(call, from, reply.conflicted());
    return;
  }
  if (reply.has_answered()) {
    include(call->answered, from);
    if (call->handlers.on_answer) {
      call->handlers.on_answer(reply.answered());
    }
    if (is_read_quorum(call->request.entry(), call->answered) &&
        (!call->handlers.has_read_enough || call->handlers.has_read_enough())) {
      finish(call->handlers.on_read, true);
    }
    if (call->handlers.on_all_answered && call->answered.size() == members_of(call->request.entry()).size()) {
      finish(call->handlers.on_all_answered, true);
    }
  }
  if (reply.stored() && call->flushes && call->handlers.on_stored) {
    include(call->stored, from);
    call->flushes->heard(from, reply);
    if (call->flushes->confirmed_by(call->stored)) {
      finish(call->handlers.on_stored, true);
    }
  }
  if (call->handlers.finished()) {
    calls_.erase(call);
  }
}

void quorum_client::take_conflict(call_ref call, node_id from, const wire::conflict& conflict) {
  // A replica that has granted the reservation refuses a second copy of the request.
  if (!holds(call->answered, from) && !is_write_quorum(call->request.entry(), call->answered)) {
    const auto on_conflict = std::move(call->handlers.on_conflict);
    calls_.erase(call);
    on_conflict(conflict);
  }
}

void quorum_client::retry(open_call& call) {
  for (auto& [member, sent] : call.sent) {
    const bool awaited = (call.handlers.on_read && !holds(call.answered, member)) ||
                         (call.handlers.on_stored && !holds(call.stored, member));
    const std::optional<millis> patience_ms = channel_.patience_ms(member, call.request.pace());
    const millis waited_ms = clock_.running_ms() - sent.last_ms;
    const bool overdue = patience_ms && waited_ms >= *patience_ms << sent.repeats;
    if (awaited && waited_ms >= retry_after_ms &&
        (overdue ? sent.copies.retry_unanswered() : sent.copies.retry_if_lost())) {
      sent.last_ms = clock_.running_ms();
      sent.repeats += overdue ? 1 : 0;
      channel_.send(member, call.request);
    }
  }
  if (clock_.now_ms() - call.attempted_ms >= call.handlers.all_answer_ms) {
    finish(call.handlers.on_all_answered, false);
  }
}

bool quorum_client::is_outdated(const open_call& call) const {
  const cluster::shard_entry* entry = shards_.find(call.request.shard());
  return entry != nullptr && entry->term() > call.request.entry().term();
}

void quorum_client::sweep() {
  const millis now_ms = clock_.now_ms();
  for (auto call = calls_.begin(); call != calls_.end();) {
    if (now_ms - call->started_ms >= call->handlers.timeout_ms) {
      count_failure();
      for (const call_step step : call_steps) {
        finish(call->handlers.*step, false);
      }
      call = calls_.erase(call);
      continue;
    }
    // Replicas that have answered under the old entry will not say that there is a newer one.
    if (!call->reply_to || is_outdated(*call)) {
      attempt(call);
    } else if (now_ms - call->attempted_ms >= retry_after_ms) {
      retry(*call);
    }
    call = call->handlers.finished() ? calls_.erase(call) : std::next(call);
  }
  if (calls_.empty()) {
    sweep_timer_.stop();
  }
}

}  // namespace touchline::sessions
