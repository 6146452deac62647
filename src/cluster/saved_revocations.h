// Keeps revocations through a restore, a new store, or an etcd that has gone back in time.
//
// Every node saves the newest entry that it has seen for each member, and also reads the lists that it has
// set aside with other stores. The origins put back into the map whatever any node has that is newer. So one
// disk that survives is enough. A restored map lists the nodes that have yet to do so, and lets nobody in
// until each has, or has stayed away for too long.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <set>

#include "cluster/node_context.h"
#include "cluster/revocations.h"

namespace touchline::cluster {

/// In each node's data folder, and in the operator's folder.
constexpr const char* revocations_file = "revocations.list";

/// Nothing if the file is missing or damaged.
std::optional<revocation_list> read_revocations(const std::filesystem::path& file);
/// Throws.
void write_revocations(const std::filesystem::path& file, const revocation_list& list);
/// Those of every store that the data folder has held. Nothing if it has no list.
std::optional<revocation_list> revocations_in(const std::filesystem::path& data_dir,
                                              const std::string& cluster_id);

struct revocation_storage {
  revocation_list loaded;
  std::function<void(const revocation_list&)> save = [](const revocation_list&) {};
};

/// It saves on a thread of its own, and tries again until that works.
revocation_storage open_revocations(const node_context& node);

/// For a map that is being restored.
void await_revocations(cluster_map& map);
/// Nodes that the backup lacks may have lists too. This awaits those from `first` on, if any node still is.
void await_added_nodes(cluster_map& map, int first);

class saved_revocations {
 public:
  saved_revocations(map_view& view, revocation_storage storage);

  /// Some of the entries that are newer than the map's.
  [[nodiscard]] const revocation_list& unlisted() const { return unlisted_; }
  /// Takes the unlisted entries of another node, which must have a map.
  void hear(node_id from, const revocation_list& entries);
  /// True if it changed the map, which has its next epoch already.
  bool restore_into(cluster_map& next, millis now_ms);

 private:
  void follow_map();
  /// True if it took a node off the map's list of those that are awaited.
  bool stop_awaiting(cluster_map& next, millis now_ms);

  const map_view& view_;
  revocation_list known_;
  revocation_list unlisted_;
  std::function<void(const revocation_list&)> save_;
  bool saved_once_ = false;
  std::set<member_id> reported_;                  // by other nodes, since the last map
  std::set<node_id> listed_nodes_{view_.self()};  // all that they have is in `known_`
  int awaited_count_ = 0;
  millis progress_ms_ = 0;
};

}  // namespace touchline::cluster
