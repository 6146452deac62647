// Heartbeats that name something which this node lacks. Usually it is on its way, so the node waits a moment;
// then it asks whoever named it, a site-mate before an origin and an origin before a neighbour.
#pragma once

#include <deque>

#include "feed/heartbeats.h"
#include "feed/match_replica.h"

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
    millis heard_ms = 0;
  };

  [[nodiscard]] bool met(const claim& made) const;
  [[nodiscard]] millis transfer_ms() const;
  [[nodiscard]] millis patience_ms() const;
  [[nodiscard]] const claim& best_claim() const;
  [[nodiscard]] millis waiting_since_ms() const;
  void ask_when_due();
  void ask();

  util::scheduler& clock_;
  rpc::transport& peers_;
  const cluster::map_view& view_;
  const match_replica& replica_;
  heartbeats& beats_;
  std::deque<claim> unmet_;     // oldest first
  std::vector<node_id> asked_;  // since the last claim was met
  util::timer next_ask_{clock_};
};

}  // namespace touchline::feed
