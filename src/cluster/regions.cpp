#include "cluster/regions.h"

#include <fmt/format.h>

#include <map>
#include <utility>

namespace touchline::cluster {
namespace {

constexpr std::size_t fewest_to_lose_one = 3;

std::map<std::string, std::size_t> origins_by_region(const cluster_map& map) {
  std::map<std::string, std::size_t> counts;
  for (const node_entry& node : map.nodes()) {
    if (node.role() == origin && node.state() != removed) {
      ++counts[node.region()];
    }
  }
  return counts;
}

}  // namespace

std::vector<node_id> started_origins(const cluster_map& map, node_id self) {
  std::vector<node_id> started;
  for (node_id id = 0; std::cmp_less(id, map.nodes_size()); ++id) {
    const node_entry& node = map.nodes(static_cast<int>(id));
    if (node.role() == origin && node.state() != removed && (!node.unstarted() || id == self)) {
      started.push_back(id);
    }
  }
  return started;
}

std::vector<node_id> voters_among(const cluster_map& map, std::vector<node_id> started) {
  std::map<std::string_view, std::vector<node_id>> by_region;
  for (const node_id id : started) {
    by_region[map.nodes(static_cast<int>(id)).region()].push_back(id);
  }
  if (by_region.size() >= fewest_to_lose_one) {
    const auto half = std::ranges::find_if(
        by_region, [&](const auto& region) { return 2 * region.second.size() == started.size(); });
    if (half != by_region.end()) {
      std::erase(started, half->second.back());
    }
  }
  return started;
}

std::size_t region_count(const cluster_map& map) {
  return origins_by_region(map).size();
}

std::string region_problem(const cluster_map& map) {
  const std::map<std::string, std::size_t> counts = origins_by_region(map);
  std::size_t origins = 0;
  for (const auto& [region, count] : counts) {
    origins += count;
  }
  for (const auto& [region, count] : counts) {
    if (counts.size() >= fewest_to_lose_one && 2 * count > origins) {
      return fmt::format(
          "{} of the {} origins would be in {}, so a confirmed write could be lost with it; keep at most {} "
          "there",
          count, origins, region.empty() ? "no named region" : "the region " + region, origins - count);
    }
  }
  return "";
}

}  // namespace touchline::cluster
