// What the matches' archives have on the origins' disks. A bucket's pages stay in the bucket.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "backup/backup_folder.h"
#include "model/types.h"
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

struct bucket_shares {
  std::set<match_id> claimed;  // those whose folders this host may take over (origin/archive/bucket_claims.h)
  bool has_others = false;
};
/// For a restore. It changes the keys to say that the first cluster may be running still, so that none of
/// their video is deleted from the bucket. That cluster is gone if the operator says so, or if this one
/// `replaces_it`.
bucket_shares share_bucket(origin::stored_keys& keys, bucket_claim claim, bool replaces_it);

}  // namespace touchline::backup
