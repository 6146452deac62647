#include "sessions/client/control_link.h"

#include <utility>

namespace touchline::sessions {
namespace {

/// One that takes longer could not renew a lease in time for the next segment.
constexpr millis silent_after_ms = segment_period_ms;

}  // namespace

control_link::control_link(const loop_context& loop, util::address<loop_server> server)
    : clock_(loop.clock),
      server_(std::move(server)),
      shards_(loop.view),
      direct_(
          loop.view, [](node_id) { return true; }, 0),
      self_(loop.clock, loop.inbox, *this) {}

void control_link::call(shard_id shard, wire::batch batch, call_handlers handlers) {
  posted_call posted{.from = address(),
                     .id = ++last_id_,
                     .shard = shard,
                     .batch = std::move(batch),
                     .ends_ms = clock_.now_ms() + handlers.timeout_ms,
                     .all_answer_ms = handlers.all_answer_ms,
                     .pace = handlers.pace,
                     .can_wait = handlers.can_wait,
                     .wants_answers = handlers.on_answer != nullptr};
  for (const call_step step : call_steps) {
    if (handlers.*step) {
      posted.steps.push_back(step);
    }
  }
  TOUCHLINE_ASSERT(!handlers.finished() && !handlers.has_read_enough);
  calls_.emplace(posted.id, std::move(handlers));
  server_.post([posted = std::move(posted)](loop_server& server) mutable { server.call(std::move(posted)); });
}

void control_link::ask_by_origin(shard_id shard, wire::batch batch,
                                 std::function<void(const wire::answer&)> on_answer) {
  calls_.emplace(++last_id_, call_handlers{.on_answer = std::move(on_answer)});
  server_.post([back = address(), id = last_id_, shard, batch = std::move(batch)](loop_server& server) {
    server.relay().ask(
        shard, batch,
        [back, id](const wire::answer& answer) {
          back.post([id, answer](control_link& self) { self.take_answer(id, answer); });
        },
        [back, id] { back.post([id](control_link& self) { self.calls_.erase(id); }); });
  });
}

/// A call that a roll call has confirmed can still be answered.
void control_link::take_answer(std::uint64_t call, const wire::answer& answer) {
  if (const auto open = calls_.find(call); open != calls_.end()) {
    open->second.on_answer(answer);
  }
}

void control_link::take_step(std::uint64_t call, call_step step, bool success) {
  call_handlers& handlers = calls_.at(call);
  std::exchange(handlers.*step, nullptr)(success);
  if (handlers.finished()) {
    calls_.erase(call);
  }
}

void control_link::take_conflict(std::uint64_t call, const wire::conflict& conflict) {
  if (const auto open = calls_.extract(call)) {
    open.mapped().on_conflict(conflict);
  }
}

bool control_link::silent(shard_id shard) const {
  const cluster::shard_entry* entry = shards_.find(shard);
  if (!entry) {
    return true;
  }
  node_set in_reach;
  for (const node_id member : members_of(*entry)) {
    if (unanswered_ms(member) < silent_after_ms) {
      include(in_reach, member);
    }
  }
  return !is_read_quorum(*entry, in_reach);
}

std::size_t control_link::member_count(shard_id shard) const {
  const cluster::shard_entry* entry = shards_.find(shard);
  return entry != nullptr ? members_of(*entry).size() : 0;
}

bool control_link::is_near(shard_id shard) const {
  const cluster::shard_entry* entry = shards_.find(shard);
  return entry != nullptr && direct_.are_fallbacks(*entry);
}

/// If the next word is late, the control loop has stalled, which is not to be blamed on the peer.
millis control_link::unanswered_ms(node_id peer) const {
  const auto found = silences_->unanswered_ms.find(peer);
  return found == silences_->unanswered_ms.end()
             ? 0
             : found->second + std::min(clock_.now_ms() - silences_->as_of_ms, upkeep_ms);
}

}  // namespace touchline::sessions
