// Prepares stopped nodes to start from a backup.
// They found a new store, whose id comes from the backup and the number of the attempt. The old store may
// have gone on after the backup, and its later matches, segments and sessions must never be taken for the
// restored one's.
#pragma once

#include <filesystem>
#include <vector>

#include "backup/backup_folder.h"
#include "backup/later_erasures.h"
#include "cluster/config/settings.h"

namespace touchline::backup {

/// What the nodes' data folders held is set aside, once every node's new data is on disk. Throws before that
/// if the backup is damaged, incomplete or another cluster's, or a node is running or has run this attempt
/// before. So a restore that fails can be repeated.
///
/// Later revocations are taken from the nodes' data folders and from the operator. The verdict is this
/// host's.
cluster::list_verdict restore_backup(const std::filesystem::path& folder,
                                     const std::vector<cluster::node_settings>& nodes, std::uint32_t attempt,
                                     missing_blobs policy, operators_word word, bucket_claim claim);

/// A node calls this before it uses its data. The attempt that restored it cannot be repeated from then on.
void note_start(const std::filesystem::path& data_dir);

}  // namespace touchline::backup
