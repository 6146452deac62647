// Keeps revocations through a restore, a new store, or an etcd that has gone back in time.
//
// Every node saves its pages, and the entries that it has seen and that are in none. It also reads those that
// it has set aside with other stores. The origins put back into the map whatever any node has that is newer.
// So one disk that survives is enough. A restored map lists the nodes that have yet to do so, and lets nobody
// in until each has, or has stayed away for too long.
//
// An empty list looks like a lost one, so that map also lets nobody in until some node brings a *verdict*:
// that its list goes on from the backup, or that the operator does without. A verdict is no entry. It stays
// in the restored store's folder, so it says nothing about any other restore.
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

struct revocation_backup {
  revocation_list entries;
  page_map pages;
  std::uint64_t lost_before_epoch = 0;  // as in map.proto; a merge leaves it alone
  std::string cluster_id;               // likewise

  void merge(revocation_backup other);
};

/// Nothing if the file is missing or damaged.
std::optional<revocation_backup> read_revocations(const std::filesystem::path& file);
/// Throws.
void write_revocations(const std::filesystem::path& file, const revocation_backup& all);
/// That of one store, from the folder that has its data. Nothing if its file is missing or damaged.
std::optional<revocation_backup> revocations_at(const std::filesystem::path& place);
/// Those of every store that the data folder has held. Nothing if it has no list.
std::optional<revocation_backup> revocations_in(const std::filesystem::path& data_dir,
                                                const std::string& cluster_id);

/// For the store that the data folder now holds. A lesser verdict changes nothing. Throws.
void write_verdict(const std::filesystem::path& data_dir, list_verdict verdict);
list_verdict verdict_in(const std::filesystem::path& data_dir);

struct revocation_storage {
  revocation_backup loaded;
  std::function<void(const revocation_backup&)> save = [](const revocation_backup&) {};
  list_verdict verdict = list_missing;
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
  /// The pages that the map does not name.
  [[nodiscard]] const std::vector<page_id>& unlisted_pages() const { return unlisted_pages_; }
  /// The best of this node's own, and those of the nodes whose lists it has taken in.
  [[nodiscard]] list_verdict verdict() const { return verdict_; }
  /// Takes entries that begin at this node. They are unlisted until the origins have put them in the map.
  void add(const revocation_list& entries);
  /// Takes what is unlisted at another node, which must have a map.
  void hear(node_id from, const revocation_list& entries,
            const google::protobuf::RepeatedField<page_id>& pages = {}, list_verdict verdict = list_missing);
  /// True if it changed the map, which has its next epoch already.
  bool restore_into(cluster_map& next, millis now_ms);

 private:
  void follow_map();
  void save();
  /// True if it took a node off the map's list of those that are awaited.
  bool stop_awaiting(cluster_map& next, millis now_ms);
  /// True if it ended the map's doubt.
  bool apply_verdict(cluster_map& next) const;

  map_view& view_;
  revocation_list known_;  // less those that the pages have
  revocation_list unlisted_;
  std::vector<page_id> unlisted_pages_;
  std::function<void(const revocation_backup&)> save_;
  list_verdict verdict_;
  std::optional<std::size_t> saved_pages_;        // nothing before the first save
  std::set<node_id> listed_nodes_{view_.self()};  // all that they have is in `known_` and the pages
  int page_count_ = 0;
  int awaited_count_ = 0;
  millis progress_ms_ = 0;
};

}  // namespace touchline::cluster
