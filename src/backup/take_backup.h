// Copies a running cluster's data, through its nodes' HTTP ports.
//
// - The edges are copied before etcd, so no session in the backup belongs to a match that it lacks.
// - The map must stay the same meanwhile, or a shard could move from an edge not yet copied to one that was.
// - A majority of every shard's replicas must be copied. One of them then has each confirmed write.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "ctl/cluster_file.h"

namespace touchline::backup {

/// `folder` must be empty or missing. Returns the edges that could not be copied and were not needed.
/// Throws, naming the cause and the mend.
std::vector<std::string> take_backup(const ctl::cluster_file& cluster, const std::filesystem::path& folder);

}  // namespace touchline::backup
