// Copies a running cluster's data, through its nodes' HTTP ports.
//
// - The edges are copied before etcd, so no session in the backup belongs to a match that it lacks.
// - The map must stay the same meanwhile, or a shard could move from an edge not yet copied to one that was.
// - A majority of every shard's replicas must be copied. One of them then has each confirmed write.
// - The least that each match's totals must reach is read before the edges, so that their copies reach it.
// - Every blob that the kept keys name is copied. An origin's failure to supply one never means that it is
// gone.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "backup/backup_folder.h"
#include "ctl/cluster_file.h"

namespace touchline::backup {

enum class archives : std::uint8_t { copy, leave_out };

struct backup_gaps {
  std::vector<std::string> edges;  // could not be copied, and were not needed
  std::size_t blobs = 0;           // needed, and missing
};

/// `folder` must be empty or missing. Throws, naming the cause and the mend, and leaves it empty.
backup_gaps take_backup(const ctl::cluster_file& cluster, const std::filesystem::path& folder,
                        missing_blobs policy, archives old_video = archives::copy);

}  // namespace touchline::backup
