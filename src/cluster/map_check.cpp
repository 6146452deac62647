#include "cluster/map_check.h"

#include <algorithm>

#include "rpc/mesh.h"
#include "util/log.h"

namespace touchline::cluster {
namespace {

constexpr int max_former_addresses = 8;

std::string addresses_of(const node_entry& node) {
  return node.peer_address() + " " + node.public_url();
}

/// What else belongs to an origin's host. True if it differed.
bool take_machine(node_entry& node, const node_entry& listed) {
  const std::string before = node.SerializeAsString();
  node.set_region(listed.region());
  if (listed.has_etcd_member()) {
    *node.mutable_etcd_member() = listed.etcd_member();
  }
  return node.SerializeAsString() != before;
}

bool move_node(node_entry& node, const node_entry& listed) {
  if (node.name() != listed.name() || addresses_of(node) == addresses_of(listed)) {
    return false;
  }
  if (node.former_addresses_size() == max_former_addresses) {
    node.mutable_former_addresses()->DeleteSubrange(0, 1);
  }
  node.add_former_addresses(addresses_of(node));
  node.set_peer_address(listed.peer_address());
  node.set_public_url(listed.public_url());
  take_machine(node, listed);
  return true;
}

}  // namespace

std::string why_unusable(const cluster_map& map, const map_view& view) {
  const auto known = [&](node_id id) { return id < static_cast<node_id>(map.nodes_size()); };
  if (!known(view.self())) {
    return "this node is not in it; run `touchline add`";
  }
  if (map.nodes(static_cast<int>(view.self())).name() != view.node(view.self()).name()) {
    return "another node has this one's place in it; keep the settings file's nodes in their first order";
  }
  const bool nodes_valid = std::ranges::all_of(map.nodes(), [&](const node_entry& node) {
    return node.role() == origin || node.site() < static_cast<site_id>(map.sites_size());
  });
  const bool shards_valid = std::ranges::all_of(map.shards(), [&](const shard_entry& shard) {
    return known(shard.home()) && std::ranges::all_of(shard.replicas(), known) &&
           std::ranges::all_of(shard.successors(), known);
  });
  return nodes_valid && shards_valid ? "" : "it refers to a site or node that it does not list";
}

bool has_left(const node_entry& node, const node_entry& listed) {
  return addresses_of(listed) != addresses_of(node) &&
         std::ranges::count(node.former_addresses(), addresses_of(listed)) > 0;
}

std::vector<std::string> former_peer_addresses(const node_entry& node) {
  std::vector<std::string> addresses;
  for (const std::string& both : node.former_addresses()) {
    addresses.push_back(both.substr(0, both.find(' ')));
  }
  return addresses;
}

bool is_former_address(const map_view& view, node_id peer, std::uint64_t address) {
  if (!view.knows(peer) || view.node(peer).role() != edge) {
    return false;
  }
  const auto matches = [address](std::string_view listed) { return rpc::address_hash(listed) == address; };
  return std::ranges::any_of(former_peer_addresses(view.node(peer)), matches) &&
         !matches(view.node(peer).peer_address());
}

bool set_addresses(cluster_map& map, const cluster_map& roster) {
  bool changed = false;
  for (int id = 0; id < std::min(map.nodes_size(), roster.nodes_size()); ++id) {
    node_entry& node = *map.mutable_nodes(id);
    changed |= move_node(node, roster.nodes(id));
    changed |= take_machine(node, roster.nodes(id));
  }
  changed |= map.origin_rtt_ms() != roster.origin_rtt_ms();
  map.set_origin_rtt_ms(roster.origin_rtt_ms());
  return changed;
}

void readdress(cluster_map& map, const cluster_map& roster) {
  map.set_origin_rtt_ms(std::max(map.origin_rtt_ms(), roster.origin_rtt_ms()));
  for (int id = 0; id < std::min(map.nodes_size(), roster.nodes_size()); ++id) {
    node_entry& node = *map.mutable_nodes(id);
    if (!has_left(node, roster.nodes(id))) {
      move_node(node, roster.nodes(id));
      if (node.region().empty()) {
        node.set_region(roster.nodes(id).region());
      }
      if (!node.has_etcd_member() && roster.nodes(id).has_etcd_member()) {
        *node.mutable_etcd_member() = roster.nodes(id).etcd_member();
      }
    } else {
      log::warn(
          "the settings file has a former address, which is not used",
          {{"of", node.name()}, {"mend", "copy the newest file here, or run 'touchline add' to go back"}});
    }
  }
}

}  // namespace touchline::cluster
