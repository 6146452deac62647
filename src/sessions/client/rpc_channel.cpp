#include "sessions/client/rpc_channel.h"

namespace touchline::sessions {
namespace {

constexpr std::size_t bulk_bytes = 32 << 10;
constexpr millis unhurried_wait_ms = 80;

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
    : peers_(peers), shards_(shards), next_id_(first_id), flush_timer_(clock), unhurried_timer_(clock) {
  for (const rpc::channel lane : {rpc::channel::sessions, rpc::channel::sessions_bulk}) {
    peers_.listen_for<wire::envelope>(
        lane, [this](node_id from, wire::envelope& envelope) { open(from, envelope); });
  }
}

void rpc_channel::send(node_id to, const wire::request& request) {
  *envelope_for(to).add_requests() = request;
}

void rpc_channel::send(node_id to, wire::reply reply) {
  *envelope_for(to).add_replies() = std::move(reply);
}

void rpc_channel::send_soon(node_id to, wire::reply reply) {
  *(outgoing_.contains(to) ? outgoing_ : unhurried_)[to].add_replies() = std::move(reply);
  if (!unhurried_timer_.pending()) {
    unhurried_timer_.once(unhurried_wait_ms, [this] {
      while (!unhurried_.empty()) {
        envelope_for(unhurried_.begin()->first);
      }
    });
  }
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

wire::envelope& rpc_channel::envelope_for(node_id to) {
  if (!flush_timer_.pending()) {
    flush_timer_.once(0, [this] { flush(); });
  }
  outgoing_.insert(unhurried_.extract(to));
  if (unhurried_.empty()) {
    unhurried_timer_.stop();
  }
  return outgoing_[to];
}

void rpc_channel::flush() {
  flush_timer_.stop();
  for (const auto& [to, envelope] : outgoing_) {
    peers_.send_message(to, rpc::channel::sessions, envelope);
  }
  outgoing_.clear();
}

void rpc_channel::open(node_id from, wire::envelope& envelope) {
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
