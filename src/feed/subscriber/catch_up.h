// Heartbeats that name something which this node lacks. Usually it is on its way, so the node waits a moment;
// then it asks whoever named it, a site peer before an origin and an origin before a neighbour. It never asks
// while a base is arriving.
#pragma once

#include <deque>

#include "feed/match_replica.h"
#include "feed/relay/heartbeats.h"
#include "util/metrics.h"

namespace touchline::feed {

class catch_up {
 public:
  catch_up(util::scheduler& clock, rpc::transport& peers, const cluster::map_view& view,
           const match_replica& copy, heartbeats& beats)
      : clock_(clock), peers_(peers), view_(view), replica_(copy), beats_(beats) {}

  void named(node_id by, const wire::beat& beat);
  /// Call it when the node has gained anything.
  void review();

 private:
  struct claim {
    node_id by = 0;
    wire::position held;
    std::optional<millis> vouched_ms;
    millis confirmed_earlier_ms = 0;
    millis heard_ms = 0;
  };

  [[nodiscard]] bool met(const claim& made) const;
  [[nodiscard]] millis transfer_ms() const;
  [[nodiscard]] millis request_delay_ms() const;
  [[nodiscard]] const claim& best_claim() const;
  [[nodiscard]] millis waiting_since_ms() const;
  void request_when_due();
  void send_request();

  util::scheduler& clock_;
  rpc::transport& peers_;
  const cluster::map_view& view_;
  const match_replica& replica_;
  heartbeats& beats_;
  std::deque<claim> unmet_;              // oldest first
  std::vector<node_id> requested_from_;  // since the last claim was met
  util::timer next_request_{clock_};
  prometheus::Counter& repairs_ =
      util::counter("touchline_feed_repairs_total", "Requests for parts of the feed that were not pushed.");
};

}  // namespace touchline::feed
