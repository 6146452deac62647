// What the matches' archives have on the origins' disks. A bucket's pages stay in the bucket.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "backup/backup_folder.h"
#include "origin/etcd/store_loader.h"

namespace touchline::backup {

/// As MATCH/PAGE/HASH. The keys name indexes, which name pages, which name blobs, so `fetch` is given
/// those indexes and pages that the folder lacks. What they name is left out if it still lacks them.
std::set<std::string> archived_blobs_named_in(
    const origin::stored_keys& keys, const backup_folder& folder,
    const std::function<void(const std::vector<std::string>&)>& fetch = {});

/// Changes the keys to say that nothing has been archived.
void forget_archives(origin::stored_keys& keys);

}  // namespace touchline::backup
