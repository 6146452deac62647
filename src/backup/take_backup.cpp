#include "backup/take_backup.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <fstream>
#include <future>
#include <map>
#include <thread>

#include "backup/archive_contents.h"
#include "backup/backup_folder.h"
#include "backup/blob_copier.h"
#include "backup/revocation_copy.h"
#include "backup/store_contents.h"
#include "ctl/operator_client.h"
#include "ctl/progress.h"
#include "http/patient_fetch.h"
#include "origin/etcd/store_locator.h"
#include "origin/metadata/record_keys.h"
#include "util/file_lock.h"
#include "util/files.h"
#include "util/in_parallel.h"

namespace touchline::backup {
namespace {

namespace fs = std::filesystem;
using util::json;

constexpr int max_attempts = 10;
/// Each takes several round trips, and a silent one a whole time-out.
constexpr std::size_t max_edges_at_once = 32;
constexpr std::chrono::seconds attempt_gap{2};
/// Half of what an origin asks of one etcd member at once, so that its own reads need not wait.
constexpr std::size_t max_ranges_at_once = 4;
constexpr millis max_silence_ms = 20'000;

struct store_dump {
  std::string cluster_id;
  std::string store;
  origin::stored_keys keys;
  /// That of the first page, once there is one. If unset, each page is as of its own time.
  std::optional<origin::revision> as_of = 0;
};

std::string cause_of(const http::fetched& failure) {
  const json problem = util::parse_json(failure.body).value_or(nullptr);
  return problem.is_object() ? problem.value("detail", "") : failure.body;
}

/// What the edges' copies must agree with. Revocations come and go at any rate, and fit any copy.
std::string layout_of(cluster::cluster_map map) {
  map.clear_epoch();
  map.clear_revocations();
  map.clear_revocation_pages();
  map.clear_taken_pages();
  map.clear_revoked_sessions();
  map.clear_awaited_revocations();
  map.clear_doubted_before_epoch();
  map.clear_unnamed_before_epoch();
  return map.SerializeAsString();
}

class copier {
 public:
  copier(const ctl::cluster_file& cluster, backup_folder to, missing_blobs policy, archives old_video)
      : cluster_(cluster),
        origins_(ctl::origins_of(cluster).nodes),
        authorization_(fmt::format("Authorization: Bearer {}\r\n", cluster.operator_token)),
        client_(ctl::client_options_for(cluster)),
        to_(std::move(to)),
        policy_(policy),
        old_video_(old_video) {}

  /// Why it must be tried again. Empty if the backup has been made.
  std::string attempt(backup_gaps& gaps) {
    for (const fs::path& part : {to_.edges(), to_.blobs()}) {
      fs::remove_all(part);
      fs::create_directory(part);
    }
    store_dump kept = dump({"map", "totals"});
    const cluster::cluster_map map = map_in(kept.keys);
    store_dump heads{.store = kept.store};
    read("feed", {origin::all_heads(0).first, origin::all_heads(0).end}, heads);
    const std::set<match_id> final_before = final_matches_in(heads.keys);
    std::map<std::string, std::string> failures = copy_edges(map, kept.store);
    gaps = {};
    for (const auto& [name, failure] : failures) {
      gaps.edges.push_back(name);
    }
    std::string lacking;
    for (const std::string& name :
         replicas_lacking(map, [&](auto& edge) { return fs::exists(to_.edge(edge)); })) {
      lacking += fmt::format("\n  {}: {}", name, failures[name]);
    }
    if (!lacking.empty()) {
      return "too few replicas of a shard could be copied:" + lacking;
    }
    // The later map is kept, since the copies may name any epoch up to its own.
    kept.keys[origin::map_key] = dump({"map"}, kept.store).keys[origin::map_key];
    if (layout_of(map_in(kept.keys)) != layout_of(map)) {
      return "the cluster map kept changing; wait until machines have stopped coming and going";
    }
    fetch_pages(cluster_, map_in(kept.keys), revocation_pages_);
    for (const auto& [id, bytes] : revocation_pages_) {
      kept.keys[origin::page_key(id)] = *bytes;
    }
    kept.keys.merge(copy_feed(heads, gaps));
    // Such a match names a bill that was written after the edges were copied.
    if (!std::ranges::includes(final_before, final_matches_in(kept.keys))) {
      return "the totals of one match after another became final meanwhile; try again";
    }
    origin::write_keys(to_.keys(), kept.keys);
    to_.write_manifest({kept.cluster_id, cluster::random_store_id()});
    return "";
  }

 private:
  [[nodiscard]] http::fetched call(const std::string& url, std::string_view verb,
                                   const std::string& target) const {
    return http::fetch_while_arriving(url, {verb, target, authorization_, {}, max_silence_ms}, client_);
  }

  /// The first 200, or else what each origin said. The origin that gives it is asked first next time.
  http::fetched ask_origins(const std::string& target) {
    http::fetched failures;
    for (std::size_t first = preferred_, turn = 0; turn < origins_.size(); ++turn) {
      const std::size_t index = (first + turn) % origins_.size();
      http::fetched answer = call(origins_[index].url, "GET", target);
      if (answer.status == 200) {
        preferred_ = index;
        return answer;
      }
      failures.body += fmt::format("\n  {}: {}", origins_[index].name, cause_of(answer));
    }
    return failures;
  }

  /// Adds the folder's keys in that gap, whose empty ends are open. Throws if a page is of another store than
  /// `found` is.
  void read(const char* folder, key_gap gap, store_dump& found) {
    const std::string before = gap.before.empty() ? "" : "&before=" + gap.before;
    for (bool last = false; !last;) {
      progress_.report("Reading the matches' records");
      const http::fetched answer = ask_origins(fmt::format(
          "/v1/backup/keys/{}?revision={}&after={}{}", folder, found.as_of.value_or(0), gap.after, before));
      if (answer.status != 200) {
        throw std::runtime_error("no backup was made, because no origin could read the store:" + answer.body);
      }
      const nlohmann::json page = nlohmann::json::parse(answer.body);
      if (!found.store.empty() && page.at("store") != found.store) {
        throw std::runtime_error(
            "no backup was made, because the cluster changed to another store meanwhile");
      }
      found.cluster_id = page.at("cluster");
      found.store = page.at("store");
      if (found.as_of) {
        found.as_of = page.at("revision").get<origin::revision>();
      }
      origin::stored_keys keys = origin::decode_keys(page.at("keys").get<origin::stored_keys>());
      // An origin that has yet to be upgraded reads on to the folder's end.
      keys.erase(before.empty() ? keys.end() : keys.lower_bound(gap.before), keys.end());
      last = keys.empty() || page.value("last", false);
      gap.after = last ? "" : keys.rbegin()->first;
      found.keys.merge(keys);
    }
  }

  /// As of one revision.
  store_dump dump(std::initializer_list<const char*> folders, const std::string& store = {}) {
    store_dump found{.store = store};
    for (const char* folder : folders) {
      read(folder, {}, found);
    }
    return found;
  }

  /// The batches of events that the dump's heads name, and that it lacks.
  origin::stored_keys read_batches(const store_dump& held, std::optional<origin::revision> as_of) {
    const std::vector<key_gap> gaps = batches_missing_from(held.keys);
    std::vector<store_dump> parts(gaps.size(), {.store = held.store, .as_of = as_of});
    util::in_parallel(gaps.size(), max_ranges_at_once,
                      [&](std::size_t index) { read("feed", gaps[index], parts[index]); });
    origin::stored_keys batches;
    for (store_dump& part : parts) {
      batches.merge(part.keys);
    }
    return batches;
  }

  /// The matches' keys as of one revision. A batch of events never changes, so those in `earlier` are not
  /// read again.
  origin::stored_keys dump_feed(const std::string& store, origin::stored_keys earlier) {
    const origin::key_range batches = origin::all_batches();
    earlier.erase(earlier.lower_bound(batches.end), earlier.end());
    earlier.erase(earlier.begin(), earlier.lower_bound(batches.first));
    store_dump found{.store = store, .keys = std::move(earlier)};
    read("feed", {.before = batches.first}, found);
    read("feed", {.after = batches.end}, found);
    erase_dropped_batches(found.keys);
    found.keys.merge(read_batches(found, found.as_of));
    return std::move(found.keys);
  }

  /// Why each edge that could not be copied failed, by name.
  [[nodiscard]] std::map<std::string, std::string> copy_edges(const cluster::cluster_map& map,
                                                              const std::string& store) const {
    std::map<std::string, std::string> failures;
    for (const std::vector<node_id>& group : copy_groups(map, max_edges_at_once)) {
      std::map<std::string, std::future<std::string>> copies;
      for (const node_id edge : group) {
        const cluster::node_entry& node = map.nodes(static_cast<int>(edge));
        copies[node.name()] =
            std::async(std::launch::async, [this, &node, &store] { return copy_edge(node, store); });
      }
      for (auto& [name, copy] : copies) {
        progress_.report("Copying the sessions and impressions at " + name);
        if (std::string failure = copy.get(); !failure.empty()) {
          failures[name] = std::move(failure);
        }
      }
    }
    return failures;
  }

  /// Why it failed. Empty if it did not.
  [[nodiscard]] std::string copy_edge(const cluster::node_entry& node, const std::string& store) const {
    const http::fetched made = call(node.public_url(), "POST", "/v1/backup");
    const json copy = util::parse_json(made.body).value_or(nullptr);
    if (made.status != 201) {
      return fmt::format("it made no copy ({})", cause_of(made));
    }
    if (copy.at("store") != store) {
      return "it is in another store";
    }
    if (const std::string answerer = copy.value("node", node.name()); answerer != node.name()) {
      return fmt::format("{} answers at its public_url", answerer);
    }
    std::string bytes;
    while (bytes.size() < copy.at("bytes")) {
      const http::fetched piece =
          call(node.public_url(), "GET",
               fmt::format("/v1/backup/{}/{}", copy.at("copy").get<std::string>(), bytes.size()));
      if (piece.status != 200 || piece.body.empty()) {
        return "its copy broke off: " + cause_of(piece);
      }
      bytes += piece.body;
    }
    util::write_file(to_.edge(node.name()), bytes);
    return "";
  }

  /// Gives the matches' keys, having copied every blob that they name. A live match's oldest segments pass
  /// out of retention meanwhile. Only newer keys can show that, and those are then the ones to keep. So each
  /// round copies what was published during the last.
  origin::stored_keys copy_feed(const store_dump& heads, backup_gaps& gaps) {
    // There can be more batches than could be read while etcd keeps one revision, so they go first.
    origin::stored_keys keys = read_batches(heads, std::nullopt);
    blob_copier blobs(
        to_, policy_, [this](const std::string& name) { return ask_origins("/v1/backup/blobs/" + name); },
        progress_);
    std::optional<std::size_t> lacking;
    while (!lacking) {
      keys = dump_feed(heads.store, std::move(keys));
      if (old_video_ == archives::leave_out) {
        forget_archives(keys);
      }
      lacking = blobs.copy_round(keys);
    }
    gaps.blobs = *lacking;
    return keys;
  }

  ctl::cluster_file cluster_;
  cluster::page_map revocation_pages_;
  std::vector<ctl::node_record> origins_;
  std::atomic<std::size_t> preferred_ = 0;
  mutable ctl::progress progress_;
  std::string authorization_;
  http::http_client_options client_;
  backup_folder to_;
  missing_blobs policy_;
  archives old_video_;
};

backup_gaps copy_cluster(copier& from) {
  for (int attempt = 1;; ++attempt) {
    backup_gaps gaps;
    const std::string blocker = from.attempt(gaps);
    if (blocker.empty()) {
      return gaps;
    }
    if (attempt == max_attempts) {
      throw std::runtime_error("no backup was made, because " + blocker);
    }
    std::this_thread::sleep_for(attempt_gap);
  }
}

/// Removes only what a backup writes. The mark goes last, so that the folder stays a backup's own if this is
/// interrupted.
void clear(const backup_folder& folder) {
  for (const fs::path& part : {folder.edges(), folder.blobs(), folder.keys()}) {
    fs::remove_all(part);
  }
  for (const fs::path& file : {folder.keys(), folder.unfinished()}) {
    fs::remove(file.string() + ".draft");
  }
  fs::remove(folder.unfinished());
}

}  // namespace

backup_gaps take_backup(const ctl::cluster_file& cluster, const fs::path& folder, missing_blobs policy,
                        archives old_video) {
  const backup_folder to{folder};
  fs::create_directories(folder);
  const util::file_lock lock(folder, {}, fmt::format("{} is in use by another command", folder.string()));
  if (fs::exists(to.unfinished())) {
    clear(to);
  }
  if (!fs::is_empty(folder)) {
    throw std::runtime_error(fmt::format("{} is not empty; name a new folder", folder.string()));
  }
  fs::permissions(folder, fs::perms::owner_all);
  try {
    std::ofstream(to.unfinished()).close();
    copier from(cluster, to, policy, old_video);
    return copy_cluster(from);
  } catch (const std::exception&) {
    clear(to);
    throw;
  }
}

}  // namespace touchline::backup
