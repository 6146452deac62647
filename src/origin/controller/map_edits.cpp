#include "origin/controller/map_edits.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "cluster/map_check.h"
#include "cluster/map_view.h"
#include "cluster/peer_health.h"
#include "cluster/regions.h"
#include "cluster/revocations.h"
#include "sessions/model/quorum.h"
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

/// The others must be able to recover each of its shards whole, and hand them over, without it.
std::optional<map_refusal> check_spared(const cluster::cluster_map& map, node_id machine,
                                        const intact_test& is_intact) {
  const std::string& name = map.nodes(static_cast<int>(machine)).name();
  for (shard_id shard = 0; std::cmp_less(shard, map.shards_size()); ++shard) {
    const cluster::shard_entry& entry = map.shards(static_cast<int>(shard));
    if (!sessions::is_voter(entry, machine)) {
      continue;
    }
    sessions::node_set present;
    sessions::node_set intact;
    std::vector<std::string_view> lacking;
    for (const node_id id : entry.replicas()) {
      if (const cluster::node_entry& node = map.nodes(static_cast<int>(id)); !cluster::is_absent(node)) {
        present.push_back(id);
        is_intact(shard, id) || sessions::holds(entry.learners(), id) ? intact.push_back(id)
                                                                      : lacking.push_back(node.name());
      }
    }
    if (!sessions::is_majority(entry.replicas(), present)) {
      return map_refusal{409, fmt::format("{} keeps a shard that has no majority without it. Start it or the "
                                          "other silent machines again.",
                                          name)};
    }
    if (!sessions::meets_every_majority(entry.replicas(), intact)) {
      return map_refusal{
          409,
          fmt::format("{0} may have the last copy of confirmed impressions, since {1} reported no copy of "
                      "a shard that they share. Start {0} on any host, from its disk or from the backup "
                      "that was restored, and then remove it. If its data is gone, start it with an "
                      "empty data folder, which gives up the totals that are not final.",
                      name, fmt::join(lacking, " and "))};
    }
  }
  return std::nullopt;
}

std::optional<map_refusal> check_safe(const cluster::cluster_map& map, map_command command,
                                      const std::vector<int>& ids, const intact_test& is_intact) {
  if ((command == map_command::drain || command == map_command::drain_for_restart) &&
      !leaves_one_active(map, ids)) {
    return map_refusal{409, "No active machine would be left. Add or undrain another first."};
  }
  if (command != map_command::remove) {
    return std::nullopt;
  }
  for (const int id : ids) {
    const cluster::node_entry& node = map.nodes(id);
    const auto machine = static_cast<node_id>(id);
    if (!cluster::is_absent(node) &&
        (node.state() == cluster::active || !sessions::handed_over(map, machine))) {
      return map_refusal{
          409, fmt::format("{} is still in use. Drain it, and wait until it keeps no shard.", node.name())};
    }
    if (std::optional<map_refusal> refusal = check_spared(map, machine, is_intact)) {
      return refusal;
    }
  }
  return std::nullopt;
}

cluster::node_state state_after(map_command command, const cluster::node_entry& node) {
  if (command != map_command::undrain) {
    return command == map_command::remove ? cluster::removed : cluster::draining;
  }
  return cluster::is_absent(node) ? cluster::dead : cluster::active;
}

/// The operator's wish and the machine's silence are kept apart, so that neither hides the other.
void set_condition(cluster::node_entry& node, cluster::node_state wanted, bool silent) {
  const bool in_service = wanted == cluster::active || wanted == cluster::dead;
  const cluster::node_state by_silence = silent ? cluster::dead : cluster::active;
  node.set_state(in_service ? by_silence : wanted);
  node.set_silent(silent && wanted == cluster::draining);
}

map_refusal overtaken() {
  return {409,
          "A later command has overtaken this one. Look at the cluster, and repeat it if it is still wanted.",
          true};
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

/// Shards are spread by the map's sites, so a machine that stood elsewhere would void the fault table.
std::optional<map_refusal> moved(const cluster::cluster_map& map, const cluster::cluster_map& roster) {
  for (int id = 0; id < std::min(map.nodes_size(), roster.nodes_size()); ++id) {
    const cluster::node_entry& node = map.nodes(id);
    if (node.state() != cluster::removed &&
        (node.role() != roster.nodes(id).role() || node.site() != roster.nodes(id).site())) {
      return map_refusal{409,
                         fmt::format("The settings give {} another site or role than it has. Put that back, "
                                     "remove it, and add it again under a new name.",
                                     node.name())};
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<map_refusal> apply_command(cluster::cluster_map& map, map_command command, map_scope scope,
                                         std::string_view name, std::uint64_t follows,
                                         const intact_test& is_intact) {
  std::vector<int> ids = machines_named(map, scope, name);
  if (ids.empty()) {
    return map_refusal{404, fmt::format("There is no such {}. GET /v1/cluster lists them.",
                                        scope == map_scope::site ? "site" : "edge machine")};
  }
  std::erase_if(ids, [&](int id) { return map.nodes(id).state() == cluster::removed; });
  if (ids.empty() && command != map_command::remove) {
    return map_refusal{409, "It has been removed for good. Add it again under a new name."};
  }
  const auto is_overtaken = [&](int id) { return map.nodes(id).command_epoch() > follows; };
  const auto would_change = [&](int id) {
    return command == map_command::drain_for_restart ||
           state_after(command, map.nodes(id)) != map.nodes(id).state();
  };
  if (std::ranges::any_of(ids, [&](int id) { return is_overtaken(id) && would_change(id); })) {
    return overtaken();
  }
  if (std::optional<map_refusal> refusal = check_safe(map, command, ids, is_intact)) {
    return refusal;
  }
  std::erase_if(ids, is_overtaken);
  for (const int id : ids) {
    cluster::node_entry& node = *map.mutable_nodes(id);
    set_condition(node, state_after(command, node), cluster::is_absent(node));
    if (scope == map_scope::site || command == map_command::undrain) {
      map.mutable_sites(static_cast<int>(node.site()))->set_drained(command == map_command::drain);
    }
    if (command == map_command::remove || (command == map_command::undrain && scope == map_scope::machine)) {
      node.clear_barred();
    }
    command == map_command::drain_for_restart ? node.set_restart_epoch(map.epoch() + 1)
                                              : node.set_command_epoch(map.epoch() + 1);
  }
  return std::nullopt;
}

std::optional<map_refusal> apply_roster(cluster::cluster_map& map, const cluster::cluster_map& roster,
                                        std::uint64_t follows) {
  cluster::cluster_map next = map;
  if (std::optional<map_refusal> refusal = extend(next, roster)) {
    return refusal;
  }
  for (int id = 0; id < roster.nodes_size(); ++id) {
    if (roster.nodes(id).state() == cluster::removed && next.nodes(id).state() != cluster::removed) {
      return map_refusal{
          409, fmt::format("The settings mark {0} as removed, but it is not. Run 'touchline remove {0}'.",
                           roster.nodes(id).name())};
    }
  }
  const bool changed = cluster::set_addresses(next, roster) || next.nodes_size() > map.nodes_size();
  if (const std::string problem = cluster::region_problem(next); !problem.empty()) {
    return map_refusal{409, problem + "."};
  }
  if (map.roster_epoch() > follows) {
    return changed ? std::optional(overtaken()) : std::nullopt;
  }
  map = std::move(next);
  map.set_roster_epoch(map.epoch() + 1);
  return std::nullopt;
}

std::optional<map_refusal> apply_revocation(cluster::cluster_map& map, const cluster::revocation_pages& pages,
                                            std::span<const member_id> members, bool revoked,
                                            std::uint64_t follows, millis now_ms) {
  switch (cluster::set_revoked(map, pages, members, revoked, follows, now_ms)) {
    case cluster::revocation_result::superseded:
      return overtaken();
    case cluster::revocation_result::map_full:
      return map_refusal{503, "Earlier revocations are still being stored. Try again in a moment."};
    default:
      return std::nullopt;
  }
}

std::optional<map_refusal> extend(cluster::cluster_map& map, const cluster::cluster_map& roster) {
  for (const auto& refusal :
       {misplaced(map.nodes(), roster.nodes()), misplaced(map.sites(), roster.sites()), moved(map, roster)}) {
    if (refusal) {
      return refusal;
    }
  }
  for (int site = map.sites_size(); site < roster.sites_size(); ++site) {
    *map.add_sites() = roster.sites(site);
  }
  for (int id = map.nodes_size(); id < roster.nodes_size(); ++id) {
    cluster::node_entry& node = *map.add_nodes() = roster.nodes(id);
    const bool drained = node.role() == cluster::edge && node.state() != cluster::removed &&
                         map.sites(static_cast<int>(node.site())).drained();
    set_condition(node, drained ? cluster::draining : node.state(), true);
    node.set_unstarted(true);
  }
  return std::nullopt;
}

void update_liveness(cluster::cluster_map& map, const silence_of& silence_ms, millis watched_ms) {
  for (int id = 0; id < map.nodes_size(); ++id) {
    cluster::node_entry& node = *map.mutable_nodes(id);
    if (node.role() != cluster::edge && !node.unstarted()) {  // only the operator takes an origin's vote away
      continue;
    }
    const std::optional<millis> silent_ms = silence_ms(static_cast<node_id>(id));
    if (!node.barred() && silent_ms && *silent_ms <= returned_within_ms) {
      set_condition(node, node.state(), false);
      node.clear_unstarted();
    } else if (std::min(silent_ms.value_or(watched_ms), watched_ms) >= cluster::dead_after_ms) {
      set_condition(node, node.state(), true);
    }
  }
}

}  // namespace touchline::origin
