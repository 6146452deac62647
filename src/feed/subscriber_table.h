// The nodes that subscribe to this one's heartbeats, and how to tell each the time in its own clock.
//
// A heartbeat can sit in a socket buffer for a minute, or go round between sites, so its arrival proves
// nothing. Instead it says when an origin vouched for it, by the receiver's clock. A pulse sent at the
// receiver's t and read here at u shows that the receiver's clock is ahead of ours by at least t - u,
// whatever the delay. So a translated time is never later than the truth, and each hop can only make a
// heartbeat older.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "cluster/cluster_clock.h"
#include "feed/packets.h"
#include "util/scheduler.h"

namespace touchline::feed {

class subscriber_table {
 public:
  struct subscriber {
    std::uint64_t incarnation = 0;
    millis ahead_ms = 0;  // its clock minus ours, at the least
    millis pulsed_ms = 0;
    bool probing = false;
    bool wants_updates = false;
    bool wants_broadcasts = false;
  };

  subscriber_table(const util::scheduler& clock, rpc::transport& peers, const cluster::map_view& view,
                   const cluster::cluster_clock& time)
      : clock_(clock), peers_(peers), view_(view), time_(time) {}

  /// True if the sender should have a beat at once: it is new, or only probing. Of another site's machines,
  /// only the
  /// first few in its order of relays are admitted, however many take themselves for relays.
  bool admit(node_id from, const wire::pulse& pulse);
  /// Forgets those who have stopped asking.
  void prune();

  /// Those that take every beat.
  [[nodiscard]] std::vector<node_id> regular_subscribers() const;
  [[nodiscard]] std::vector<node_id> wanting_updates() const;
  /// The node must have been admitted.
  [[nodiscard]] const subscriber& at(node_id node) const { return subscribers_.at(node); }

  /// Addresses the packet's beat to one subscriber and sends it. The times are by this node's clock.
  void send_beat(node_id to, wire::packet& packet, std::optional<millis> vouched_ms,
                 std::optional<millis> in_touch_ms = {});

 private:
  /// For a new subscriber. It may turn out another.
  bool make_room_for(node_id newcomer);

  const util::scheduler& clock_;
  rpc::transport& peers_;
  const cluster::map_view& view_;
  const cluster::cluster_clock& time_;
  absl::btree_map<node_id, subscriber> subscribers_;
};

}  // namespace touchline::feed
