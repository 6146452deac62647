// Asks a match's ad server about each of this edge's viewers ahead of the next break, and knows their pods.
//
// Invariants:
// - An edge shows only a decision that stands (sessions/client/ad_ballots.h). So a session has one pod for
//   each break, however many edges serve it or ask about it.
// - A viewer who has had no ballot when the break begins gets the house ads, which its lease is enough to
//   show. Like its video, they go on if no majority answers.
// - Video in a break waits for the replicas only if the viewer has just come or a ballot is under way, and
//   never for the ad server.
// - Only a viewer's own request repeats what has failed, and it has one proposal open for a break.
#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>
#include <map>

#include "ads/pod.h"
#include "edge/edge_context.h"
#include "edge/pod_beacons.h"

namespace touchline::edge {

class ad_decisions {
 public:
  explicit ad_decisions(const edge_context& edge) : edge_(edge), timer_(edge.clock) {}

  using address_finder = std::function<std::optional<io::ip_address>(const http::request&)>;

  /// Until then it asks no server. `address_of` gives a viewer's own address, for third parties.
  void reach_servers_by(ads::web_getter get, address_finder address_of) {
    client_.emplace(edge_.clock, std::move(get));
    address_of_ = std::move(address_of);
  }

  /// For each request for a segment.
  void note(const session_request& request, const viewer_slot& slot, segment_number number) {
    if (request.match.info.choices().advertising().has_server()) {
      follow(request, slot, number);
    }
  }
  /// A segment of the break is worth holding for the replicas' answer.
  [[nodiscard]] bool is_awaited(const session_claims& session, const model::advertising& all,
                                const model::ad_break& pause) const;
  /// Only while it is.
  void await(const session_claims& session, const feed::match& match, const model::ad_break& pause,
             std::function<void()> done);

  /// Nothing until the replicas have confirmed it.
  [[nodiscard]] std::optional<ads::pod> pod_of(const session_claims& session, const model::advertising& all,
                                               const model::ad_break& pause) const;
  /// Whether that is sure to be the pod that the session had when the break was live.
  [[nodiscard]] bool knows_pod(const session_id& session, const model::ad_break& pause) const;
  /// For a segment that has reached the player. Once that is stored, the result sends the beacons that have
  /// fallen due. It is null unless an ad server chose the ad.
  [[nodiscard]] std::function<void()> on_storing(const session_id& session, const impression& delivered);

 private:
  static constexpr millis tick_ms = 100;

  /// What this edge knows of one opportunity.
  struct choice {
    ad_decision decision;                             // until it is settled, the one that this edge offers
    ads::pod chosen;                                  // its creatives
    absl::InlinedVector<std::uint32_t, 4> expires_s;  // of each
    std::shared_ptr<pod_beacons> beacons;             // null for the house ads
    bool proposing = false;
    bool settled = false;
    bool forgotten = false;  // by the replicas, so the house ads stand in
    bool overdue = false;    // so video no longer waits
    std::vector<std::function<void()>> waiting;
  };
  /// The asking about the next break.
  struct inquiry {
    ad_opportunity at;
    int failures = 0;
    std::optional<millis> due_ms = 0;  // nothing while it is under way, or done
  };
  struct viewer {
    session_claims session;
    const feed::match* match = nullptr;
    std::optional<ads::device> device;
    std::map<ad_opportunity, choice> choices;
    inquiry asking;
    std::optional<segment_number> last_picture;
    std::optional<std::uint32_t> balloted_serial;  // as it was read
    std::uint32_t offered_serial = 0;              // of the last answer that this edge has proposed
    bool was_queued = false;                       // to be read

    [[nodiscard]] const model::advertising& advertising() const {
      return match->info.choices().advertising();
    }
  };
  using viewer_ref = std::shared_ptr<viewer>;
  struct match_state {
    std::deque<std::pair<viewer_ref, ad_opportunity>> to_read;  // the replicas may have a decision
    std::deque<std::pair<viewer_ref, ad_opportunity>> to_ask;   // they have none
    double allowance = 0;                                       // of requests
    std::uint32_t latest_break = 0;
  };

  // ad_decisions.cpp: settling and showing.
  const viewer_ref& enter(const session_claims& session, const feed::match& match);
  [[nodiscard]] const choice* find(const session_id& session, const model::ad_break& pause) const;
  [[nodiscard]] bool has_no_ballot(const session_id& session, ad_opportunity at) const;
  void follow(const session_request& request, const viewer_slot& slot, segment_number number);
  void settle_if_near(const viewer_ref& of, const model::ad_break& pause, segment_number number);
  void settle(const viewer_ref& of, ad_opportunity at);
  void conclude(viewer& of, ad_opportunity at, const sessions::ads_result& result);
  void adopt(const viewer& of, choice& known, const ad_decision& decision);
  static void wake(choice& known);
  void tick();
  /// Of the server's ads, those that had not expired when the break began.
  static ads::pod unexpired(const choice& known, const model::ad_break& pause);
  void send_beacons(const viewer& of, const model::ad_break& pause, const choice& known,
                    const std::vector<impression>& due) const;

  // ad_decisions_asking.cpp
  void ask_if_due(const viewer_ref& of, segment_number number);
  void ask_later(viewer& of, ad_opportunity at) const;
  /// The server's answer could still be used.
  static bool is_open(viewer& of, ad_opportunity at);
  void read_in_turn(match_state& state);
  void ask_in_turn(const feed::match& match, match_state& state);
  void take_answer(const viewer_ref& of, ad_opportunity at, const ads::ad_client::viewer_ref& asked,
                   const ads::ad_client::offer& answer);
  [[nodiscard]] ads::device device_of(const http::request& request) const;
  [[nodiscard]] ads::ad_client::viewer_ref describe(const viewer& of, const model::ad_server& server,
                                                    std::uint32_t break_number) const;

  const edge_context& edge_;
  std::optional<ads::ad_client> client_;
  address_finder address_of_;
  absl::node_hash_map<session_id, viewer_ref> viewers_;
  std::map<match_id, match_state> matches_;
  int reading_ = 0;
  int asking_ = 0;
  int storing_ = 0;  // answers whose beacons have yet to leave
  millis swept_ms_ = 0;
  util::timer timer_;
};

}  // namespace touchline::edge
