#include "ledger/postbox.h"

namespace touchline::ledger {
namespace {

constexpr std::size_t bulk_bytes = 32 << 10;

}  // namespace

postbox::address::address(postbox& box, reply_handler handler) : box_(box), id_(box.next_id_++) {
  box_.waiting_[id_] = std::move(handler);
}

postbox::postbox(base::scheduler& clock, net::transport& peers, shard_table& shards, std::uint64_t first_id)
    : peers_(peers), shards_(shards), next_id_(first_id), flush_timer_(clock) {
  for (const net::channel channel : {net::channel::ledger, net::channel::ledger_bulk}) {
    peers_.listen_for<wire::envelope>(
        channel, [this](node_id from, const wire::envelope& envelope) { open(from, envelope); });
  }
}

void postbox::send(node_id to, const wire::request& request) {
  *envelope_for(to).add_requests() = request;
}

void postbox::send(node_id to, wire::reply reply) {
  *envelope_for(to).add_replies() = std::move(reply);
}

void postbox::send_repair(node_id to, wire::request request) {
  wire::envelope alone;
  const bool large = request.ByteSizeLong() > bulk_bytes;
  *(large ? alone : envelope_for(to)).add_requests() = std::move(request);
  if (large) {
    peers_.send_message(to, net::channel::ledger_bulk, alone);
  }
}

void postbox::send_repair(node_id to, wire::reply reply) {
  wire::envelope alone;
  const bool large = reply.ByteSizeLong() > bulk_bytes;
  *(large ? alone : envelope_for(to)).add_replies() = std::move(reply);
  if (large) {
    peers_.send_message(to, net::channel::ledger_bulk, alone);
  }
}

wire::envelope& postbox::envelope_for(node_id to) {
  if (!flush_timer_.pending()) {
    flush_timer_.once(0, [this] { flush(); });
  }
  return outgoing_[to];
}

void postbox::flush() {
  for (const auto& [to, envelope] : outgoing_) {
    peers_.send_message(to, net::channel::ledger, envelope);
  }
  outgoing_.clear();
}

void postbox::open(node_id from, const wire::envelope& envelope) {
  for (const wire::request& request : envelope.requests()) {
    shards_.adopt(request.shard(), request.entry());
    on_request_(from, request);
  }
  for (const wire::reply& reply : envelope.replies()) {
    if (reply.has_newer_entry()) {
      shards_.adopt(reply.shard(), reply.newer_entry());
    }
    if (const auto found = waiting_.find(reply.id()); found != waiting_.end()) {
      const reply_handler handler = found->second;
      handler(from, reply);
    }
  }
}

}  // namespace touchline::ledger
