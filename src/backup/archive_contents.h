// What the matches' archives have on the origins' disks. A bucket's pages stay in the bucket.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "backup/backup_folder.h"
#include "cluster/map.pb.h"
#include "origin/etcd/store_loader.h"

namespace touchline::backup {

struct archived_blobs {
  std::set<std::string> names;        // as MATCH/PAGE/HASH
  std::size_t unlisted_segments = 0;  // the folder lacks the index or the page that names them
};

/// The keys name indexes, which name pages, which name blobs, so `fetch` is given those indexes and pages
/// that the folder lacks.
archived_blobs archived_blobs_named_in(
    const origin::stored_keys& keys, const backup_folder& folder,
    const std::function<void(const std::vector<std::string>&)>& fetch = {});

/// Changes the keys to say that nothing has been archived.
void forget_archives(origin::stored_keys& keys);
/// For a restore from `before` to `after`. Unless it is onto the first cluster's own disk, and an origin
/// keeps its address, that cluster may be running still. The keys are then changed to say that the second
/// must delete none of their video from the bucket.
void settle_bucket(origin::stored_keys& keys, const cluster::cluster_map& before,
                   const cluster::cluster_map& after, bucket_claim claim);
bool shares_bucket(const origin::stored_keys& keys);

}  // namespace touchline::backup
