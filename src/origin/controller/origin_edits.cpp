#include "origin/controller/origin_edits.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/regions.h"

namespace touchline::origin {
namespace {

/// Origins tell each other whom they hear once a second.
constexpr millis silent_after_ms = 3000;
constexpr int fewest_to_lose_one = 3;

int place_of(const cluster::cluster_map& map, std::string_view name) {
  return static_cast<int>(std::ranges::find(map.nodes(), name, &cluster::node_entry::name) -
                          map.nodes().begin());
}

int first_new_origin(const cluster::cluster_map& map, const cluster::cluster_map& roster) {
  int id = std::min(map.nodes_size(), roster.nodes_size());
  while (id < roster.nodes_size() && roster.nodes(id).role() != cluster::origin) {
    ++id;
  }
  return id;
}

std::string why_needed(const cluster::cluster_map& map, int leaving, const silence_of& silence_ms) {
  const auto is_heard = [&](int id) {
    return silence_ms(static_cast<node_id>(id)).value_or(silent_after_ms) < silent_after_ms;
  };
  int remaining = 0;
  std::vector<std::string_view> silent;
  for (int id = 0; id < map.nodes_size(); ++id) {
    const cluster::node_entry& node = map.nodes(id);
    if (id != leaving && node.role() == cluster::origin && node.state() == cluster::active) {
      ++remaining;
      if (!is_heard(id)) {
        silent.emplace_back(node.name());
      }
    }
  }
  if (!silent.empty() && (is_heard(leaving) || 2 * std::ssize(silent) >= remaining)) {
    return fmt::format("The cluster needs it while it does not hear {}. Start or remove that first.",
                       fmt::join(silent, " or "));
  }
  // One that is lost gives no safety, and its successor can only join safely once it has gone.
  return remaining < fewest_to_lose_one - (is_heard(leaving) ? 0 : 1)
             ? fmt::format("Only {} origins would be left. Add another first.", remaining)
             : "";
}

}  // namespace

bool is_origin(const cluster::cluster_map& map, std::string_view name) {
  const int id = place_of(map, name);
  return id < map.nodes_size() && map.nodes(id).role() == cluster::origin;
}

bool adds_origins(const cluster::cluster_map& map, const cluster::cluster_map& roster) {
  return first_new_origin(map, roster) < roster.nodes_size();
}

void drop_new_origins(cluster::cluster_map& roster, const cluster::cluster_map& map) {
  const int first = first_new_origin(map, roster);
  roster.mutable_nodes()->DeleteSubrange(first, roster.nodes_size() - first);
}

std::optional<map_refusal> apply_origin_command(cluster::cluster_map& map, map_command command,
                                                std::string_view name, const silence_of& silence_ms) {
  if (command != map_command::remove) {
    return map_refusal{409, "An origin needs no draining. Stop one at a time, or remove it."};
  }
  const int id = place_of(map, name);
  if (map.nodes(id).state() == cluster::removed) {
    return std::nullopt;
  }
  if (std::string cause = map.nodes(id).unstarted() ? "" : why_needed(map, id, silence_ms); !cause.empty()) {
    return map_refusal{409, std::move(cause)};
  }
  cluster::cluster_map next = map;
  next.mutable_nodes(id)->set_state(cluster::removed);
  next.mutable_nodes(id)->set_command_epoch(map.epoch() + 1);
  if (const std::string problem = cluster::region_problem(next); !problem.empty()) {
    return map_refusal{409, fmt::format("Without it, {}.", problem)};
  }
  map = std::move(next);
  return std::nullopt;
}

}  // namespace touchline::origin
