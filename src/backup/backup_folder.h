// What a backup's folder holds. The manifest is written last, so a folder that has one is finished.
//
//   manifest.json   the cluster's id, a seed for the ids of restored stores, and each file's SHA-256
//   keys.json       the store's keys in etcd: matches, seals, events, totals and the cluster map
//   blobs/HASH      the segments, logos and large batches of events that those refer to
//   blobs/MATCH/    the match's archive, as it is on an origin's disk
//   edges/NAME.db   each edge's session replicas
#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "cluster/data_owner.h"
#include "util/scheduler.h"

namespace touchline::backup {

enum class missing_blobs : std::uint8_t { refuse, accept };
/// Whether the operator says that the cluster which made the backup is gone.
enum class bucket_claim : std::uint8_t { none, sole };

struct backup_folder {
  std::filesystem::path path;

  [[nodiscard]] std::filesystem::path keys() const { return path / "keys.json"; }
  /// Marks a folder as a backup's own until the manifest takes its place.
  [[nodiscard]] std::filesystem::path unfinished() const { return path / "touchline-backup.unfinished"; }
  [[nodiscard]] std::filesystem::path blobs() const { return path / "blobs"; }
  [[nodiscard]] std::filesystem::path edges() const { return path / "edges"; }
  [[nodiscard]] std::filesystem::path edge(const std::string& name) const { return edges() / (name + ".db"); }

  /// Whether it has an intact copy. The hash is in hex.
  [[nodiscard]] bool has_blob(const std::string& hash) const;

  /// Lists every file that is there now. Throws.
  void write_manifest(const cluster::data_owner& restored) const;
  /// Gives that owner, having checked every file. Throws, naming the cause. With `accept`, it leaves blobs
  /// and edges to has_blob() and intact_edges().
  [[nodiscard]] cluster::data_owner verify(missing_blobs policy = missing_blobs::refuse) const;
  /// Their names.
  [[nodiscard]] std::set<std::string> listed_edges() const;
  [[nodiscard]] std::set<std::string> intact_edges() const;
};

}  // namespace touchline::backup
