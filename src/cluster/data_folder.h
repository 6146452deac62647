// Keeps a node's data folder to one owner. An empty file, `owner.CLUSTER.STORE`, names it.
// Another owner's files move to `set-aside/CLUSTER.STORE/`, and come back if that owner does. Nothing is
// deleted, and a move that a crash cut short is finished at the next start.
#pragma once

#include <filesystem>
#include <string>

#include "cluster/data_owner.h"

namespace touchline::cluster {

/// Sets aside whatever is not this cluster's, and says which store the rest belongs to. Throws.
data_owner open_data_folder(const std::filesystem::path& folder, const std::string& cluster_id);

/// Gives an opened folder to another store. None of its files may be open. Throws.
void reassign_data_folder(const std::filesystem::path& folder, const data_owner& next);

/// Whether the folder is this owner's, or has some of its data set aside.
bool has_held(const std::filesystem::path& folder, const data_owner& owner);

}  // namespace touchline::cluster
