// Asks a match's ad server about each of this edge's viewers ahead of the next break, and keeps the answers.
//
// Invariants:
// - A decision is stored with the session's replicas, and an edge reads that when a viewer first comes to it.
//   So a failover changes no ad.
// - A break uses only decisions that were made before it began. Everyone else gets the plan's ads throughout.
// - Video waits for that one read, beside the viewer's lease, and never for the ad server.
#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>
#include <map>
#include <set>

#include "ads/ad_client.h"
#include "ads/pod.h"
#include "edge/edge_context.h"

namespace touchline::edge {

class ad_decisions {
 public:
  explicit ad_decisions(const edge_context& edge) : edge_(edge), timer_(edge.clock) {}

  /// Until then it asks no server.
  void reach_servers_by(ads::web_getter get) { client_.emplace(edge_.clock, std::move(get)); }

  /// For each request for a segment.
  void note(const session_request& request) {
    if (request.match.info.choices().has_advertising()) {
      follow(request);
    }
  }
  /// Its replicas have been asked for its decision, and have yet to answer.
  [[nodiscard]] bool is_reading(const session_id& session) const;
  /// Only while it is.
  void after_reading(const session_id& session, std::function<void()> done);

  [[nodiscard]] ads::pod pod_of(const session_claims& session, const model::advertising& all,
                                const model::ad_break& pause) const;
  /// Whether that is sure to be the pod that the session had when the break was live.
  [[nodiscard]] bool knows_pod(const session_claims& session, const model::advertising& all,
                               const model::ad_break& pause) const;
  /// Sends the beacons of a segment that has reached the player, if it has any.
  void note_delivery(const session_id& session, const impression& delivered);

 private:
  struct viewer {
    session_claims session;
    std::string headers;  // that describe its device
    ad_decision decision;
    ads::pod chosen;                  // the decision's creatives
    std::set<std::uint16_t> tracked;  // its counters whose beacons have gone
    std::uint32_t asked_about = 0;    // the latest break, whatever the answer
    bool reading = true;
    bool stored = false;  // the replicas have answered with this decision
    std::vector<std::function<void()>> waiting;
  };
  struct queue {
    std::deque<session_id> sessions;
    double allowance = 0;  // of requests
  };

  void follow(const session_request& request);
  /// Stores what is known here, and learns what the replicas have.
  void exchange(const session_id& session);
  void end_reading(const session_id& session);
  void tick();
  void ask_in_turn(const feed::match& match, queue& waiting);
  void decide(const session_id& session, std::uint32_t break_number,
              const std::vector<ads::vast_ad>& offered);
  static void adopt(viewer& of, ad_decision decision);
  [[nodiscard]] ads::ad_client::viewer_ref describe(const viewer& of, std::uint32_t break_number) const;
  viewer* find(const session_id& session);

  const edge_context& edge_;
  std::optional<ads::ad_client> client_;
  absl::node_hash_map<session_id, viewer> viewers_;
  std::map<match_id, queue> queues_;
  int asking_ = 0;
  millis swept_ms_ = 0;
  util::timer timer_;
};

}  // namespace touchline::edge
