// Prepares stopped nodes to start from a backup.
// They found a new store, whose id comes from the backup and the number of the attempt. The old store may
// have gone on after the backup, and its later matches, segments and sessions must never be taken for the
// restored one's.
#pragma once

#include <filesystem>
#include <vector>

#include "cluster/config/settings.h"

namespace touchline::backup {

/// What the nodes' data folders held is set aside. Throws before it changes anything if the backup is damaged
/// or another cluster's, or a node is running or has had this attempt before.
void restore_backup(const std::filesystem::path& folder, const std::vector<cluster::node_settings>& nodes,
                    std::uint32_t attempt);

}  // namespace touchline::backup
