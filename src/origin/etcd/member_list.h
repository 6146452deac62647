// Who the members of the cluster's own etcd are. A host's settings file may be out of date, so the cluster
// map has the last word: a member joins etcd only once the map lists it, and leaves it once the map has
// removed it.
//
// A member that starts must know the others even when etcd has no quorum. So the origin beside it keeps a
// copy of the map's origins in its own data folder.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "cluster/config/settings.h"

namespace touchline::origin {

constexpr std::string_view removed_problem = "This origin machine has been removed for good. Stop it.";

using member_list = std::vector<cluster::etcd_member_address>;

struct wanted_members {
  member_list voters;  // beside map_view::voters(), in the same order
  /// Beside the standby (cluster/regions.h). It follows etcd's log, and answers no client.
  std::optional<cluster::etcd_member_address> learner;
  member_list removed;

  [[nodiscard]] member_list all() const;
  [[nodiscard]] bool is_learner(std::string_view member) const { return learner && learner->name == member; }
};

/// As that origin sees them. Nothing if the map does not name them.
std::optional<wanted_members> members_in(const cluster::cluster_map& map, std::string_view own_origin);
/// Null if the map names no such member.
const cluster::node_entry* origin_beside(const cluster::cluster_map& map, std::string_view member);
/// Regions are counted from 0 as their first origins come in the map, so later changes renumber none.
std::size_t region_number(const cluster::cluster_map& map, std::string_view member);

/// In an origin's data folder.
constexpr const char* saved_origins_file = "origins.map";

/// It logs a failure, since a full disk must not stop an origin.
void save_origins(const std::filesystem::path& origins_folder, const cluster::cluster_map& map);
/// Nothing if there is no sound copy.
std::optional<cluster::cluster_map> saved_origins(const std::filesystem::path& origins_folder);

}  // namespace touchline::origin
