// Maps of a given shape.
#pragma once

#include <random>

#include "cluster/map.pb.h"
#include "sessions/model/shard_layout.h"

namespace touchline::testing {

inline void add_edge(cluster::cluster_map& map, std::uint32_t site) {
  map.add_nodes()->set_site(site);
}

/// Machine m of site s is node s * machines + m. No two sites are more than 80 ms apart.
inline cluster::cluster_map test_map(std::uint32_t sites, std::uint32_t machines, std::uint64_t seed = 1) {
  std::mt19937_64 random(seed);
  cluster::cluster_map map;
  for (std::uint32_t site = 0; site < sites; ++site) {
    cluster::site_entry& entry = *map.add_sites();
    entry.set_x(static_cast<double>(random() % 5600) / 100);
    entry.set_y(static_cast<double>(random() % 5600) / 100);
    for (std::uint32_t machine = 0; machine < machines; ++machine) {
      add_edge(map, site);
    }
  }
  return map;
}

inline void plan_one_shard_each(cluster::cluster_map& map, std::uint32_t edges, std::uint32_t machines) {
  const sessions::shard_layout plan(map);
  for (node_id home = 0; home < edges; ++home) {
    const sessions::node_set replicas = plan.replicas_for(home, home % machines);
    cluster::shard_entry& entry = *map.add_shards();
    entry.set_home(home);
    entry.set_term(1);
    entry.mutable_replicas()->Add(replicas.begin(), replicas.end());
  }
}

/// As origins plan a new cluster: each edge has several shards, whose fallbacks differ.
inline cluster::cluster_map with_all_shards(cluster::cluster_map map) {
  const sessions::shard_layout layout(map);
  std::vector<cluster::shard_entry> shards;
  for (node_id home = 0; std::cmp_less(home, map.nodes_size()); ++home) {
    if (map.nodes(static_cast<int>(home)).role() != cluster::edge) {
      continue;
    }
    const site_id site = map.nodes(static_cast<int>(home)).site();
    const auto earlier = std::count_if(map.nodes().begin(), map.nodes().begin() + home,
                                       [site](const auto& node) { return node.site() == site; });
    for (std::size_t turn = 0; turn < sessions::shard_layout::shards_per_machine; ++turn) {
      const sessions::node_set replicas =
          layout.replicas_for(home, (earlier * sessions::shard_layout::shards_per_machine) + turn);
      shards.emplace_back().set_home(home);
      shards.back().set_term(1);
      shards.back().mutable_replicas()->Add(replicas.begin(), replicas.end());
    }
  }
  map.mutable_shards()->Add(shards.begin(), shards.end());
  return map;
}

}  // namespace touchline::testing
