#include "sessions/client/delegated_calls.h"

#include <cmath>
#include <memory>
#include <tuple>

namespace touchline::sessions {
namespace {

/// Beyond the round trips: for the machines on the way, and for a flush.
constexpr millis hedge_margin_ms = 150;
constexpr millis pass_over_ms = 2000;
constexpr millis calls_averaged = 8;

/// A call that this machine makes for another. The reply leaves once each step that was asked for has ended.
struct coordinated_call {
  rpc_channel& channel;
  node_id from;
  wire::reply reply;
  int steps_left = 0;
};

std::function<void(bool)> step(const std::shared_ptr<coordinated_call>& call, bool wanted,
                               void (wire::delegated_result::*record)(bool)) {
  if (!wanted) {
    return nullptr;
  }
  ++call->steps_left;
  return [call, record](bool success) {
    std::invoke(record, call->reply.mutable_coordinated(), success);
    if (--call->steps_left == 0) {
      call->channel.send(call->from, call->reply);
    }
  };
}

}  // namespace

delegated_calls::delegated_calls(util::scheduler& clock, rpc_channel& channel, const shard_table& shards,
                                 const cluster::map_view& view)
    : quorum_client(clock, channel, shards), clock_(clock), channel_(channel), shards_(shards), view_(view) {
  channel_.on_request(wire::request::kDelegated, std::bind_front(&delegated_calls::coordinate, this));
}

void delegated_calls::call(shard_id shard, wire::batch batch, call_handlers handlers) {
  if (handlers.pace == wire::joining && calls_.empty() && !has_calls()) {
    handlers.pace = wire::at_once;  // while joins come one at a time, waiting would gather nobody
  }
  const cluster::shard_entry* entry = shards_.find(shard);
  if (!entry || is_member(*entry, view_.self())) {
    quorum_client::call(shard, std::move(batch), std::move(handlers));
    return;
  }
  const auto call = calls_.emplace(calls_.end(), clock_, budget_);
  call->reply_to.emplace(
      channel_, [this, call](node_id, const wire::reply& reply) { finish(call, reply.coordinated()); });
  call->began_ms = clock_.now_ms();
  call->request.set_id(call->reply_to->id());
  call->request.set_shard(shard);
  call->request.set_pace(handlers.pace);
  wire::delegation& wanted = *call->request.mutable_delegated();
  *wanted.mutable_merge() = std::move(batch);
  wanted.set_read(handlers.on_read != nullptr);
  wanted.set_stored(handlers.on_stored != nullptr);
  wanted.set_all_answered(handlers.on_all_answered != nullptr);
  call->deadline.once(handlers.timeout_ms, [this, call] {
    count_failure();
    finish(call, {});
  });
  call->handlers = std::move(handlers);
  ask_next(*call);
}

void delegated_calls::ask_next(open_call& call) {
  const std::optional<node_id> coordinator = next_coordinator(call);
  if (!coordinator) {
    return;
  }
  include(call.asked, *coordinator);
  channel_.send(*coordinator, call.request);

  millis farthest_ms = 0;
  for (const node_id replica : shards_.find(call.request.shard())->replicas()) {
    farthest_ms = std::max(farthest_ms, round_trip_ms(*coordinator, replica));
  }
  const millis expected_ms = round_trip_ms(view_.self(), *coordinator) + farthest_ms + hedge_margin_ms;
  // When all calls are slow, another coordinator is no quicker.
  call.hedge_timer.once(std::max(expected_ms, 2 * usual_ms_), [this, &call, silent = *coordinator] {
    passed_over_until_ms_[silent] = clock_.now_ms() + pass_over_ms;
    call.retries.attempt_failed();
    hedge(call);
  });
}

void delegated_calls::hedge(open_call& call) {
  if (call.retries.try_retry()) {
    ask_next(call);
  } else {
    call.hedge_timer.once(hedge_margin_ms / 3, [this, &call] { hedge(call); });
  }
}

void delegated_calls::finish(call_ref call, const wire::delegated_result& outcome) {
  const call_handlers handlers = std::move(call->handlers);
  usual_ms_ += (clock_.now_ms() - call->began_ms - usual_ms_) / calls_averaged;
  calls_.erase(call);
  if (handlers.on_answer) {
    std::ranges::for_each(outcome.answers(), handlers.on_answer);
  }
  for (const auto& [handler, success] : {std::pair(&handlers.on_read, outcome.read()),
                                         {&handlers.on_stored, outcome.stored()},
                                         {&handlers.on_all_answered, outcome.all_answered()}}) {
    if (*handler) {
      (*handler)(success);
    }
  }
}

std::optional<node_id> delegated_calls::next_coordinator(const open_call& call) const {
  const node_list& replicas = shards_.find(call.request.shard())->replicas();
  node_set left;
  std::ranges::copy_if(replicas, std::back_inserter(left),
                       [&](node_id replica) { return view_.knows(replica) && !holds(call.asked, replica); });
  const auto rank = [this, &call](node_id replica) {
    const auto silent = passed_over_until_ms_.find(replica);
    return std::tuple(view_.node(replica).state() == cluster::dead || channel_.peers().unreachable(replica),
                      silent != passed_over_until_ms_.end() && clock_.now_ms() < silent->second,
                      call.request.pace() != wire::joining && view_.node(replica).site() != view_.own_site());
  };
  return left.empty() ? std::nullopt : std::optional(std::ranges::min(left, {}, rank));
}

millis delegated_calls::round_trip_ms(node_id from, node_id to) const {
  return view_.knows(to) ? std::lround(cluster::round_trip_ms(view_.map(), view_.node(from).site(),
                                                              view_.node(to).site()))
                         : 0;
}

void delegated_calls::coordinate(node_id from, const wire::request& request) {
  const wire::delegation& wanted = request.delegated();
  const auto call = std::make_shared<coordinated_call>(channel_, from, reply_to(request));
  const auto keep = [call](const wire::answer& answer) {
    *call->reply.mutable_coordinated()->add_answers() = answer;
  };
  quorum_client::call(
      request.shard(), wanted.merge(),
      {.on_answer = keep,
       .on_read = step(call, wanted.read(), &wire::delegated_result::set_read),
       .on_stored = step(call, wanted.stored(), &wire::delegated_result::set_stored),
       .on_all_answered = step(call, wanted.all_answered(), &wire::delegated_result::set_all_answered),
       .on_conflict = [](const wire::conflict&) {},
       .pace = request.pace()});
}

}  // namespace touchline::sessions
