#include "backup/revocation_copy.h"

#include <fmt/format.h>

#include <algorithm>

#include "backup/store_contents.h"
#include "cluster/saved_revocations.h"
#include "ctl/operator_client.h"
#include "util/bytes.h"
#include "util/file_lock.h"

namespace touchline::backup {

void fetch_pages(const ctl::cluster_file& cluster, const cluster::cluster_map& map,
                 cluster::page_map& pages) {
  const ctl::cluster_file origins = ctl::origins_of(cluster);
  for (const cluster::page_id id : map.revocation_pages()) {
    if (pages.contains(id)) {
      continue;
    }
    const util::json answer =
        ctl::request_cluster(origins, "GET", "/v1/backup/revocations/" + cluster::page_name(id));
    std::string bytes = util::from_base64url(answer.at("page").get<std::string>()).value_or("");
    if (cluster::id_of_page(bytes) != id) {
      throw std::runtime_error("a page of revocations arrived damaged; try again");
    }
    pages.emplace(id, share(std::move(bytes)));
  }
}

namespace {

void copy_revocations(const ctl::cluster_file& cluster, const std::filesystem::path& file) {
  const util::json answer = ctl::request_cluster(cluster, "GET", "/v1/backup/keys/map");
  const cluster::cluster_map map = map_in(origin::decode_keys(answer.at("keys").get<origin::stored_keys>()));
  const util::file_lock lock(file.string() + ".lock", std::chrono::minutes(1),
                             "another command is writing it");
  cluster::revocation_backup all = cluster::read_revocations(file).value_or(
      cluster::revocation_backup{.lost_before_epoch = cluster::listless_before_epoch(map)});
  if (!all.cluster_id.empty() && all.cluster_id != answer.at("cluster").get<std::string>()) {
    throw std::runtime_error("it is the list of another cluster, so move it out of this folder");
  }
  all.cluster_id = answer.at("cluster");
  // It now gets all that this store has, whatever the store in which it was begun had lost.
  all.lost_before_epoch = std::min(all.lost_before_epoch, cluster::listless_before_epoch(map));
  const std::size_t pages_before = all.pages.size();
  fetch_pages(cluster, map, all.pages);
  all.merge({map.revocations()});
  if (all.pages.size() > pages_before) {
    cluster::revocation_pages paged;
    for (const auto& [id, bytes] : all.pages) {
      paged.add(bytes);
    }
    all.entries = cluster::missing_from({}, paged, all.entries);
  }
  cluster::write_revocations(file, all);
}

}  // namespace

void keep_revocations(const std::filesystem::path& cluster) {
  const std::filesystem::path file = ctl::cluster_json_at(cluster).parent_path() / cluster::revocations_file;
  try {
    copy_revocations(ctl::origins_of(ctl::read_cluster_file(cluster)), file);
  } catch (const std::exception& error) {
    fmt::print(stderr, "Only the cluster's disks have this, since {} could not be updated: {}\n",
               file.string(), error.what());
  }
}

}  // namespace touchline::backup
