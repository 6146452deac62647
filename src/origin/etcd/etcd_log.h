// Reads and extends an etcd member's log, without starting etcd. Debian ships no tool that can.
#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>
#include <vector>

namespace touchline::origin {

/// Of a log's last entry. The greater of two holds every committed entry that the other does.
struct log_position {
  std::uint64_t term = 0;
  std::uint64_t index = 0;

  auto operator<=>(const log_position&) const = default;
};

struct log_summary {
  std::uint64_t etcd_cluster_id = 0;
  log_position last;
};

/// Oldest first. Empty if there is no such folder. Throws if it cannot be read.
std::vector<std::filesystem::path> log_files(const std::filesystem::path& wal_folder);

/// A damaged log ends where the damage begins. Throws if a file cannot be read.
log_summary summarise_log(const std::filesystem::path& wal_folder);

/// Reads only the log's head. 0 if there is none.
std::uint64_t etcd_cluster_id_in(const std::filesystem::path& wal_folder);

/// Commits every entry, and one more that promotes the log's own member if it is a learner. Without that,
/// etcd's `--force-new-cluster` drops the entries that the member had not yet heard were confirmed, and
/// leaves a learner with no voter at all. etcd must not be running. Throws.
void commit_as_voter(const std::filesystem::path& wal_folder);

}  // namespace touchline::origin
