// Holds a shared session to about one screen's worth of video. The session's replicas decide that it is
// shared (sessions/replica/copy_counter.h), and say how many edges it draws from. Each of those gives it an
// equal part. A hold lapses unless rounds renew it: not knowing is no reason to take a viewer's video away.
//
// A player that gives a request up and asks again has had one copy, not two. To learn whether a response
// arrived costs a system call, so that is done only for the sessions that the replicas suspect.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "admin/status.pb.h"
#include "edge/delivery/viewer_table.h"
#include "feed/follower.h"
#include "http/response_handle.h"

namespace touchline::edge {

class screen_limit {
 public:
  screen_limit(util::scheduler& clock, sessions::session_store& sessions, viewer_table& viewers,
               const feed::follower& feed);

  /// Whether the viewer may have a segment of video, or a part (from 1). A refusal counts as a copy, and
  /// then its retries do not.
  bool admits(viewer_slot& viewer, const model::seal& sealed, track_id track, int part);
  /// Counts the copy that this response is about to carry or point to.
  void count(viewer_slot& viewer, segment_number number, track_id track, int part, http::response& copy);
  [[nodiscard]] bool holds(const session_id& session) const {
    return !held_.empty() && held_.contains(session);
  }
  [[nodiscard]] std::vector<admin::shared_session> report() const;

 private:
  struct hold {
    admin::shared_session described;
    std::uint32_t edges = 1;
    millis until_ms = 0;
    millis used_until_ms = 0;
    int parts_paid_for = 0;                 // later ones, of segments whose first part has been sent
    std::optional<segment_number> sent;     // last
    std::optional<segment_number> retried;  // it was refused, and nothing else has been asked for since
  };

  struct suspect {
    millis until_ms = 0;
    std::vector<segment_number> arrived;  // until the session has a lease here to report them under
  };

  bool is_copy(viewer_slot& viewer, segment_number number, track_id track, int part);
  void report_arrivals(const session_id& session, suspect& watched);
  void on_sharing(const session_claims& session, sessions::sharing news);
  void release_lapsed();

  util::scheduler& clock_;
  sessions::session_store& sessions_;
  viewer_table& viewers_;
  const feed::follower& feed_;
  absl::flat_hash_map<session_id, hold> held_;  // not in the slot, which a viewer can give up at will
  absl::flat_hash_map<session_id, suspect> suspects_;
  util::timer sweep_;
  prometheus::Gauge& held_gauge_ =
      util::summed_gauge("touchline_shared_sessions", "Sessions that this edge is holding to one screen.");
  prometheus::Counter& refused_ =
      util::counter("touchline_shared_refusals_total", "Requests for video that such sessions were refused.");
};

}  // namespace touchline::edge
