// Asks a match's ad server about each of this edge's viewers ahead of the next break, and keeps the answers.
//
// Invariants:
// - An edge shows an ad only once a majority of the session's replicas hold its decision, or its lack of one.
// - An edge that a viewer comes to *claims* the decision: it reads it, and writes it back under a later date.
// What the last edge
//   had yet to store can then never take effect. So a failover changes no ad.
// - A break uses only decisions that were made before it began. Everyone else gets the plan's ads throughout.
// - Video in a break waits for the replicas, beside the viewer's lease, and never for the ad server.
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
  void note(const session_request& request, const viewer_slot& slot, segment_number number) {
    if (request.match.info.choices().advertising().has_server()) {
      follow(request, slot, number);
    }
  }
  /// That segment of the break is worth holding for the replicas' answer.
  [[nodiscard]] bool is_awaited(const session_id& session, const model::ad_break& pause,
                                segment_number number) const;
  /// Only while it is.
  void await(const session_id& session, const model::ad_break& pause, std::function<void()> done);

  /// As of that segment of the break. Nothing until the replicas have confirmed it.
  [[nodiscard]] std::optional<ads::pod> pod_of(const session_claims& session, const model::advertising& all,
                                               const model::ad_break& pause, segment_number number) const;
  /// Whether that is sure to be the pod that the session had when the break was live.
  [[nodiscard]] bool knows_pod(const session_claims& session, const model::advertising& all,
                               const model::ad_break& pause) const;
  /// Sends the beacons of a segment that has reached the player, if it has any.
  void note_delivery(const session_id& session, const impression& delivered);

 private:
  enum class claim_state : std::uint8_t { none, storing, held };
  struct viewer {
    session_claims session;
    std::string headers;  // that describe its device
    ad_decision decision;
    ads::pod chosen;                  // the decision's creatives
    std::set<std::uint16_t> tracked;  // its counters whose beacons have gone
    std::uint32_t asked_about = 0;    // the latest break, whatever the answer
    std::uint32_t claimed_in = 0;     // the latest break that had begun then
    std::optional<segment_number> last_picture;
    claim_state claim = claim_state::none;
    std::uint64_t attempt = 0;  // to store it; answers to any other are ignored
    bool overdue = false;       // so video no longer waits for that
    std::vector<std::function<void()>> waiting;

    /// An edge that serves only the sound does not hear what the picture's edge decides.
    [[nodiscard]] bool is_sure(const model::ad_break& pause, segment_number number) const {
      return claim == claim_state::held &&
             (claimed_in >= pause.number() || (last_picture && number <= *last_picture + 2));
    }
  };
  struct queue {
    std::deque<session_id> sessions;
    double allowance = 0;  // of requests
  };

  void follow(const session_request& request, const viewer_slot& slot, segment_number number);
  void claim(viewer& of, std::uint32_t latest_break);
  void begin_attempt(viewer& of);
  /// Stores `known`, unless it is none, and passes on what the replicas have. It goes on until they answer.
  void exchange(viewer& of, const ad_decision& known, void (ad_decisions::*then)(viewer&, ad_decision));
  void write_back(viewer& of, ad_decision stored);
  void conclude(viewer& of, ad_decision stored);
  static void wake(viewer& of);
  void tick();
  void ask_in_turn(const feed::match& match, queue& waiting);
  void decide(const session_id& session, std::uint32_t break_number,
              const std::vector<ads::vast_ad>& offered);
  static void adopt(viewer& of, ad_decision decision);
  [[nodiscard]] ads::ad_client::viewer_ref describe(const viewer& of, std::uint32_t break_number) const;
  viewer* find(const session_id& session);
  viewer* find(const session_id& session, std::uint64_t attempt);

  const edge_context& edge_;
  std::optional<ads::ad_client> client_;
  absl::node_hash_map<session_id, viewer> viewers_;
  std::map<match_id, queue> queues_;
  std::uint64_t attempts_ = 0;
  int asking_ = 0;
  millis swept_ms_ = 0;
  util::timer timer_;
};

}  // namespace touchline::edge
