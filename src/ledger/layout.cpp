#include "ledger/layout.h"

#include <algorithm>
#include <set>
#include <span>

#include "base/bytes.h"
#include "cluster/map_view.h"

namespace touchline::ledger {
namespace {

constexpr std::size_t nearby_sites = 12;

struct census {
  std::set<site_id> sites;
  std::size_t machines = 0;
};

census count_edges(const cluster::cluster_map& map, std::initializer_list<cluster::node_state> states) {
  census found;
  for (const cluster::node_entry& node : map.nodes()) {
    if (node.role() == cluster::edge && std::ranges::count(states, node.state()) > 0) {
      found.sites.insert(node.site());
      ++found.machines;
    }
  }
  return found;
}

/// Draining and removing change the network's shape. Deaths do not, so they never bring it below three sites
/// or three machines: it would then confirm writes that the loss of one more could undo.
std::size_t keeper_count(const cluster::cluster_map& map) {
  const census running = count_edges(map, {cluster::active});
  const census meant = count_edges(map, {cluster::active, cluster::dead});
  const std::size_t least_sites = std::min<std::size_t>(meant.sites.size(), 3);
  const std::size_t least_machines = std::min<std::size_t>(meant.machines, 3);
  if (running.machines < least_machines || (least_sites == 3 && running.sites.size() < 3)) {
    return 0;
  }
  return running.sites.size() >= 5 ? 5 : least_machines;
}

}  // namespace

layout::layout(const cluster::cluster_map& map)
    : map_(map), machines_(map.sites_size()), keeper_count_(keeper_count(map)) {
  for (int id = 0; id < map.nodes_size(); ++id) {
    if (map.nodes(id).role() == cluster::edge) {
      machines_.at(map.nodes(id).site()).push_back(id);
    }
  }
  const census present = count_edges(map, {cluster::active, cluster::draining, cluster::dead});
  for (site_id site = 0; site < machines_.size(); ++site) {
    near_.push_back(cluster::sites_near(map, site));
    std::erase_if(near_.back(), [&](site_id other) { return !present.sites.contains(other); });
  }
}

/// Small sites have more, so that even they scatter over a couple of dozen machines.
std::size_t layout::shards_a_machine(site_id site) const {
  return std::clamp<std::size_t>(24 / machines_.at(site).size(), 4, 8);
}

node_set layout::keepers_for(node_id home, std::size_t ordinal) const {
  node_set keepers;
  if (keeper_count_ == 0) {
    return keepers;
  }
  const site_id home_site = map_.nodes(static_cast<int>(home)).site();
  if (running(home)) {
    keepers.push_back(home);
  }
  const std::vector<site_id> sites = site_order(home_site, ordinal);
  const std::size_t deal = ordinal / std::clamp<std::size_t>(near_[home_site].size(), 1, nearby_sites);
  const std::size_t home_place = std::ranges::find(machines_[home_site], home) - machines_[home_site].begin();
  // A second pass, which doubles up in sites, is needed only in a network of fewer than three.
  for (std::size_t pass = 0; keepers.size() < keeper_count_; ++pass) {
    for (const site_id site : sites) {
      if (keepers.size() == keeper_count_ || (site == home_site && pass == 0 && running(home))) {
        continue;
      }
      const bool first_fallback = pass == 0 && site == sites.front();
      const std::size_t elsewhere = first_fallback ? base::stable_hash(home_site, site) % 1024 + deal
                                                   : base::stable_hash(home_site, site + 1) % 1024 + ordinal;
      const std::size_t start =
          site == home_site ? home_place + 1 + ordinal % shards_a_machine(site) : elsewhere;
      add_machine(keepers, site, start);
    }
  }
  return keepers;
}

/// The shard's turn among the nearby sites, the rest of them shuffled, the distant ones, and last its own.
std::vector<site_id> layout::site_order(site_id home_site, std::size_t ordinal) const {
  std::vector<site_id> sites = near_[home_site];
  if (!sites.empty()) {
    const std::span nearby = std::span(sites).first(std::min(sites.size(), nearby_sites));
    std::swap(nearby.front(), nearby[ordinal % nearby.size()]);
    const std::uint64_t salt = base::stable_hash(ordinal, home_site);
    std::ranges::sort(nearby.subspan(1), {}, [salt](site_id site) { return base::stable_hash(site, salt); });
  }
  sites.push_back(home_site);
  return sites;
}

void layout::add_machine(node_set& keepers, site_id site, std::size_t start) const {
  const std::vector<node_id>& machines = machines_[site];
  for (std::size_t step = 0; step < machines.size(); ++step) {
    const node_id candidate = machines[(start + step) % machines.size()];
    if (running(candidate) && !holds(keepers, candidate)) {
      keepers.push_back(candidate);
      return;
    }
  }
}

bool layout::running(node_id node) const {
  return map_.nodes(static_cast<int>(node)).state() == cluster::active;
}

}  // namespace touchline::ledger
