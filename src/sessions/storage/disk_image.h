// Reads what a replica needs of its disk in order to start: the partitions that the log touches, and only the
// summaries of the rest. So the time that a restart takes does not grow with the matches already played.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "sessions/storage/disk_keys.h"
#include "sessions/storage/partition.h"
#include "store/disk.h"

namespace touchline::sessions {

struct disk_image {
  std::map<shard_id, cluster::shard_entry> entries;
  std::set<shard_id> emptied;
  std::string stamp;       // as ledger_stamp stores it
  std::string stamp_gaps;  // likewise
  bool damaged = false;    // `emptied` does not say so yet
  std::map<partition_id, wire::summary> closed_partitions;
  std::map<partition_id, std::vector<std::string>> open_partitions;  // packed records, to be merged
  std::uint64_t next_log_serial = 0;
  std::size_t log_bytes = 0;
};

/// Stops at the first read that fails, and passes on its outcome.
void read_image(store::disk& disk, std::function<void(const store::outcome&, disk_image)> done);

}  // namespace touchline::sessions
