// Keeps in etcd how many impressions each open match is known to have had. An origin notices a lost shard by
// comparing its rows with earlier ones, and this lets it do so even if every origin has restarted meanwhile.
// Each saved figure stays true for good, so it does not matter which origin writes last.
#pragma once

#include "cluster/cluster_clock.h"
#include "origin/etcd/etcd.h"
#include "origin/metadata/metadata_cache.h"
#include "origin/records.pb.h"
#include "sessions/origin_sessions.h"

namespace touchline::origin {

class totals_floor {
 public:
  totals_floor(util::scheduler& clock, const cluster::cluster_clock& time, etcd& store,
               metadata_cache& matches, sessions::origin_sessions& sessions);

 private:
  void load();
  void save();

  const cluster::cluster_clock& time_;
  etcd& store_;
  metadata_cache& matches_;
  sessions::origin_sessions& sessions_;
  stored_floors floors_;
  bool unsaved_ = false;
  rpc::retry_loop load_retry_;
  util::timer timer_;
};

}  // namespace touchline::origin
