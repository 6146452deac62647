#include "feed/relay_selector.h"

#include <algorithm>

#include "feed/packets.h"

namespace touchline::feed {
namespace {

constexpr int worrying_silence = 2;
constexpr int damning_silence = 3;
constexpr std::uint64_t rounds_a_probe = 5;
/// Machines that start together take this long to reach each other.
constexpr std::uint64_t rounds_to_start = 10;
/// How much of a round this machine must have spent listening for it to count.
constexpr millis min_listening_ms = heartbeat_period_ms * 3 / 4;
/// Enough that two are left when two are lost, and few enough to keep connections to.
constexpr std::size_t nearby_sites = 4;

}  // namespace

std::vector<node_id> relay_order(const cluster::map_view& view, site_id site) {
  std::vector<node_id> order = view.machines_of(site);
  std::ranges::stable_sort(order, {}, [&](node_id id) { return view.node(id).state(); });
  return order;
}

std::vector<std::vector<node_id>> nearby_relay_orders(const cluster::map_view& view) {
  std::vector<std::vector<node_id>> sites;
  for (const site_id site : cluster::sites_near(view.map(), view.own_site())) {
    std::vector<node_id> order = relay_order(view, site);
    if (!order.empty() && view.node(order.front()).state() != cluster::dead) {
      sites.push_back(std::move(order));
    }
    if (sites.size() == nearby_sites) {
      break;
    }
  }
  return sites;
}

void relay_selector::next_round() {
  ++round_;
  relays_.clear();
  probes_.clear();
  const std::vector<node_id> order = relay_order(view_, view_.own_site());
  for (const node_id mate : order) {
    if (relays_.size() == relays_per_site) {
      break;
    }
    if (!passed_over(mate)) {
      relays_.push_back(mate);
    } else if (round_ % rounds_a_probe == 0 || mates_.within(mate, alive_ms)) {
      probes_.push_back(mate);
    }
  }
  if (!fit_to_judge()) {
    return;
  }
  if (std::ranges::all_of(relays_, [&](node_id relay) { return unanswered_[relay] >= worrying_silence; })) {
    look_further(order);
  }
  for (const std::vector<node_id>* asked : {&relays_, &probes_}) {
    for (const node_id mate : *asked) {
      unanswered_[mate] += static_cast<int>(mate != view_.self() && unanswered_[mate] < damning_silence);
    }
  }
}

bool relay_selector::fit_to_judge() {
  if (clock_.running_ms() - round_ms_ < min_listening_ms) {
    return false;
  }
  round_ms_ = clock_.running_ms();
  return ever_answered_ || round_ > rounds_to_start;
}

bool relay_selector::passed_over(node_id mate) {
  if (mate != view_.self() && peers_.unreachable(mate)) {
    unanswered_[mate] = damning_silence;
  }
  return unanswered_[mate] >= damning_silence;
}

// When both relays fall silent, much of the site may have gone with them. Trying two at a time would be slow.
void relay_selector::look_further(const std::vector<node_id>& order) {
  for (const node_id mate : order) {
    if (mate == view_.self()) {
      break;
    }
    if (unanswered_[mate] < damning_silence && std::ranges::find(relays_, mate) == relays_.end()) {
      unanswered_[mate] = worrying_silence;
      probes_.push_back(mate);
    }
  }
}

void relay_selector::answered(node_id mate, bool ready) {
  ever_answered_ = true;
  if (int& silence = unanswered_[mate]; ready || silence < damning_silence) {
    silence = 0;
  }
}

}  // namespace touchline::feed
