// Keeps a node's data folder to one owner. An empty file, `owner.CLUSTER.STORE`, names it.
// Another owner's files move to `set-aside/CLUSTER.STORE/`, and come back if that owner does. Nothing is
// deleted, and a move that a crash cut short is finished at the next start.
//
// A folder in it may be a *volume*: a mounted disk, or a link to one. That stays in place, and has a
// `set-aside` of its own, so its files never leave their disk.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "cluster/data_owner.h"
#include "util/types.h"

namespace touchline::cluster {

/// Sets aside whatever is not this cluster's, and says which store the rest belongs to. Throws.
data_owner open_data_folder(const std::filesystem::path& folder, const std::string& cluster_id);

/// An origin or an edge has opened it.
bool is_data_folder(const std::filesystem::path& folder);

/// Gives an opened folder to another store. None of its files may be open. Throws.
void reassign_data_folder(const std::filesystem::path& folder, const data_owner& next);

/// Shard entries name machines by id, and the settings file gives ids by position. So an empty file,
/// `kept-by.NAME.ID`, says which node a folder's data is for. This throws if it names another.
void require_keeper(const std::filesystem::path& folder, const std::string& name, node_id id);
/// Call it once the cluster's map has confirmed the id. A failure is only logged.
void mark_keeper(const std::filesystem::path& folder, const std::string& name, node_id id);

/// Where the node records the newest keys that it has had. Keys outlive stores, so it is never set aside.
std::filesystem::path keys_generation_file(const std::filesystem::path& folder,
                                           const std::string& cluster_id);

/// Where the folder has this owner's data: itself, or a folder that is set aside. Nothing if it has none.
std::optional<std::filesystem::path> place_of(const std::filesystem::path& folder, const data_owner& owner);

/// The folder itself, and each that is set aside in it for a store of this cluster.
std::vector<std::filesystem::path> places_of(const std::filesystem::path& folder,
                                             const std::string& cluster_id);

/// Has `write` fill a new folder, and sets that aside for an owner that has no data here: all of it, or
/// nothing if `write` throws or the process dies.
void add_set_aside(const std::filesystem::path& folder, const data_owner& owner,
                   const std::function<void(const std::filesystem::path&)>& write);

}  // namespace touchline::cluster
