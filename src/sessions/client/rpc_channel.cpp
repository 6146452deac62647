#include "sessions/client/rpc_channel.h"

namespace touchline::sessions {
namespace {

/// One packet. On a lossy link, TCP carries only a few a second.
constexpr std::size_t bulk_bytes = 1500;
constexpr millis unhurried_wait_ms = 80;
/// A write between hosts costs far more than what it carries, so a busy peer gets a hundred a second at most.
constexpr millis spacing_ms = 10;

}  // namespace

wire::reply reply_to(const wire::request& request) {
  wire::reply reply;
  reply.set_id(request.id());
  reply.set_shard(request.shard());
  if (request.has_caller()) {
    reply.set_caller(request.caller());
  }
  return reply;
}

rpc_channel::address::address(rpc_channel& channel, reply_handler handler)
    : channel_(channel), id_(channel.next_id_++) {
  channel_.waiting_[id_] = std::move(handler);
}

rpc_channel::rpc_channel(util::scheduler& clock, rpc::transport& peers, shard_table& shards,
                         std::uint64_t first_id)
    : clock_(clock), peers_(peers), shards_(shards), next_id_(first_id), flush_timer_(clock) {
  for (const rpc::channel lane : {rpc::channel::sessions, rpc::channel::sessions_bulk}) {
    peers_.listen_for<wire::envelope>(
        lane, [this](node_id from, wire::envelope& envelope) { open(from, envelope); });
  }
}

bool rpc_channel::has_heard(node_id peer, millis within_ms) const {
  const auto found = heard_ms_.find(peer);
  return found != heard_ms_.end() && clock_.now_ms() - found->second < within_ms;
}

millis rpc_channel::unanswered_ms(node_id peer) const {
  const auto found = asked_running_ms_.find(peer);
  return found != asked_running_ms_.end() ? clock_.running_ms() - found->second : 0;
}

void rpc_channel::send(node_id to, const wire::request& request) {
  asked_running_ms_.try_emplace(to, clock_.running_ms());
  *envelope_for(to).add_requests() = request;
}

void rpc_channel::send(node_id to, wire::reply reply) {
  *envelope_for(to).add_replies() = std::move(reply);
}

void rpc_channel::send_soon(node_id to, wire::reply reply) {
  *envelope_for(to, unhurried_wait_ms).add_replies() = std::move(reply);
}

void rpc_channel::send_through(node_id gateway, node_id to, wire::request request) {
  if (gateway != to) {
    request.set_destination(to);
  }
  *envelope_for(gateway).add_requests() = std::move(request);
}

void rpc_channel::send_bulk(node_id to, wire::request request) {
  wire::envelope alone;
  const bool large = request.ByteSizeLong() > bulk_bytes;
  *(large ? alone : envelope_for(to)).add_requests() = std::move(request);
  if (large) {
    peers_.send_message(to, rpc::channel::sessions_bulk, alone);
  }
}

void rpc_channel::send_bulk(node_id to, wire::reply reply) {
  wire::envelope alone;
  const bool large = reply.ByteSizeLong() > bulk_bytes;
  *(large ? alone : envelope_for(to)).add_replies() = std::move(reply);
  if (large) {
    peers_.send_message(to, rpc::channel::sessions_bulk, alone);
  }
}

wire::envelope& rpc_channel::envelope_for(node_id to, millis wait_ms) {
  const millis due_ms = std::max(clock_.now_ms() + wait_ms, not_before_ms_[to]);
  outbox& waiting = outgoing_.try_emplace(to, wire::envelope(), due_ms).first->second;
  waiting.due_ms = std::min(waiting.due_ms, due_ms);
  flush_at(due_ms);
  return waiting.envelope;
}

void rpc_channel::flush_at(millis due_ms) {
  if (!flush_timer_.pending() || due_ms < flush_due_ms_) {
    flush_due_ms_ = due_ms;
    flush_timer_.once(due_ms - clock_.now_ms(), [this] { flush(); });
  }
}

void rpc_channel::flush() {
  flush_timer_.stop();
  const millis now_ms = clock_.now_ms();
  std::erase_if(outgoing_, [this, now_ms](const auto& each) {
    const auto& [to, waiting] = each;
    if (waiting.due_ms > now_ms) {
      flush_at(waiting.due_ms);
      return false;
    }
    peers_.send_message(to, rpc::channel::sessions, waiting.envelope);
    not_before_ms_[to] = now_ms + spacing_ms;
    return true;
  });
}

void rpc_channel::open(node_id from, wire::envelope& envelope) {
  heard_ms_[from] = clock_.now_ms();
  asked_running_ms_.erase(from);
  for (wire::request& request : *envelope.mutable_requests()) {
    take(from, request);
  }
  for (wire::reply& reply : *envelope.mutable_replies()) {
    take(from, reply);
  }
}

void rpc_channel::take(node_id from, wire::request& request) {
  if (request.has_destination()) {
    const node_id to = request.destination();
    request.clear_destination();
    request.set_caller(from);
    send(to, request);
    return;
  }
  shards_.adopt(request.shard(), request.entry());
  if (const auto found = handlers_.find(request.body_case()); found != handlers_.end()) {
    found->second(from, request);
  }
}

void rpc_channel::take(node_id from, wire::reply& reply) {
  if (reply.has_caller()) {
    const node_id to = reply.caller();
    reply.clear_caller();
    send(to, std::move(reply));
    return;
  }
  if (reply.has_newer_entry()) {
    shards_.adopt(reply.shard(), reply.newer_entry());
  }
  if (const auto found = waiting_.find(reply.id()); found != waiting_.end()) {
    const reply_handler handler = found->second;
    handler(from, reply);
  }
}

}  // namespace touchline::sessions
