#include "feed/subscriber_table.h"
#include "feed/relay/relay_selector.h"

#include <algorithm>

namespace touchline::feed {
namespace {

constexpr millis subscription_ms = 1500;
/// Two relays, and two that cover for them or serve a part of the site that is cut from them.
constexpr std::size_t max_subscribers_a_site = 4;
/// Taken off the best estimate at each pulse: far more than two clocks can drift apart in between.
constexpr millis drift_ms = 1;

}  // namespace

bool subscriber_table::make_room_for(node_id newcomer) {
  const site_id site = view_.node(newcomer).site();
  if (view_.node(view_.self()).role() == cluster::edge && site == view_.own_site()) {
    return true;
  }
  std::vector<node_id> callers = relay_order(view_, site);
  std::erase_if(callers, [&](node_id each) { return each != newcomer && !subscribers_.contains(each); });
  if (callers.size() <= max_subscribers_a_site) {
    return true;
  }
  subscribers_.erase(callers.back());
  return callers.back() != newcomer;
}

bool subscriber_table::admit(node_id from, const wire::pulse& pulse) {
  if (!subscribers_.contains(from) && !make_room_for(from)) {
    return false;
  }
  const millis now_ms = clock_.now_ms();
  const auto [entry, added] = subscribers_.try_emplace(from);
  subscriber& known = entry->second;
  const bool fresh = added || known.incarnation != pulse.incarnation();
  const bool was_probing = known.probing;
  const millis ahead_ms = pulse.clock_ms() - now_ms;
  known = {.incarnation = pulse.incarnation(),
           .ahead_ms = fresh ? ahead_ms : std::max(ahead_ms, known.ahead_ms - drift_ms),
           .pulsed_ms = now_ms,
           .probing = pulse.probe(),
           .wants_updates = pulse.wants_updates(),
           .wants_broadcasts = pulse.wants_broadcasts()};
  return fresh || was_probing || pulse.probe();
}

void subscriber_table::prune() {
  const millis oldest_ms = clock_.now_ms() - subscription_ms;
  absl::erase_if(subscribers_, [&](const auto& entry) { return entry.second.pulsed_ms < oldest_ms; });
}

std::vector<node_id> subscriber_table::regular_subscribers() const {
  std::vector<node_id> nodes;
  for (const auto& [node, known] : subscribers_) {
    if (!known.probing) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

std::vector<node_id> subscriber_table::wanting_updates() const {
  std::vector<node_id> nodes = regular_subscribers();
  std::erase_if(nodes, [&](node_id node) { return !at(node).wants_updates; });
  return nodes;
}

void subscriber_table::send_beat(node_id to, wire::packet& packet, std::optional<millis> vouched_ms,
                                 std::optional<millis> in_touch_ms) {
  const subscriber& known = at(to);
  wire::beat& beat = *packet.mutable_down();
  beat.set_incarnation(known.incarnation);
  if (vouched_ms) {
    beat.set_vouched_ms(*vouched_ms + known.ahead_ms);
  }
  if (in_touch_ms) {
    beat.set_in_touch_ms(*in_touch_ms + known.ahead_ms);
  }
  if (const std::optional<cluster::offset_bounds> offset = time_.offset()) {
    beat.mutable_time()->set_earliest_ms(clock_.now_ms() + offset->min_ms);
    beat.mutable_time()->set_max_offset_ms(offset->max_ms - known.ahead_ms);
    write_held_step(time_, *beat.mutable_time());
  }
  send(peers_, to, packet);
}

}  // namespace touchline::feed
