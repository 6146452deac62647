#include "sessions/client/rpc_channel.h"

#include <cmath>

namespace touchline::sessions {
namespace {

/// One packet. On a lossy link, TCP carries only a few a second.
constexpr std::size_t bulk_bytes = 1500;
constexpr millis unhurried_wait_ms = 80;
/// A keepalive that is this late is not waited for.
constexpr millis keepalive_grace_ms = 50;
/// The usual gateways are then tried again, since traffic that is spread over others shares fewer messages.
constexpr millis detour_ms = 30'000;

/// A write between hosts costs far more than what it carries, so even the most urgent keep some distance.
struct pace_rule {
  millis gather_ms;    // the wait for company
  millis spacing_ms;   // after the peer's last envelope
  millis patience_ms;  // beyond the round trip, for all the waits on a way through gateways
};

bool is_for_one_viewer(wire::pace pace) {
  return pace == wire::at_once || pace == wire::joining;
}

pace_rule rule_of(wire::pace pace, bool panicking) {
  if (panicking && !is_for_one_viewer(pace)) {
    return {80, 400, 1500};  // packets are what is short
  }
  switch (pace) {
    case wire::routine:
      return {40, 100, 450};
    case wire::joining:
      return {0, 60, 600};
    case wire::soon:
      return {0, 30, 250};
    default:
      return {0, 10, 200};
  }
}

}  // namespace

wire::reply reply_to(const wire::request& request) {
  wire::reply reply;
  reply.set_id(request.id());
  reply.set_shard(request.shard());
  reply.set_pace(request.pace());
  *reply.mutable_callers() = request.callers();
  return reply;
}

rpc_channel::address::address(rpc_channel& channel, reply_handler handler)
    : channel_(channel), id_(channel.next_id_++) {
  channel_.waiting_[id_] = std::move(handler);
}

rpc_channel::rpc_channel(const session_context& node, shard_table& shards,
                         std::function<bool(node_id)> alive_in_site)
    : clock_(node.clock),
      peers_(node.peers),
      view_(node.view),
      direct_(
          node.view,
          [this, alive = std::move(alive_in_site)](node_id peer) {
            return alive(peer) && !peers_.unreachable(peer);
          },
          node.all_peers_up_to),
      shards_(shards),
      next_id_(node.random),
      flush_timer_(node.clock) {
  for (const rpc::channel on : {rpc::channel::sessions, rpc::channel::sessions_bulk}) {
    peers_.listen_for<wire::envelope>(
        on, [this, on](node_id from, wire::envelope& envelope) { open(from, envelope, rpc::lane_of(on)); });
  }
}

std::optional<millis> rpc_channel::next_keepalive_ms(node_id peer) const {
  const auto found = contacts_.find(peer);
  return found != contacts_.end() && found->second.keepalive_by_ms > clock_.now_ms()
             ? found->second.keepalive_by_ms
             : std::nullopt;
}

std::optional<millis> rpc_channel::patience_ms(node_id to, wire::pace pace) const {
  if (direct_.contains(to)) {
    return std::nullopt;
  }
  return rule_of(pace, panicking_).patience_ms +
         std::lround(cluster::round_trip_ms(view_.map(), view_.own_site(), view_.node(to).site()));
}

bool rpc_channel::has_heard(node_id peer, millis within_ms) const {
  const auto found = contacts_.find(peer);
  return found != contacts_.end() && found->second.heard_ms > clock_.now_ms() - within_ms;
}

millis rpc_channel::unanswered_ms(node_id peer) const {
  const auto found = contacts_.find(peer);
  const millis running_ms = clock_.running_ms();
  return found != contacts_.end() ? running_ms - found->second.asked_running_ms.value_or(running_ms) : 0;
}

absl::flat_hash_map<node_id, millis> rpc_channel::unanswered_for(millis least_ms) const {
  absl::flat_hash_map<node_id, millis> found;
  for (const auto& [peer, known] : contacts_) {
    if (const millis silent_ms = known.asked_running_ms ? unanswered_ms(peer) : 0; silent_ms >= least_ms) {
      found[peer] = silent_ms;
    }
  }
  return found;
}

cluster::route rpc_channel::route_to(node_id to) const {
  const auto found = detours_.find(to);
  return direct_.route_to(
      to, found != detours_.end() && clock_.now_ms() < found->second.ends_ms ? found->second.turn : 0);
}

/// The node itself may be what is silent. Its requests then go round the gateways, which does no harm.
void rpc_channel::turn_if_silent(node_id to, wire::pace pace) {
  const std::optional<millis> wait_ms = patience_ms(to, pace);
  if (!wait_ms) {
    return;
  }
  detour& taken = detours_[to];
  if (taken.answer_due_ms && clock_.running_ms() >= *taken.answer_due_ms) {
    taken = {.turn = clock_.now_ms() < taken.ends_ms ? taken.turn + 1 : 1,
             .ends_ms = clock_.now_ms() + detour_ms};
  }
  const millis answer_due_ms = clock_.running_ms() + *wait_ms;
  taken.answer_due_ms = std::min(taken.answer_due_ms.value_or(answer_due_ms), answer_due_ms);
}

void rpc_channel::send(node_id to, const wire::request& request) {
  std::optional<millis>& asked_ms = contacts_[to].asked_running_ms;
  asked_ms = asked_ms.value_or(clock_.running_ms());
  turn_if_silent(to, request.pace());
  send_along(route_to(to), request, rpc::lane::control);
}

void rpc_channel::send_by_origin(node_id origin, node_id to, std::uint32_t turn, wire::request request) {
  send_along(direct_.route_by_origin(to, origin, turn), std::move(request), rpc::lane::control);
}

void rpc_channel::send_bulk(node_id to, wire::request request) {
  const rpc::lane lane = request.ByteSizeLong() > bulk_bytes ? rpc::lane::bulk : rpc::lane::control;
  send_along(route_to(to), std::move(request), lane);
}

void rpc_channel::send(node_id to, wire::reply reply) {
  post(to, std::move(reply), rpc::lane::control);
}

void rpc_channel::send_soon(node_id to, wire::reply reply) {
  post(to, std::move(reply), rpc::lane::control, unhurried_wait_ms);
}

void rpc_channel::send_bulk(node_id to, wire::reply reply) {
  const rpc::lane lane = reply.ByteSizeLong() > bulk_bytes ? rpc::lane::bulk : rpc::lane::control;
  post(to, std::move(reply), lane);
}

void rpc_channel::send_along(const cluster::route& hops, wire::request request, rpc::lane lane) {
  const node_id to = hops.front();
  request.mutable_onward()->Assign(hops.begin() + 1, hops.end());
  if (lane == rpc::lane::bulk) {
    wire::envelope alone;
    *alone.add_requests() = std::move(request);
    peers_.send_message(to, rpc::channel::sessions_bulk, alone);
    return;
  }
  // Only a request to the peer itself waits for a keepalive, so that a lease loses at most one tick.
  const bool rides = request.pace() == wire::routine && request.callers().empty() && hops.size() == 1;
  const millis leaves_ms =
      (rides ? next_keepalive_ms(to) : std::nullopt).value_or(due_ms(to, request.pace()));
  *envelope_for(to, leaves_ms).add_requests() = std::move(request);
}

void rpc_channel::post(node_id to, wire::reply reply, rpc::lane lane, millis gather_ms) {
  if (lane == rpc::lane::bulk) {
    wire::envelope alone;
    *alone.add_replies() = std::move(reply);
    peers_.send_message(to, rpc::channel::sessions_bulk, alone);
    return;
  }
  wire::envelope& envelope = envelope_for(to, due_ms(to, reply.pace(), gather_ms));
  *envelope.add_replies() = std::move(reply);
}

millis rpc_channel::due_ms(node_id to, wire::pace pace, millis gather_ms) {
  if (const auto keepalive_ms = next_keepalive_ms(to);
      keepalive_ms && panicking_ && !is_for_one_viewer(pace)) {
    return *keepalive_ms;
  }
  const pace_rule rule = rule_of(to == view_.self() ? wire::at_once : pace, panicking_);
  const millis gathered_ms = clock_.now_ms() + std::max(rule.gather_ms, gather_ms);
  const std::optional<millis> sent_ms = contacts_[to].sent_ms;
  return sent_ms ? std::max(gathered_ms, *sent_ms + rule.spacing_ms) : gathered_ms;
}

wire::envelope& rpc_channel::envelope_for(node_id to, millis due_ms) {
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
  const millis now_ms = clock_.now_ms();
  std::erase_if(outgoing_, [this, now_ms](const auto& each) {
    const auto& [to, waiting] = each;
    if (waiting.due_ms > now_ms) {
      flush_at(waiting.due_ms);
      return false;
    }
    peers_.send_message(to, rpc::channel::sessions, waiting.envelope);
    contacts_[to].sent_ms = now_ms;
    return true;
  });
}

std::string rpc_channel::load(node_id to, millis period_ms) {
  contacts_[to].keepalive_by_ms = clock_.now_ms() + period_ms + keepalive_grace_ms;
  const auto waiting = outgoing_.extract(to);
  return waiting ? waiting.mapped().envelope.SerializeAsString() : "";
}

void rpc_channel::unload(node_id from, std::string_view bytes) {
  if (wire::envelope envelope; envelope.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    open(from, envelope, rpc::lane::control);
  }
}

void rpc_channel::hear(node_id from) {
  contact& known = contacts_[from];
  known.heard_ms = clock_.now_ms();
  known.asked_running_ms.reset();
  if (const auto found = detours_.find(from); found != detours_.end()) {
    found->second.answer_due_ms.reset();
  }
}

void rpc_channel::open(node_id from, wire::envelope& envelope, rpc::lane lane) {
  hear(from);
  for (wire::request& request : *envelope.mutable_requests()) {
    take(from, request, lane);
  }
  for (wire::reply& reply : *envelope.mutable_replies()) {
    take(from, reply, lane);
  }
}

void rpc_channel::take(node_id from, wire::request& request, rpc::lane lane) {
  if (!request.onward().empty()) {
    const cluster::route hops(request.onward().begin(), request.onward().end());
    request.add_callers(from);
    send_along(hops, std::move(request), lane);
    return;
  }
  shards_.adopt(request.shard(), request.entry());
  if (const auto found = handlers_.find(request.body_case()); found != handlers_.end()) {
    found->second(from, request);
  }
}

void rpc_channel::take(node_id from, wire::reply& reply, rpc::lane lane) {
  const node_id replier = reply.has_replier() ? reply.replier() : from;
  if (!reply.callers().empty()) {
    const node_id to = *reply.callers().rbegin();
    reply.mutable_callers()->RemoveLast();
    // What an origin passes on counts as its own, since it shows nothing of the ways between edges.
    reply.set_replier(view_.node(view_.self()).role() == cluster::origin ? view_.self() : replier);
    post(to, std::move(reply), lane);
    return;
  }
  hear(replier);
  if (reply.has_newer_entry()) {
    shards_.adopt(reply.shard(), reply.newer_entry());
  }
  if (const auto found = waiting_.find(reply.id()); found != waiting_.end()) {
    const reply_handler handler = found->second;
    handler(replier, reply);
  }
}

}  // namespace touchline::sessions
