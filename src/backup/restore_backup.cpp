#include "backup/restore_backup.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <list>

#include "backup/archive_contents.h"
#include "backup/later_erasures.h"
#include "backup/store_contents.h"
#include "cluster/data_folder.h"
#include "cluster/map_check.h"
#include "cluster/saved_revocations.h"
#include "cluster/stored_map.h"
#include "ctl/progress.h"
#include "io/port_probe.h"
#include "origin/archive/bucket_claims.h"
#include "origin/archive/disk_shelf.h"
#include "origin/controller/origin_edits.h"
#include "origin/etcd/member_disk.h"
#include "origin/etcd/member_list.h"
#include "origin/etcd/store_locator.h"
#include "sessions/storage/restored_ledger.h"
#include "store/sqlite_file.h"
#include "util/bytes.h"
#include "util/file_lock.h"
#include "util/files.h"
#include "util/log.h"

namespace touchline::backup {
namespace {

namespace fs = std::filesystem;

constexpr const char* unstarted_mark = "restored";
constexpr const char* scratch_ledger = "ledger.db.probe";
constexpr std::chrono::seconds probe_timeout{1};

/// What the nodes are given.
struct store_contents {
  origin::stored_keys keys;
  std::set<std::string> blobs;
  std::set<std::string> edges;  // whose ledgers are intact
  // These depend on what this host knows, and so may differ from the other hosts'.
  std::function<bool(member_id, match_id)> erased_since;
  sessions::backup_earnings earnings;
  bucket_shares bucket;
  std::vector<std::string> moved_back;

  /// Of what must be the same on every host.
  [[nodiscard]] std::string digest() const {
    return util::to_hex(util::sha256(
        fmt::format("{} {} {}", fmt::join(blobs, ","), fmt::join(edges, ","), keys.at(origin::map_key))));
  }
};

void require_stopped(const cluster::node_settings& node) {
  try {
    io::listen_on(node.listen);
  } catch (const std::system_error& error) {
    // The service may use a port under 1024, which its user alone may not.
    if (error.code() == std::errc::permission_denied &&
        io::refuses_connections(io::split_endpoint(node.listen), probe_timeout)) {
      return;
    }
    throw std::runtime_error(
        fmt::format("{}. Run this on the host of {}, with it stopped", error.what(), node.name));
  }
}

/// A host's settings need not have the machines that were added after it.
void require_same_nodes(const cluster::cluster_map& map, const cluster::cluster_map& roster) {
  for (int id = 0; id < std::min(map.nodes_size(), roster.nodes_size()); ++id) {
    if (roster.nodes(id).name() != map.nodes(id).name()) {
      throw std::runtime_error(fmt::format(
          "the settings lack the backup's node {}, or have it in another place. Hosts and ports may change, "
          "but keep the nodes' names and order",
          map.nodes(id).name()));
    }
  }
}

/// An earlier release's `backup` copies none. Nodes that still have them bring them back.
void drop_missing_pages(cluster::cluster_map& map, const origin::stored_keys& keys, missing_blobs policy) {
  auto& named = *map.mutable_revocation_pages();
  const auto kept = std::remove_if(named.begin(), named.end(),
                                   [&](cluster::page_id id) { return !keys.contains(origin::page_key(id)); });
  if (kept != named.end() && policy == missing_blobs::refuse) {
    throw std::runtime_error(
        "the backup lacks some of the revocations, as when an earlier release made it. Use another, or add "
        "--partial to restore the rest");
  }
  named.erase(kept, named.end());
}

/// The settings' members found the new etcd, so the settings also say which origins there are.
void take_origins(cluster::cluster_map& map, const cluster::cluster_map& roster) {
  if (const auto refusal = origin::adds_origins(map, roster) ? origin::extend(map, roster) : std::nullopt) {
    throw std::runtime_error(refusal->detail);
  }
  for (int id = 0; id < map.nodes_size() && id < roster.nodes_size(); ++id) {
    if (cluster::node_entry& node = *map.mutable_nodes(id);
        node.role() == cluster::origin && node.state() != cluster::removed) {
      node.set_state(roster.nodes(id).state());
      node.clear_unstarted();
    }
  }
}

/// The settings list these at addresses that they had left before the backup.
std::vector<std::string> nodes_moved_back(const cluster::cluster_map& map,
                                          const cluster::cluster_map& roster) {
  std::vector<std::string> names;
  for (int id = 0; id < std::min(map.nodes_size(), roster.nodes_size()); ++id) {
    if (map.nodes(id).state() != cluster::removed && cluster::has_left(map.nodes(id), roster.nodes(id))) {
      names.push_back(map.nodes(id).name());
    }
  }
  return names;
}

store_contents read_store(const backup_folder& from, const cluster::cluster_map& roster, missing_blobs policy,
                          bucket_claim claim, bool origin_ran_here) {
  store_contents store{.keys = origin::read_keys(from.keys()), .edges = from.intact_edges()};
  cluster::cluster_map map = map_in(store.keys);
  require_same_nodes(map, roster);
  const bool in_place = origin_ran_here && is_in_place(map, roster);
  if (in_place) {
    cluster::readdress(map, roster);  // as at any start, since the origins' settings may lack an edge's move
  } else {
    store.moved_back = nodes_moved_back(map, roster);
    cluster::set_addresses(map, roster);
  }
  drop_missing_pages(map, store.keys, policy);
  take_origins(map, roster);
  store.bucket = share_bucket(store.keys, claim, in_place);
  cluster::await_revocations(map);
  map.clear_requirements();  // as in any new store
  cluster::set_own_protocol(map);
  store.keys[origin::map_key] = map.SerializeAsString();

  if (const auto lacking = replicas_lacking(map, [&](auto& edge) { return store.edges.contains(edge); });
      !lacking.empty()) {
    throw std::runtime_error(
        fmt::format("the backup lacks most replicas of a shard ({}); use another", fmt::join(lacking, ", ")));
  }
  store.blobs = blobs_named_in(store.keys);
  archived_blobs archived = archived_blobs_named_in(store.keys, from);
  store.blobs.merge(archived.names);
  const std::size_t named = store.blobs.size() + archived.unlisted_segments;
  const std::size_t missing = archived.unlisted_segments +
                              std::erase_if(store.blobs, [&](auto& hash) { return !from.has_blob(hash); });
  if (missing > 0 && policy == missing_blobs::refuse) {
    throw std::runtime_error(
        fmt::format("the backup lacks {} of the {} segments, logos and batches of events that it names. Use "
                    "another, or add --partial to restore the rest",
                    missing, named));
  }
  return store;
}

void copy_durably(const fs::path& from, const fs::path& to) {
  fs::create_directories(to.parent_path());
  util::write_file(to, util::read_file(from));
}

/// Release 0.4.0 copied ledgers unchecked. What is corrupt is left out, and the edge then recovers its shards
/// from the other replicas, or reports the loss, as after any damage to its disk.
void copy_ledger(const fs::path& from, const fs::path& to) {
  copy_durably(from, to);
  try {
    store::sqlite_file(to).verify();
  } catch (const store::file_error& error) {
    if (!error.corrupt) {
      throw;
    }
    log::warn("part of this ledger is corrupt, and is left out", {{"file", from.string()}});
    const fs::path damaged = to.string() + ".damaged";
    fs::rename(to, damaged);
    store::sqlite_file fresh(to);
    store::sqlite_file(damaged).salvage_into(fresh);
  }
}

/// Opening a ledger changes it, so a copy is opened. False if it cannot be read.
bool read_ledger(const backup_folder& from, const std::string& edge, const fs::path& scratch,
                 const std::function<void(store::sqlite_file&)>& read) {
  bool readable = true;
  copy_durably(from.edge(edge), scratch);
  try {
    store::sqlite_file ledger(scratch);
    read(ledger);
  } catch (const store::file_error& error) {
    log::warn("a ledger of the backup cannot be read", {{"edge", edge}, {"cause", error.what()}});
    readable = false;
  }
  fs::remove(scratch);
  return readable;
}

/// Only the ledgers name the store that was backed up.
cluster::store_id store_copied_in(const backup_folder& from, const fs::path& scratch) {
  for (const std::string& edge : from.intact_edges()) {
    std::string label;
    read_ledger(from, edge, scratch, [&label](store::sqlite_file& ledger) { label = ledger.owner(); });
    if (cluster::store_id found = 0; absl::SimpleHexAtoi(label.substr(label.find('.') + 1), &found)) {
      return found;
    }
  }
  return cluster::no_store;
}

/// Of no match, unless every ledger can be read: another host may have an intact copy, and restore it.
sessions::backup_earnings earnings_in(const backup_folder& from, const store_contents& store,
                                      const std::vector<const cluster::node_settings*>& nodes) {
  const auto keeper = std::ranges::find(nodes, cluster::process_role::edge, &cluster::node_settings::role);
  if (keeper == nodes.end()) {
    return {};
  }
  const fs::path scratch = (*keeper)->data_dir / scratch_ledger;
  sessions::backup_earnings earnings;
  const int shard_count = map_in(store.keys).shards_size();
  for (const model::match_info& match : rewinding_matches_in(store.keys)) {
    earnings[match.id()].layout = sessions::member_layout::of(match).or_present(shard_count);
  }
  const auto add = [&](const std::string& edge) {
    return store.edges.contains(edge) && read_ledger(from, edge, scratch, [&](store::sqlite_file& ledger) {
             sessions::add_earnings(ledger, earnings);
           });
  };
  if (!earnings.empty() && !std::ranges::all_of(from.listed_edges(), add)) {
    earnings.clear();
  }
  return earnings;
}

/// Where the node still has data of that store.
std::optional<fs::path> data_of(const cluster::node_settings& node, const cluster::data_owner& owner) {
  return owner.store != cluster::no_store ? cluster::place_of(node.data_dir, owner) : std::nullopt;
}

void forget_members(const fs::path& ledger_file, const store_contents& store) {
  store::sqlite_file ledger(ledger_file);
  sessions::forget_members(ledger, store.earnings, next_segments_in(store.keys), store.erased_since);
}

void write_data(const backup_folder& from, const store_contents& store, const cluster::data_owner& owner,
                const cluster::node_settings& node, const fs::path& to, ctl::progress& shown) {
  if (node.role == cluster::process_role::origin) {
    origin::write_keys(to / origin::keys_to_load, store.keys);
    for (std::size_t done = 0; const std::string& hash : store.blobs) {
      shown.report(fmt::format("Restoring {}: file {} of {}", node.name, ++done, store.blobs.size()));
      copy_durably(from.blobs() / hash,
                   to / (fs::path(hash).has_parent_path() ? origin::archive_folder : "blobs-1") / hash);
    }
  } else if (store.edges.contains(node.name)) {
    shown.report("Restoring the sessions and impressions of " + node.name);
    copy_ledger(from.edge(node.name), to / "ledger.db");
    store::sqlite_file(to / "ledger.db").set_owner(owner.label());
    forget_members(to / "ledger.db", store);
  }
  util::write_file(to / unstarted_mark, store.digest());
}

/// Throws if this attempt has been used, unless an earlier run has only written the same.
void require_unused(const cluster::node_settings& node, const cluster::data_owner& owner,
                    const store_contents& store, std::uint32_t attempt) {
  const std::optional<fs::path> place = cluster::place_of(node.data_dir, owner);
  const bool has_run = place && !fs::exists(*place / unstarted_mark);
  if (has_run || (place && util::read_file(*place / unstarted_mark) != store.digest())) {
    throw std::runtime_error(
        fmt::format("{} has {} from this backup before; add --attempt {} on every host", node.name,
                    has_run ? "run" : "been restored, with other files or settings,", attempt + 1));
  }
}

/// Only renames files, and makes empty ones.
void switch_over(const cluster::node_settings& node, const cluster::data_owner& owner) {
  if (node.role == cluster::process_role::etcd) {
    const origin::member_disk disk(node.data_dir);
    disk.set_log_aside(std::nullopt);
    disk.mark_restored();
  } else if (cluster::place_of(node.data_dir, owner) != node.data_dir) {
    cluster::reassign_data_folder(node.data_dir, owner);
  }
  fs::remove(node.data_dir / origin::saved_origins_file);
}

void claim_bucket(const cluster::node_settings& node, const bucket_shares& bucket) {
  origin::write_bucket_claims(node.data_dir, bucket.claimed);
  if (bucket.has_others && !node.archive.url.empty()) {
    log::warn(
        "the cluster that made this backup may still be running, so this one will delete none of those "
        "matches' video from the bucket, unless every origin has its old address, and one its old data",
        {{"mend", "if that cluster is gone, run this again with --take-bucket"}});
  }
}

void require_own_list(const operators_word& word, const std::string& cluster_id) {
  if (word.list && !word.list->cluster_id.empty() && word.list->cluster_id != cluster_id) {
    throw std::runtime_error("the list of revocations is of another cluster than the backup; use this one's");
  }
}

void warn_of_moves_back(const std::vector<std::string>& names) {
  if (!names.empty()) {
    log::warn(
        "these settings move nodes back to addresses that they had left",
        {{"nodes", fmt::format("{}", fmt::join(names, ", "))},
         {"mend",
          "if the settings are old, copy the newest here, and restore every host with the next --attempt"}});
  }
}

}  // namespace

cluster::list_verdict restore_backup(const fs::path& folder, const std::vector<cluster::node_settings>& nodes,
                                     std::uint32_t attempt, missing_blobs policy, operators_word word,
                                     bucket_claim claim) {
  const backup_folder from{folder};
  ctl::progress shown;
  cluster::data_owner owner = from.verify(policy);
  require_own_list(word, owner.cluster_id);
  owner.store = util::stable_hash(owner.store, attempt);
  std::vector<const cluster::node_settings*> with_data;
  std::list<util::file_lock> locks;
  const cluster::cluster_map& roster = nodes.front().roster;
  later_erasures later(origin::read_keys(from.keys()), std::move(word));
  cluster::data_owner original{owner.cluster_id};
  bool origin_ran_here = false;
  for (const cluster::node_settings& node : nodes) {
    if (node.owner.cluster_id != owner.cluster_id) {
      throw std::runtime_error(
          "the backup is of another cluster; use the settings and keys that it ran with");
    }
    require_stopped(node);
    if (node.role == cluster::process_role::etcd) {
      continue;
    }
    locks.emplace_back(node.data_dir, std::chrono::milliseconds(0),
                       fmt::format("another restore is writing {}; wait for it", node.data_dir.string()));
    cluster::open_data_folder(node.data_dir, owner.cluster_id);
    if (auto saved = cluster::revocations_in(node.data_dir, owner.cluster_id)) {
      later.add(*std::move(saved));
    }
    if (with_data.empty()) {
      original.store = store_copied_in(from, node.data_dir / scratch_ledger);
    }
    if (const std::optional<fs::path> place = data_of(node, original)) {
      origin_ran_here |= node.role == cluster::process_role::origin;
      if (auto saved = cluster::revocations_at(*place)) {
        later.add_original(roster.nodes(static_cast<int>(node.self)), *std::move(saved));
      }
    }
    with_data.push_back(&node);
  }
  store_contents store = read_store(from, roster, policy, claim, origin_ran_here);
  store.erased_since = later.erased_since();
  for (const cluster::node_settings* node : with_data) {
    require_unused(*node, owner, store, attempt);
  }
  store.earnings = earnings_in(from, store, with_data);
  for (const cluster::node_settings* node : with_data) {
    if (const std::optional<fs::path> written = cluster::place_of(node->data_dir, owner); !written) {
      cluster::add_set_aside(node->data_dir, owner,
                             [&](const fs::path& to) { write_data(from, store, owner, *node, to, shown); });
    } else if (store.edges.contains(node->name)) {
      forget_members(*written / "ledger.db", store);  // this run may know of more erasures
    }
  }
  for (const cluster::node_settings& node : nodes) {
    switch_over(node, owner);
    if (node.role != cluster::process_role::etcd) {
      cluster::write_revocations(node.data_dir / cluster::revocations_file, later.list());
      cluster::write_verdict(node.data_dir, later.verdict());
    }
    if (node.role == cluster::process_role::origin) {
      claim_bucket(node, store.bucket);
      warn_of_moves_back(store.moved_back);
    }
  }
  return with_data.empty() ? later.verdict() : cluster::verdict_in(with_data.front()->data_dir);
}

void note_start(const fs::path& data_dir) {
  fs::remove(data_dir / unstarted_mark);
}

}  // namespace touchline::backup
