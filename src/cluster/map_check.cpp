#include "cluster/map_check.h"

#include <algorithm>

namespace touchline::cluster {

std::string fault_in(const cluster_map& map, const map_view& view) {
  const auto known = [&](node_id id) { return id < static_cast<node_id>(map.nodes_size()); };
  if (!known(view.self())) {
    return "this node is not in it; run `touchline add`";
  }
  if (map.nodes(static_cast<int>(view.self())).name() != view.node(view.self()).name()) {
    return "another node has this one's place in it; keep the settings file's nodes in their first order";
  }
  const bool nodes_sound = std::ranges::all_of(map.nodes(), [&](const node_entry& node) {
    return node.role() == origin || node.site() < static_cast<site_id>(map.sites_size());
  });
  const bool shards_sound = std::ranges::all_of(map.shards(), [&](const shard_entry& shard) {
    return known(shard.home()) && std::ranges::all_of(shard.keepers(), known) &&
           std::ranges::all_of(shard.successors(), known);
  });
  return nodes_sound && shards_sound ? "" : "it refers to a site or node that it does not list";
}

bool readdress(cluster_map& map, const cluster_map& roster) {
  bool changed = false;
  for (int id = 0; id < std::min(map.nodes_size(), roster.nodes_size()); ++id) {
    node_entry& node = *map.mutable_nodes(id);
    const node_entry& listed = roster.nodes(id);
    if (node.name() == listed.name() &&
        (node.peer_address() != listed.peer_address() || node.public_url() != listed.public_url())) {
      node.set_peer_address(listed.peer_address());
      node.set_public_url(listed.public_url());
      changed = true;
    }
  }
  return changed;
}

}  // namespace touchline::cluster
