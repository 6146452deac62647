// When events run far ahead of their video, the segment that at last shows them would wait while they are all
// folded. So they are folded ahead, in the background, leaving waypoints from which any prefix is near.
// A feed that keeps pace with its video never needs one.
#pragma once

#include <map>
#include <string>

#include "origin/fold.h"
#include "origin/mirror.h"
#include "origin/offload.h"

namespace touchline::origin {

class scout {
 public:
  scout(mirror& feed, offload worker);

  /// The last waypoint at or before `feed_seq`. The newest seal is always one.
  [[nodiscard]] waypoint nearest(const match_copy& match, std::uint64_t feed_seq) const;

 private:
  void look_ahead();

  const mirror& feed_;
  offload worker_;
  std::map<std::pair<match_id, std::uint64_t>, std::string> snapshots_;
  bool busy_ = false;
};

}  // namespace touchline::origin
