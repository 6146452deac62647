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

/// Those beside map_view::origins() of that origin, in the same order. Nothing if the map does not name them.
std::optional<member_list> voting_members(const cluster::cluster_map& map, std::string_view own_origin);
member_list removed_members(const cluster::cluster_map& map);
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
