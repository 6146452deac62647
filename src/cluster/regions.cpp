#include "cluster/regions.h"

#include <fmt/format.h>

#include <map>

namespace touchline::cluster {
namespace {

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

std::size_t region_count(const cluster_map& map) {
  return origins_by_region(map).size();
}

std::string region_problem(const cluster_map& map) {
  constexpr std::size_t fewest_to_lose_one = 3;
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
