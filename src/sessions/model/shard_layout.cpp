#include "sessions/model/shard_layout.h"

#include <algorithm>
#include <bit>
#include <set>
#include <span>
#include <utility>

#include "cluster/map_view.h"
#include "util/bytes.h"

namespace touchline::sessions {
namespace {

constexpr std::size_t nearby_sites = 12;
constexpr std::size_t max_chosen = 15;

struct edge_count {
  std::set<site_id> sites;
  std::size_t machines = 0;

  void add(const cluster::node_entry& node) {
    sites.insert(node.site());
    ++machines;
  }
};

edge_count count_edges(const cluster::cluster_map& map, bool (*counts)(const cluster::node_entry&)) {
  edge_count found;
  for (const cluster::node_entry& node : map.nodes()) {
    if (node.role() == cluster::edge && counts(node)) {
      found.add(node);
    }
  }
  return found;
}

bool is_active(const cluster::node_entry& node) {
  return node.state() == cluster::active;
}

bool is_meant_to_serve(const cluster::node_entry& node) {
  return is_active(node) || (node.state() == cluster::dead && !node.unstarted());
}

/// By site: the others that have machines, the nearby ones first. A site in the middle of the map is near to
/// most, so sites take turns to choose, and pass over one that has been chosen often enough.
std::vector<std::vector<site_id>> neighbours(const cluster::cluster_map& map) {
  const edge_count present =
      count_edges(map, [](const cluster::node_entry& node) { return node.state() != cluster::removed; });
  std::vector<std::vector<site_id>> all;
  for (site_id site = 0; site < static_cast<site_id>(map.sites_size()); ++site) {
    all.push_back(cluster::sites_near(map, site));
    std::erase_if(all.back(), [&](site_id other) { return !present.sites.contains(other); });
  }
  std::vector<std::size_t> chosen(all.size());
  for (std::size_t turn = 0; turn < nearby_sites; ++turn) {
    for (std::vector<site_id>& sites : all) {
      const std::span rest = std::span(sites).subspan(std::min(turn, sites.size()));
      const auto choice =
          std::ranges::find_if(rest, [&](site_id other) { return chosen[other] < max_chosen; });
      if (choice != rest.end()) {
        ++chosen[*choice];
        std::rotate(rest.begin(), choice, choice + 1);
      }
    }
  }
  return all;
}

}  // namespace

shard_layout::shard_layout(const cluster::cluster_map& map)
    : map_(map), machines_(map.sites_size()), shape_(shape_of(map)) {
  for (int id = 0; id < map.nodes_size(); ++id) {
    if (map.nodes(id).role() == cluster::edge) {
      machines_.at(map.nodes(id).site()).push_back(id);
    }
  }
  // By site: each neighbour starts where the last left off.
  std::vector<std::size_t> assigned(machines_.size());
  for (std::vector<site_id>& sites : neighbours(map)) {
    const std::size_t site = others_.size();
    const std::size_t nearby = std::min(sites.size(), nearby_sites);
    std::ranges::sort(std::span(sites).first(nearby), {},
                      [site](site_id other) { return util::stable_hash(other, site); });
    std::vector<place>& others = others_.emplace_back();
    for (const site_id other : sites) {
      others.push_back({other, assigned[other] / nearby});
      assigned[other] += others.size() <= nearby ? stride(other) * machines_[other].size() : 0;
    }
  }
}

/// Draining and removing change the network's shape. Deaths do not, so they never bring it below three sites
/// or three machines: it would then confirm writes that the loss of one more could undo.
shard_layout::shape shard_layout::shape_of(const cluster::cluster_map& map) {
  const edge_count running = count_edges(map, is_active);
  const edge_count meant = count_edges(map, is_meant_to_serve);
  const bool by_site = meant.sites.size() >= 3;
  // With four sites running, a dead fifth replica survives as much as three replicas would, and is back
  // sooner.
  const std::size_t replicas =
      meant.sites.size() >= 5 && running.sites.size() >= 4 ? 5 : std::min<std::size_t>(meant.machines, 3);
  return {.replicas = replicas,
          .one_in_each_site = by_site,
          .running = std::min(replicas, by_site ? running.sites.size() : running.machines),
          .running_sites = std::min(replicas, running.sites.size())};
}

bool shard_layout::is_whole(const cluster::shard_entry& entry) const {
  edge_count all;
  edge_count running;
  for (const node_id replica : entry.replicas()) {
    all.add(node(replica));
    if (!cluster::is_absent(node(replica)) && !holds(entry.learners(), replica)) {
      running.add(node(replica));
    }
  }
  return !entry.founding() &&
         (shape_.one_in_each_site ? all.sites.size() : all.machines) >= shape_.replicas &&
         running.sites.size() >= shape_.running_sites &&
         all.machines - running.machines <= shape_.replicas - shape_.running;
}

/// It staggers the machines at which searches start. Any change would move every existing cluster's replicas.
std::size_t shard_layout::stride(site_id site) const {
  return machines_.at(site).size() <= 4 ? 8 : 4;
}

bool shard_layout::can_plan() const {
  return shape_.running >= std::clamp<std::size_t>(shape_.replicas, 1, 3);
}

node_set shard_layout::moved_within_sites(const cluster::shard_entry& entry, std::size_t ordinal) const {
  node_set replicas(entry.replicas().begin(), entry.replicas().end());
  for (const node_id replica : entry.replicas()) {
    if (node(replica).state() == cluster::draining) {
      add_machine(replicas, {node(replica).site(), ordinal}, cluster::active);
      if (std::cmp_greater(replicas.size(), entry.replicas_size())) {
        replicas.erase(std::ranges::find(replicas, replica));
      }
    }
  }
  return replicas;
}

bool shard_layout::is_stranded(node_id machine) const {
  return !can_plan() && node(machine).state() == cluster::draining &&
         std::ranges::any_of(map_.shards(), [&](const cluster::shard_entry& entry) {
           return holds(entry.replicas(), machine) && holds(moved_within_sites(entry, 0), machine);
         });
}

node_set shard_layout::replicas_for(node_id home, std::size_t ordinal) const {
  return can_plan() ? founders_for(home, ordinal) : node_set();
}

node_set shard_layout::founders_for(node_id home, std::size_t ordinal) const {
  node_set replicas;
  if (2 * shape_.running <= shape_.replicas) {
    return replicas;
  }
  if (node(home).state() == cluster::active) {
    replicas.push_back(home);
  }
  const std::vector<place> places = places_for(home, ordinal);
  const auto add_from_each_site = [&](cluster::node_state state, bool double_up) {
    for (const place& each : places) {
      const auto is_there = [&](node_id replica) { return node(replica).site() == each.site; };
      if (replicas.size() < shape_.replicas && (double_up || std::ranges::none_of(replicas, is_there))) {
        add_machine(replicas, each, state);
      }
    }
  };
  add_from_each_site(cluster::active, false);
  if (shape_.one_in_each_site) {
    add_from_each_site(cluster::dead, false);
  }
  while (replicas.size() < shape_.running) {  // only in a network of fewer than three sites
    add_from_each_site(cluster::active, true);
  }
  return replicas;
}

/// The shard's own turn among the nearby sites, the turns of the shards that share its replicas, the other
/// nearby sites, the distant ones, and last its home's.
std::vector<shard_layout::place> shard_layout::places_for(node_id home, std::size_t ordinal) const {
  const site_id home_site = node(home).site();
  std::vector<place> places = others_[home_site];
  if (const std::size_t nearby = std::min(places.size(), nearby_sites); nearby > 0) {
    const std::size_t sharing = std::bit_floor(std::min<std::size_t>(nearby, 4));
    const std::size_t first_turn = ordinal - ordinal % sharing;
    for (std::size_t step = 0; step < places.size(); ++step) {
      const std::size_t turn = first_turn + step;
      places[step] = others_[home_site][step < nearby ? turn % nearby : step];
      places[step].start += turn / nearby;
    }
    const auto shuffle = [&](std::size_t from, std::size_t to, std::uint64_t salt) {
      std::ranges::sort(std::span(places).subspan(from, to - from), {},
                        [salt](const place& each) { return util::stable_hash(each.site, salt); });
    };
    std::swap(places.front(), places[ordinal % sharing]);
    shuffle(1, sharing, ordinal);
    shuffle(sharing, nearby, first_turn);
  }
  const std::vector<node_id>& site_peers = machines_[home_site];
  const std::size_t after_home = std::ranges::find(site_peers, home) - site_peers.begin() + 1;
  places.push_back({home_site, after_home + ordinal % stride(home_site)});
  return places;
}

void shard_layout::add_machine(node_set& replicas, place where, cluster::node_state state) const {
  const std::vector<node_id>& machines = machines_[where.site];
  for (std::size_t step = 0; step < machines.size(); ++step) {
    const node_id candidate = machines[(where.start + step) % machines.size()];
    if (node(candidate).state() == state && !holds(replicas, candidate)) {
      replicas.push_back(candidate);
      return;
    }
  }
}

std::size_t short_shards(const cluster::cluster_map& map) {
  const shard_layout plan(map);
  return std::ranges::count_if(map.shards(), [&](const auto& entry) { return !plan.is_whole(entry); });
}

bool is_spare(const cluster::cluster_map& map, node_id drained) {
  return std::ranges::all_of(map.shards(), [&](const cluster::shard_entry& entry) {
    node_set active;
    std::ranges::copy_if(members_of(entry), std::back_inserter(active), [&](node_id member) {
      return is_active(map.nodes(static_cast<int>(member))) && !holds(entry.learners(), member);
    });
    return !is_member(entry, drained) || is_write_quorum(entry, active);
  });
}

}  // namespace touchline::sessions
