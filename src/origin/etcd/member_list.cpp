#include "origin/etcd/member_list.h"

#include <algorithm>
#include <set>

#include "cluster/regions.h"
#include "origin/etcd/checksum.h"
#include "util/files.h"
#include "util/log.h"

namespace touchline::origin {
namespace {

cluster::etcd_member_address member_of(const cluster::node_entry& origin) {
  return {origin.etcd_member().name(), origin.etcd_member().client_url(), origin.etcd_member().peer_url()};
}

}  // namespace

member_list wanted_members::all() const {
  member_list members = voters;
  if (learner) {
    members.push_back(*learner);
  }
  return members;
}

std::optional<wanted_members> members_in(const cluster::cluster_map& map, std::string_view own_origin) {
  const auto own = std::ranges::find(map.nodes(), own_origin, &cluster::node_entry::name);
  const std::vector<node_id> started =
      cluster::started_origins(map, static_cast<node_id>(own - map.nodes().begin()));
  const std::vector<node_id> voters = cluster::voters_among(map, started);
  wanted_members members;
  for (const node_id id : started) {
    const cluster::node_entry& node = map.nodes(static_cast<int>(id));
    if (!node.has_etcd_member()) {
      return std::nullopt;
    }
    if (std::ranges::count(voters, id) > 0) {
      members.voters.push_back(member_of(node));
    } else {
      members.learner = member_of(node);
    }
  }
  for (const cluster::node_entry& node : map.nodes()) {
    if (node.has_etcd_member() && node.state() == cluster::removed) {
      members.removed.push_back(member_of(node));
    }
  }
  return members.voters.empty() ? std::nullopt : std::optional(members);
}

const cluster::node_entry* origin_beside(const cluster::cluster_map& map, std::string_view member) {
  const auto found = std::ranges::find_if(
      map.nodes(), [member](const cluster::node_entry& node) { return node.etcd_member().name() == member; });
  return found == map.nodes().end() ? nullptr : &*found;
}

std::size_t region_number(const cluster::cluster_map& map, std::string_view member) {
  const cluster::node_entry* own = origin_beside(map, member);
  std::set<std::string_view> earlier;
  for (const cluster::node_entry& node : map.nodes()) {
    if (node.role() != cluster::origin) {
      continue;
    }
    if (own == nullptr || node.region() == own->region()) {
      break;
    }
    earlier.insert(node.region());
  }
  return earlier.size();
}

void save_origins(const std::filesystem::path& origins_folder, const cluster::cluster_map& map) {
  cluster::cluster_map origins;
  origins.set_origin_rtt_ms(map.origin_rtt_ms());
  for (const cluster::node_entry& node : map.nodes()) {
    if (node.role() == cluster::origin) {
      *origins.add_nodes() = node;
    }
  }
  const std::string bytes = origins.SerializeAsString();
  try {
    if (const auto saved = saved_origins(origins_folder); !saved || saved->SerializeAsString() != bytes) {
      util::write_file(origins_folder / saved_origins_file, with_checksum(bytes));
    }
  } catch (const std::runtime_error& error) {
    log::warn("the list of origins could not be saved", {{"cause", error.what()}});
  }
}

std::optional<cluster::cluster_map> saved_origins(const std::filesystem::path& origins_folder) {
  try {
    const std::string stored = util::read_file(origins_folder / saved_origins_file);
    const std::optional<std::string> bytes = without_checksum(stored);
    cluster::cluster_map origins;
    const bool is_sound = bytes && bytes != stored && origins.ParseFromString(*bytes);
    return is_sound ? std::optional(origins) : std::nullopt;
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

}  // namespace touchline::origin
