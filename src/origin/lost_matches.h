// Keeps a match's id from being given out twice when etcd has gone back in time. Edges file sessions under
// the id and sign URLs for it, so a new match with that id would be billed for the old one's impressions. No
// match is created until the edges have said which ids they know, and each that etcd lacks gets a tombstone.
#pragma once

#include "cluster/cluster_clock.h"
#include "origin/metadata/metadata_cache.h"

namespace touchline::origin {

class lost_matches {
 public:
  /// `highest_at_edges` is as origin_sessions::highest_match.
  lost_matches(util::scheduler& clock, const cluster::cluster_clock& time, metadata_cache& matches,
               std::function<std::optional<match_id>()> highest_at_edges);

 private:
  void check();

  const cluster::cluster_clock& time_;
  metadata_cache& matches_;
  std::function<std::optional<match_id>()> highest_at_edges_;
  bool writing_ = false;
  util::timer timer_;
};

}  // namespace touchline::origin
