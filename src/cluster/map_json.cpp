#include "cluster/map_json.h"

#include <map>
#include <set>
#include <vector>

#include "cluster/origin_timings.h"

namespace touchline::cluster {
namespace {

/// Throws if the document has the wrong shape.
std::optional<cluster_map> read_roster(const util::json& document) {
  cluster_map roster;
  const util::json rtt_ms = document.value("origin_rtt_ms", util::json(0U));
  if (!rtt_ms.is_number_unsigned() || rtt_ms > max_origin_rtt_ms) {
    return std::nullopt;
  }
  roster.set_origin_rtt_ms(rtt_ms.get<std::uint32_t>());
  std::map<std::string, std::uint32_t> sites;
  for (const util::json& listed : document.at("sites")) {
    site_entry& site = *roster.add_sites();
    site.set_name(listed.at("name").get<std::string>());
    site.set_x(listed.at("x").get<double>());
    site.set_y(listed.at("y").get<double>());
    if (!sites.emplace(site.name(), sites.size()).second) {
      return std::nullopt;
    }
  }
  std::set<std::string> names;
  for (const util::json& listed : document.at("nodes")) {
    node_entry& node = *roster.add_nodes();
    node.set_name(listed.at("name").get<std::string>());
    node.set_public_url(listed.at("url").get<std::string>());
    node.set_peer_address(listed.at("peer_address").get<std::string>());
    node_role role{};
    if (!node_role_Parse(listed.at("role").get<std::string>(), &role) || !names.insert(node.name()).second) {
      return std::nullopt;
    }
    node.set_role(role);
    node.set_region(role == origin ? listed.value("region", "") : "");
    node.set_state(role == origin && listed.value("state", "") == "removed" ? removed : active);
    if (role == origin && listed.contains("etcd")) {
      const util::json& member = listed.at("etcd");
      node.mutable_etcd_member()->set_name(member.at("name").get<std::string>());
      node.mutable_etcd_member()->set_client_url(member.at("client_url").get<std::string>());
      node.mutable_etcd_member()->set_peer_url(member.at("peer_url").get<std::string>());
    }
    node.set_site(role == edge ? sites.at(listed.at("site").get<std::string>()) : 0);
  }
  return roster;
}

}  // namespace

std::vector<int> shards_by_node(const cluster_map& map) {
  std::vector<int> counts(map.nodes_size());
  for (const shard_entry& shard : map.shards()) {
    std::set<std::uint32_t> involved(shard.replicas().begin(), shard.replicas().end());
    involved.insert(shard.successors().begin(), shard.successors().end());
    for (const std::uint32_t node : involved) {
      ++counts.at(node);
    }
  }
  return counts;
}

util::json to_json(const cluster_map& map) {
  util::json sites = util::json::array();
  for (const site_entry& site : map.sites()) {
    sites.push_back({{"name", site.name()}, {"x", site.x()}, {"y", site.y()}});
  }
  const std::vector<int> shards = shards_by_node(map);
  util::json nodes = util::json::array();
  for (const node_entry& node : map.nodes()) {
    const util::json site =
        node.role() == edge ? util::json(map.sites(static_cast<int>(node.site())).name()) : util::json();
    nodes.push_back({{"name", node.name()},
                     {"role", node_role_Name(node.role())},
                     {"site", site},
                     {"url", node.public_url()},
                     {"peer_address", node.peer_address()},
                     {"state", node_state_Name(node.state())},
                     {"silent", node.state() == dead || node.silent()},
                     {"shards", shards.at(nodes.size())}});
    if (node.barred()) {
      nodes.back()["barred"] = true;
    }
    if (!node.region().empty()) {
      nodes.back()["region"] = node.region();
    }
    if (node.has_etcd_member()) {
      nodes.back()["etcd"] = {{"name", node.etcd_member().name()},
                              {"client_url", node.etcd_member().client_url()},
                              {"peer_url", node.etcd_member().peer_url()}};
    }
  }
  return {{"epoch", map.epoch()},
          {"origin_rtt_ms", map.origin_rtt_ms()},
          {"sites", std::move(sites)},
          {"nodes", std::move(nodes)}};
}

std::optional<cluster_map> roster_from_json(const util::json& document) {
  try {
    return read_roster(document);
  } catch (const util::json::exception&) {
    return std::nullopt;
  } catch (const std::out_of_range&) {
    return std::nullopt;
  }
}

}  // namespace touchline::cluster
