// A relay's running check that, if it loses the feed, the rest of the network has lost it too.
//
// Each heartbeat it queries a machine in each of the nearest sites. If more sites answer than can be cut off
// together, this one included, then this site is not among those cut off. The queries go all the time, since
// the verdict is needed at the moment that the feed lapses. No origin, etcd member or disk has a part in it.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "feed/packets.h"
#include "util/scheduler.h"

namespace touchline::feed {

/// Sites lose and regain the feed within this long of each other when the cause is at the origins.
constexpr millis outage_spread_ms = 2 * heartbeat_period_ms;

class outage_survey {
 public:
  outage_survey(const util::scheduler& clock, rpc::transport& peers, const cluster::map_view& view)
      : clock_(clock), peers_(peers), view_(view) {}

  /// Call it once a heartbeat while this machine is a relay. The standby queries other machines.
  void next_round(bool standby, bool has_feed);
  /// `lapsed_ms` is when this node's feed lapsed, or will.
  void on_answer(node_id from, const wire::feed_answer& answer, millis lapsed_ms);

  /// The last time at which this site was in touch with the network, and no better off elsewhere.
  [[nodiscard]] std::optional<millis> in_touch_ms() const;

 private:
  const util::scheduler& clock_;
  rpc::transport& peers_;
  const cluster::map_view& view_;
  absl::btree_map<site_id, millis> answered_;  // when each site's last answered query was sent
  std::size_t answers_needed_ = 1;
  std::optional<millis> feed_elsewhere_ms_;  // when another site last had the feed that this one lacked
};

}  // namespace touchline::feed
