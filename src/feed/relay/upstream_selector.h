// Whom a relay listens to outside its site: every origin, and one relay of a nearby site.
// The neighbour's heartbeats come all the time, since 700 ms is too short to notice a loss and then connect.
//
// The site takes its segments from the nearest region of origins. A heartbeat's date is never later than the
// truth, so the age at which it arrives is the round trip to its sender, and no distance needs to be stated.
#pragma once

#include <optional>
#include <vector>

#include <map>
#include "cluster/map_view.h"
#include "feed/relay/last_seen_table.h"

namespace touchline::feed {

class upstream_selector {
 public:
  upstream_selector(const util::scheduler& clock, const cluster::map_view& view)
      : view_(view), vouching_(clock) {}

  /// This node outside the site has sent a heartbeat that was fresh, and of this age.
  void vouched(node_id by, millis age_ms);
  /// Call it once a heartbeat while this machine is a relay. The standby prefers a different neighbour.
  void next_round(bool standby);
  /// Forgets how long this machine has been a relay.
  void reset() { rounds_ = 0; }

  /// No origin has vouched for anything lately.
  [[nodiscard]] bool origins_lost() const { return origins_lost_; }
  [[nodiscard]] std::optional<node_id> neighbour() const { return neighbour_; }
  /// The origins and the neighbour, best first. The site takes its segments from the first.
  [[nodiscard]] const std::vector<node_id>& upstreams() const { return upstreams_; }

 private:
  void order_origins();
  void choose_neighbour(bool standby);

  const cluster::map_view& view_;
  last_seen_table vouching_;
  std::map<node_id, millis> round_trips_ms_;
  std::optional<node_id> nearest_;  // an origin
  std::vector<node_id> upstreams_;
  std::optional<node_id> neighbour_;
  std::uint64_t rounds_ = 0;
  std::size_t neighbours_tried_ = 0;
  int neighbour_silence_ = 0;
  bool origins_lost_ = false;
};

}  // namespace touchline::feed
