#include "feed/relay/relay_selector.h"

#include <algorithm>

#include "feed/packets.h"

namespace touchline::feed {
namespace {

constexpr int suspect_after_rounds = 2;
constexpr int failed_after_rounds = 3;
constexpr std::uint64_t rounds_per_probe = 5;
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
  for (const node_id site_peer : order) {
    if (relays_.size() == relays_per_site) {
      break;
    }
    if (!has_failed(site_peer)) {
      relays_.push_back(site_peer);
    } else if (round_ % rounds_per_probe == 0 || site_peers_.within(site_peer, alive_ms)) {
      probes_.push_back(site_peer);
    }
  }
  if (!round_counts()) {
    return;
  }
  if (std::ranges::all_of(relays_,
                          [&](node_id relay) { return unanswered_[relay] >= suspect_after_rounds; })) {
    probe_further(order);
  }
  for (const std::vector<node_id>* pulsed : {&relays_, &probes_}) {
    for (const node_id site_peer : *pulsed) {
      unanswered_[site_peer] +=
          static_cast<int>(site_peer != view_.self() && unanswered_[site_peer] < failed_after_rounds);
    }
  }
}

bool relay_selector::round_counts() {
  if (clock_.running_ms() - round_ms_ < min_listening_ms) {
    return false;
  }
  round_ms_ = clock_.running_ms();
  return ever_answered_ || round_ > rounds_to_start;
}

bool relay_selector::has_failed(node_id site_peer) {
  if (site_peer != view_.self() && peers_.unreachable(site_peer)) {
    unanswered_[site_peer] = failed_after_rounds;
  }
  return unanswered_[site_peer] >= failed_after_rounds;
}

// When both relays fall silent, much of the site may have gone with them. Trying two at a time would be slow.
void relay_selector::probe_further(const std::vector<node_id>& order) {
  for (const node_id site_peer : order) {
    if (site_peer == view_.self()) {
      break;
    }
    if (unanswered_[site_peer] < failed_after_rounds &&
        std::ranges::find(relays_, site_peer) == relays_.end()) {
      unanswered_[site_peer] = suspect_after_rounds;
      probes_.push_back(site_peer);
    }
  }
}

void relay_selector::answered(node_id site_peer, bool ready) {
  ever_answered_ = true;
  if (int& silence = unanswered_[site_peer]; ready || silence < failed_after_rounds) {
    silence = 0;
  }
}

}  // namespace touchline::feed
