#include "backup/take_backup.h"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <map>
#include <thread>

#include "backup/backup_folder.h"
#include "ctl/operator_client.h"
#include "origin/etcd/store_loader.h"
#include "origin/etcd/store_locator.h"
#include "origin/metadata/match_metadata.h"
#include "util/bytes.h"
#include "util/files.h"

namespace touchline::backup {
namespace {

namespace fs = std::filesystem;
using util::json;

constexpr int max_attempts = 10;
constexpr std::chrono::seconds attempt_gap{2};
constexpr millis request_timeout_ms = 20'000;

struct store_dump {
  std::string cluster_id;
  std::string store;
  origin::stored_keys keys;

  [[nodiscard]] cluster::cluster_map map() const {
    cluster::cluster_map parsed;
    if (const auto found = keys.find(origin::map_key);
        found == keys.end() || !parsed.ParseFromString(found->second)) {
      throw std::runtime_error("the cluster has no map yet; wait until it is healthy");
    }
    return parsed;
  }
};

std::set<std::string> blobs_named_in(const origin::stored_keys& keys) {
  std::map<match_id, origin::match_metadata> matches;
  for (const auto& [key, value] : keys) {
    if (const auto parsed = origin::parse_key(key)) {
      matches[parsed->match].absorb(*parsed, {key, value, 1});
    }
  }
  std::set<std::string> hashes;
  for (const auto& [id, match] : matches) {
    match.list_blobs(hashes);
  }
  return hashes;
}

/// Why the copies are too few. Empty if they will do.
std::string lacking_majority(const cluster::cluster_map& map,
                             const std::map<node_id, std::string>& failures) {
  for (const cluster::shard_entry& shard : map.shards()) {
    std::vector<std::string> missing;
    for (const node_id replica : shard.replicas()) {
      if (failures.contains(replica)) {
        missing.push_back(failures.at(replica));
      }
    }
    if (2 * std::ssize(missing) >= shard.replicas_size()) {
      return fmt::format("too few replicas of a shard could be copied:\n  {}", fmt::join(missing, "\n  "));
    }
  }
  return "";
}

class copier {
 public:
  copier(const ctl::cluster_file& cluster, backup_folder to)
      : origins_(ctl::origins_of(cluster)), client_(ctl::client_options_for(cluster)), to_(std::move(to)) {}

  /// Why it must be tried again. Empty if the backup is complete.
  std::string attempt(std::vector<std::string>& left_out) const {
    for (const fs::path& part : {to_.edges(), to_.blobs()}) {
      fs::remove_all(part);
      fs::create_directory(part);
    }
    const store_dump before = dump({"map"});
    const cluster::cluster_map map = before.map();
    std::map<node_id, std::string> failures;
    left_out.clear();
    for (int id = 0; id < map.nodes_size(); ++id) {
      const cluster::node_entry& node = map.nodes(id);
      if (node.role() != cluster::edge || node.state() == cluster::removed) {
        continue;
      }
      if (const std::string failure = copy_edge(node, before.store); !failure.empty()) {
        left_out.push_back(node.name());
        failures[id] = node.name() + ": " + failure;
      }
    }
    if (std::string lacking = lacking_majority(map, failures); !lacking.empty()) {
      return lacking;
    }
    const store_dump after = dump({"map", "feed"});
    if (after.store != before.store || after.map().epoch() != map.epoch()) {
      return "the cluster map kept changing; wait until machines have stopped coming and going";
    }
    origin::write_keys(to_.keys(), after.keys);
    copy_blobs(blobs_named_in(after.keys));
    to_.write_manifest({after.cluster_id, cluster::random_store_id()});
    return "";
  }

 private:
  [[nodiscard]] http::fetched call(const std::string& url, std::string_view verb,
                                   const std::string& target) const {
    const std::string authorization = fmt::format("Authorization: Bearer {}\r\n", origins_.operator_token);
    return http::fetch(url, {verb, target, authorization, {}, request_timeout_ms}, client_);
  }

  [[nodiscard]] store_dump dump(std::initializer_list<const char*> folders) const {
    store_dump found;
    std::uint64_t revision = 0;
    for (const char* folder : folders) {
      for (std::string after;;) {
        const json page = ctl::request_cluster(
            origins_, "GET", fmt::format("/v1/backup/keys/{}?revision={}&after={}", folder, revision, after));
        found.cluster_id = page.at("cluster");
        found.store = page.at("store");
        revision = page.at("revision");
        if (page.at("keys").empty()) {
          break;
        }
        for (const auto& [key, value] : page.at("keys").items()) {
          found.keys[after = key] = util::from_base64url(value.get<std::string>()).value_or("");
        }
      }
    }
    return found;
  }

  /// Why it failed. Empty if it did not.
  [[nodiscard]] std::string copy_edge(const cluster::node_entry& node, const std::string& store) const {
    const http::fetched made = call(node.public_url(), "POST", "/v1/backup");
    const json copy = util::parse_json(made.body).value_or(nullptr);
    if (made.status != 201 || copy.at("store") != store) {
      return copy.is_object() ? copy.value("detail", "it is in another store") : made.body;
    }
    std::string bytes;
    while (bytes.size() < copy.at("bytes")) {
      const http::fetched piece =
          call(node.public_url(), "GET",
               fmt::format("/v1/backup/{}/{}", copy.at("copy").get<std::string>(), bytes.size()));
      if (piece.status != 200 || piece.body.empty()) {
        return "its copy broke off: " + piece.body;
      }
      bytes += piece.body;
    }
    util::write_file(to_.edge(node.name()), bytes);
    return "";
  }

  /// A live match's oldest segments pass out of retention meanwhile, and are left out.
  void copy_blobs(const std::set<std::string>& hashes) const {
    std::vector<std::string> urls = origins_.urls(ctl::process_role::origin);
    for (const std::string& hash : hashes) {
      http::fetched blob;
      for (std::size_t tried = 0; blob.status != 200 && blob.status != 404; ++tried) {
        if (tried == urls.size()) {
          throw std::runtime_error("no origin could supply a segment: " + blob.body);
        }
        std::ranges::rotate(urls, urls.begin() + (tried == 0 ? 0 : 1));
        blob = call(urls.front(), "GET", "/v1/backup/blobs/" + util::to_hex(hash));
      }
      if (blob.status == 200) {
        util::write_file(to_.blobs() / util::to_hex(hash), blob.body);
      }
    }
  }

  ctl::cluster_file origins_;
  http::http_client_options client_;
  backup_folder to_;
};

}  // namespace

std::vector<std::string> take_backup(const ctl::cluster_file& cluster, const fs::path& folder) {
  if (fs::exists(folder) && !fs::is_empty(folder)) {
    throw std::runtime_error(fmt::format("{} is not empty; name a new folder", folder.string()));
  }
  fs::create_directories(folder);
  fs::permissions(folder, fs::perms::owner_all);
  const copier from(cluster, {folder});
  for (int attempt = 1;; ++attempt) {
    std::vector<std::string> left_out;
    const std::string blocker = from.attempt(left_out);
    if (blocker.empty()) {
      return left_out;
    }
    if (attempt == max_attempts) {
      throw std::runtime_error("no backup was made, because " + blocker);
    }
    std::this_thread::sleep_for(attempt_gap);
  }
}

}  // namespace touchline::backup
