// The viewers whom this machine serves. A slot holds a place against capacity and a lease on the preferences.
// Losing one loses nothing: the session lives with its replicas, and a viewer who returns gets a new slot.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "edge/cdn/cdn_state.h"
#include "edge/delivery/country_stay.h"
#include "edge/delivery/parts_sent.h"
#include "edge/delivery/seat.h"
#include "edge/delivery/session_quota.h"
#include "edge/delivery/viewer_draws.h"
#include "edge/delivery/viewer_visit.h"
#include "feed/follower.h"
#include "model/types.h"
#include "packages/last_turn.h"
#include "placement/placement_service.h"
#include "sessions/session_store.h"
#include "util/metrics.h"
#include "util/scheduler.h"

namespace touchline::edge {

struct viewer_slot {
  placement::viewer_slot place;
  std::array<char, 32> session_text{};
  sessions::lease_id lease = 0;
  std::uint16_t requests = 0;  // being held; a slot that is released lasts until they are answered
  bool taken = false;
  bool connected = false;  // until then it is only a reservation
  bool arriving = false;   // it has just joined, and its first request is expected
  bool uses_playlist = false;
  bool described = false;             // to the session store
  bool video_elsewhere = false;       // as set_video_elsewhere() left it
  bool by_shared_url = false;         // its last request came that way, so it is not to be redirected
  bool quorum_lost = false;           // its replicas could not be reached when last asked
  bool redirect_due = false;          // it got plain for want of a lease, with no time to try another machine
  bool in_ads = false;                // its last picture was an ad's
  bool told_to_retry = false;         // its last answer was a 204 for a segment that existed
  node_id came_from = 0;              // if it is displaced
  std::optional<track_id> rendition;  // as set_rendition() left it
  std::optional<bool> can_use_cdn;    // as set_can_use_cdn() left it
  std::optional<node_id> moving_to;
  std::optional<segment_number> last_slate;
  millis heard_ms = 0;
  millis period_ms = segment_period_ms;  // a player may be silent for this long between segments
  millis lease_wanted_ms = 0;            // 0 unless a segment is waiting for its lease
  session_quota quota;                   // of composites that are made for it alone
  session_quota fetches;                 // beyond it, its requests go ahead of nobody's
  std::unique_ptr<parts_sent> parts;     // null until it asks for one
  std::uint64_t newest_request = 0;
  viewer_visit visit;
  edge::seat seat;
  bool rewound = false;  // as set_rewound() left it
  cdn_state cdn;
  viewer_draws draws;
  packages::last_turn turn;
  country_stay stay;
  // For a session that has left the next segments to the one that it replaced:
  std::optional<millis> claims_lapse_ms;
  std::optional<segment_number> unclaimed_from;

  [[nodiscard]] bool earns(segment_number segment) const {
    return place.session.earns(segment) || (unclaimed_from && segment >= *unclaimed_from);
  }

  /// Sets `period_ms`.
  void follow(const feed::match& match);
};

class viewer_table {
 public:
  struct handover {
    session_id session;
    millis at_ms = 0;
  };

  viewer_table(util::scheduler& clock, sessions::session_store& sessions);

  /// A slot's address is stable until it has been released and has no requests.
  viewer_slot* find(const session_id& session);
  viewer_slot* find_by_lease(sessions::lease_id lease) {
    return lease < by_lease_.size() ? by_lease_[lease] : nullptr;
  }
  /// The session must not have one.
  viewer_slot& take(const session_claims& session, bool just_joined);
  void release(viewer_slot& held);
  /// Releases it because the viewer is watching at another machine.
  void hand_over(viewer_slot& held);
  void request_ended(viewer_slot& held);
  /// Whether the picture that it asked for last is_rewound(). That lapses once it stops asking.
  void set_rewound(viewer_slot& held, bool rewound);
  void stop_expecting(viewer_slot& held) { arriving_ -= std::exchange(held.arriving, false) ? 1 : 0; }
  /// A viewer whose video comes from elsewhere reserves none of the link.
  void set_video_elsewhere(viewer_slot& held, bool elsewhere);
  /// Until it has asked for one, a viewer reserves the dearest.
  void set_rendition(viewer_slot& held, track_id wanted);
  void set_can_use_cdn(viewer_slot& held, bool can);
  /// Call it in the task that changes a slot's `place` or `moving_to`, so that placement hears of it.
  void changed(const viewer_slot& held) const { on_change_(held.place.session.session); }
  /// The handler also hears when a slot is taken or released.
  void on_change(std::function<void(const session_id&)> handler) { on_change_ = std::move(handler); }

  [[nodiscard]] std::uint32_t count() const { return by_session_.size(); }
  /// Without those who seem to have left and said no goodbye. They keep a slot, but cost no write.
  [[nodiscard]] std::uint32_t watching() const { return count() - std::min(count(), quiet_); }
  /// These two are the same, without those whose video comes from elsewhere.
  [[nodiscard]] std::uint32_t count_here() const { return count() - video_elsewhere_; }
  [[nodiscard]] std::uint32_t watching_here() const {
    return count_here() - std::min(count_here(), quiet_here_);
  }
  /// Nor those who have gone back, who get only what these leave.
  [[nodiscard]] std::uint32_t live_here() const {
    return watching_here() - std::min(watching_here(), rewound_);
  }
  /// Those who joined in the last second or two, and have not asked for a segment yet.
  [[nodiscard]] std::uint32_t arriving() const { return arriving_; }
  void for_each(const std::function<bool(const placement::viewer_slot&)>& visit) const;
  [[nodiscard]] const std::map<match_id, std::uint32_t>& by_match() const { return by_match_; }
  /// How many of those whose video comes from here want each rendition. None is 0.
  using demand_counts = std::map<std::pair<match_id, std::optional<track_id>>, std::uint32_t>;
  [[nodiscard]] const demand_counts& demand() const { return demand_; }
  [[nodiscard]] std::uint64_t demand_version() const { return demand_version_; }
  /// Of those who have shown whether they can use a CDN, the part who cannot.
  [[nodiscard]] std::optional<double> share_without_cdn() const;
  /// Since the start. Viewers who came from another machine are not counted.
  [[nodiscard]] std::uint64_t joins() const { return joins_; }
  /// Spare ones included.
  [[nodiscard]] const std::deque<viewer_slot>& slots() const { return all_; }
  std::deque<viewer_slot>& slots() { return all_; }
  [[nodiscard]] const std::deque<handover>& recent_handovers() const { return handovers_; }

 private:
  /// Adds it to the counts that follow from its fields, or with -1 takes it out.
  void tally(const viewer_slot& held, int sign);
  template <class Field>
  void set_tallied(viewer_slot& held, Field& field, Field value);
  void recycle_if_done(viewer_slot& held);
  void release_silent();

  util::scheduler& clock_;
  sessions::session_store& sessions_;
  std::deque<viewer_slot> all_;
  std::vector<viewer_slot*> spare_;
  std::deque<handover> handovers_;
  absl::flat_hash_map<session_id, viewer_slot*> by_session_;
  std::vector<viewer_slot*> by_lease_;
  std::map<match_id, std::uint32_t> by_match_;  // none is 0
  demand_counts demand_;
  std::uint64_t demand_version_ = 0;
  std::uint32_t with_cdn_ = 0;
  std::uint32_t without_cdn_ = 0;
  std::uint64_t joins_ = 0;
  std::uint32_t quiet_ = 0;  // at the last sweep
  std::uint32_t quiet_here_ = 0;
  std::uint32_t video_elsewhere_ = 0;
  std::uint32_t arriving_ = 0;
  std::uint32_t rewound_ = 0;
  std::function<void(const session_id&)> on_change_ = [](const session_id&) {};
  util::timer sweep_;
  prometheus::Gauge& viewers_;
};

}  // namespace touchline::edge
