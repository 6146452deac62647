#include "origin/controller/map_edits.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "sessions/origin_sessions.h"

namespace touchline::origin {
namespace {

constexpr millis returned_within_ms = 2000;

std::vector<int> machines_named(const cluster::cluster_map& map, map_scope scope, std::string_view name) {
  std::vector<int> ids;
  for (int id = 0; id < map.nodes_size(); ++id) {
    const cluster::node_entry& node = map.nodes(id);
    if (node.role() == cluster::edge &&
        name == (scope == map_scope::site ? map.sites(static_cast<int>(node.site())).name() : node.name())) {
      ids.push_back(id);
    }
  }
  return ids;
}

bool leaves_one_active(const cluster::cluster_map& map, const std::vector<int>& leaving) {
  for (int id = 0; id < map.nodes_size(); ++id) {
    if (map.nodes(id).role() == cluster::edge && map.nodes(id).state() == cluster::active &&
        std::ranges::find(leaving, id) == leaving.end()) {
      return true;
    }
  }
  return false;
}

std::optional<map_refusal> objection(const cluster::cluster_map& map, map_order order,
                                     const std::vector<int>& ids) {
  if (order == map_order::drain && !leaves_one_active(map, ids)) {
    return map_refusal{409, "No active machine would be left. Add or undrain another first."};
  }
  if (order != map_order::remove) {
    return std::nullopt;
  }
  for (const int id : ids) {
    if (map.nodes(id).state() == cluster::active || !sessions::handed_over(map, static_cast<node_id>(id))) {
      return map_refusal{409, fmt::format("{} is still in use. Drain it, and wait until it keeps no shard.",
                                          map.nodes(id).name())};
    }
  }
  return std::nullopt;
}

cluster::node_state state_after(map_order order, cluster::node_state now) {
  if (order == map_order::undrain) {
    return now == cluster::draining ? cluster::active : now;
  }
  return order == map_order::drain ? cluster::draining : cluster::removed;
}

template <class Entries>
std::optional<map_refusal> misplaced(const Entries& in_map, const Entries& in_roster) {
  for (int place = 0; place < std::min(in_map.size(), in_roster.size()); ++place) {
    if (in_map[place].name() != in_roster[place].name()) {
      return map_refusal{409,
                         fmt::format("The settings have {} where the cluster has {}. Keep what is there in "
                                     "its order, removed ones too, and put new entries last.",
                                     in_roster[place].name(), in_map[place].name())};
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<map_refusal> carry_out(cluster::cluster_map& map, map_order order, map_scope scope,
                                     std::string_view name) {
  std::vector<int> ids = machines_named(map, scope, name);
  if (ids.empty()) {
    return map_refusal{404, fmt::format("There is no such {}. GET /v1/cluster lists them.",
                                        scope == map_scope::site ? "site" : "edge machine")};
  }
  std::erase_if(ids, [&](int id) { return map.nodes(id).state() == cluster::removed; });
  if (ids.empty() && order != map_order::remove) {
    return map_refusal{409, "It has been removed for good. Add it again under a new name."};
  }
  if (std::optional<map_refusal> refusal = objection(map, order, ids)) {
    return refusal;
  }
  for (const int id : ids) {
    map.mutable_nodes(id)->set_state(state_after(order, map.nodes(id).state()));
  }
  return std::nullopt;
}

std::optional<map_refusal> extend(cluster::cluster_map& map, const cluster::cluster_map& roster) {
  for (const auto& refusal :
       {misplaced(map.nodes(), roster.nodes()), misplaced(map.sites(), roster.sites())}) {
    if (refusal) {
      return refusal;
    }
  }
  for (int site = map.sites_size(); site < roster.sites_size(); ++site) {
    *map.add_sites() = roster.sites(site);
  }
  for (int id = map.nodes_size(); id < roster.nodes_size(); ++id) {
    cluster::node_entry& node = *map.add_nodes() = roster.nodes(id);
    node.set_state(node.role() == cluster::edge ? cluster::dead : cluster::active);
  }
  return std::nullopt;
}

void judge_silence(cluster::cluster_map& map, const silence_of& silence_ms, millis watched_ms) {
  for (int id = 0; id < map.nodes_size(); ++id) {
    cluster::node_entry& node = *map.mutable_nodes(id);
    if (node.role() != cluster::edge) {
      continue;
    }
    const std::optional<millis> silent_ms = silence_ms(static_cast<node_id>(id));
    if (node.state() == cluster::active &&
        std::min(silent_ms.value_or(watched_ms), watched_ms) >= deadly_silence_ms) {
      node.set_state(cluster::dead);
    } else if (node.state() == cluster::dead && silent_ms && *silent_ms <= returned_within_ms) {
      node.set_state(cluster::active);
    }
  }
}

}  // namespace touchline::origin
