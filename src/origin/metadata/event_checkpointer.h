// When events run far ahead of their video, the segment that at last shows them would wait while they are all
// applied. So they are applied ahead, in the background, leaving checkpoints from which any prefix is near.
// A feed that keeps pace with its video never needs one.
#pragma once

#include <map>
#include <string>

#include "model/types.h"
#include "origin/metadata/apply_events.h"
#include "origin/metadata/metadata_cache.h"
#include "origin/offload.h"

namespace touchline::origin {

class event_checkpointer {
 public:
  event_checkpointer(metadata_cache& feed, offload worker);

  /// The last waypoint at or before `feed_seq`. The newest seal is always one.
  [[nodiscard]] event_checkpoint nearest(const match_metadata& match, std::uint64_t feed_seq) const;

 private:
  void look_ahead(match_id id);

  const metadata_cache& feed_;
  offload worker_;
  std::map<std::pair<match_id, std::uint64_t>, std::string> snapshots_;
  bool busy_ = false;
};

}  // namespace touchline::origin
