#include "cluster/peer_set.h"

#include <algorithm>
#include <set>
#include <utility>

namespace touchline::cluster {

peer_set::peer_set(map_view& view, std::function<bool(node_id)> alive, std::size_t all_peers_up_to)
    : view_(view), alive_(std::move(alive)), all_peers_up_to_(all_peers_up_to) {
  view.watch([this] { follow_map(); });
  follow_map();
}

void peer_set::follow_map() {
  fallbacks_ = fallbacks_of(view_);
  sharing_shards_.clear();
  for (const shard_entry& shard : view_.map().shards()) {
    if (std::ranges::count(shard.replicas(), view_.self()) +
            std::ranges::count(shard.successors(), view_.self()) >
        0) {
      sharing_shards_.insert(shard.replicas().begin(), shard.replicas().end());
      sharing_shards_.insert(shard.successors().begin(), shard.successors().end());
    }
  }
}

bool peer_set::contains(node_id node) const {
  // No gateway can be chosen for a node that is newer than the map.
  return !view_.knows(node) || view_.node(node).role() == origin ||
         view_.node(view_.self()).role() == origin || view_.node(node).site() == view_.own_site() ||
         sharing_shards_.contains(node) || std::cmp_less_equal(view_.map().nodes_size(), all_peers_up_to_);
}

bool peer_set::are_fallbacks(const shard_entry& shard) const {
  return std::ranges::all_of(shard.replicas(), [this](node_id replica) {
    return replica == view_.self() || std::ranges::binary_search(fallbacks_, replica);
  });
}

route peer_set::route_to(node_id node, std::uint32_t turn) const {
  if (contains(node)) {
    return {node};
  }
  // Both sites choose the same pair, so traffic in both directions shares one link.
  const std::size_t which = view_.own_site() + view_.node(node).site() + turn;
  return without_repeats({gateway_of(view_.self(), which), gateway_of(node, which), node});
}

route peer_set::route_by_origin(node_id node, node_id origin, std::uint32_t turn) const {
  const bool is_near = !view_.knows(node) || view_.node(node).site() == view_.own_site();
  return without_repeats(
      {gateway_of(view_.self(), turn), origin, is_near ? node : gateway_of(node, turn), node});
}

/// Machines with neighbouring ids may share a host, so the gateways are spread over the site's list.
node_id peer_set::gateway_of(node_id machine, std::size_t which) const {
  const site_id site = view_.node(machine).site();
  const std::vector<node_id>& machines = view_.machines_of(site);
  const std::size_t gateways = std::clamp<std::size_t>(machines.size(), 1, gateways_per_site);
  const std::size_t first = (which % gateways) * machines.size() / gateways;
  for (std::size_t step = 0; step < machines.size(); ++step) {
    const node_id candidate = machines[(first + step) % machines.size()];
    if (view_.node(candidate).state() == active && (site != view_.own_site() || alive_(candidate))) {
      return candidate;
    }
  }
  return machine;
}

route peer_set::without_repeats(route hops) const {
  hops.erase(std::ranges::unique(hops).begin(), hops.end());
  if (hops.front() == view_.self()) {
    hops.erase(hops.begin());
  }
  return hops;
}

std::vector<node_id> fallbacks_of(const map_view& view) {
  std::set<node_id> found;
  for (const shard_entry& shard : view.map().shards()) {
    if (shard.home() == view.self()) {
      found.insert(shard.replicas().begin(), shard.replicas().end());
    }
  }
  found.erase(view.self());
  return {found.begin(), found.end()};
}

}  // namespace touchline::cluster
