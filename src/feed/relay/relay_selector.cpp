#include "feed/relay/relay_selector.h"

#include <algorithm>

#include "feed/packets.h"

namespace touchline::feed {
namespace {

constexpr int suspect_after_rounds = 2;
constexpr int failed_after_rounds = 3;
constexpr std::uint64_t rounds_per_probe = 5;
/// In panic, silence is believed after this many rounds without the feed.
constexpr int rounds_to_believe_in_panic = 10;
/// The burst tries a whole site once.
constexpr double probes_a_second = 2;
constexpr double probe_burst = 32;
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

relay_selector::relay_selector(const util::scheduler& clock, const cluster::map_view& view,
                               const rpc::transport& peers, const last_seen_table& site_peers)
    : clock_(clock),
      view_(view),
      peers_(peers),
      site_peers_(site_peers),
      probe_budget_(probes_a_second, probe_burst, clock.now_ms()) {}

void relay_selector::next_round(bool panicking, bool has_feed, absl::FunctionRef<bool(node_id)> is_slow) {
  ++round_;
  rounds_unserved_ = has_feed ? 0 : std::min(rounds_unserved_ + 1, rounds_to_believe_in_panic);
  holding_ = panicking && rounds_unserved_ < rounds_to_believe_in_panic;
  relays_.clear();
  probes_.clear();
  std::vector<node_id> order = relay_order(view_, view_.own_site());
  std::ranges::stable_sort(order, {},
                           [&](node_id id) { return std::pair(view_.node(id).state(), is_slow(id)); });
  for (const node_id site_peer : order) {
    if (relays_.size() == relays_per_site) {
      break;
    }
    if (!has_failed(site_peer)) {
      relays_.push_back(site_peer);
    } else if (round_ % rounds_per_probe == 0 || site_peers_.within(site_peer, alive_ms)) {
      probe(site_peer);
    }
  }
  const auto own_place = static_cast<std::size_t>(std::ranges::find(order, view_.self()) - order.begin());
  stands_in_ = own_place >= relays_per_site && std::ranges::count(relays_, view_.self()) > 0;
  if (!round_counts() || holding_) {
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
  if (site_peer != view_.self() && peers_.unreachable(site_peer) && !holding_) {
    unanswered_[site_peer] = failed_after_rounds;
  }
  return unanswered_[site_peer] >= failed_after_rounds;
}

bool relay_selector::probe(node_id site_peer) {
  if (probe_budget_.available(clock_.now_ms()) == 0) {
    return false;
  }
  probe_budget_.spend(clock_.now_ms());
  probes_.push_back(site_peer);
  return true;
}

// When both relays fall silent, much of the site may have gone with them. Trying two at a time would be slow.
void relay_selector::probe_further(const std::vector<node_id>& order) {
  for (const node_id site_peer : order) {
    if (site_peer == view_.self()) {
      break;
    }
    if (unanswered_[site_peer] < failed_after_rounds &&
        std::ranges::find(relays_, site_peer) == relays_.end() && probe(site_peer)) {
      unanswered_[site_peer] = suspect_after_rounds;
    }
  }
}

void relay_selector::answered(node_id site_peer, bool ready) {
  ever_answered_ = true;
  if (std::ranges::count(relays_, site_peer) > 0) {
    rounds_unserved_ = 0;
  }
  if (int& silence = unanswered_[site_peer]; ready || silence < failed_after_rounds) {
    silence = 0;
  }
}

}  // namespace touchline::feed
