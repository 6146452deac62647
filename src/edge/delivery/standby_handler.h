// GET standby?from=HOST:PORT&wait=MS under a session's URL, with which a player watches its own machine from
// a fallback. The request is held until that machine's keepalives stop, and is then answered with
// `Touchline-Silent: 1`.
//
// A viewer cannot tell a silent machine from a slow composite until its segment is well overdue. A fallback
// can, and it costs nothing while all is well. The alarm is only a hint: the hedge that follows is judged
// afresh by segment_admission.
//
// With `fallbacks=1`, the standby also keeps the player's URLs up to date. It ends when the session gains a
// replica, and at once if this edge gets no keepalives from that machine, and then names one that does.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "edge/edge_context.h"
#include "edge/load/load_controller.h"
#include "placement/watchers.h"

namespace touchline::edge {

class standby_handler {
 public:
  standby_handler(const edge_context& edge, const load_controller& load);

  void get(const http::request& request, const session_id& session, http::response_handle reply);

 private:
  /// Shared by all the requests that watch one machine.
  struct watch {
    bool was_heard = false;  // within a period of the watch's start, or since
    bool silent = false;
  };

  /// Says whether the session has a replica in service that it did not have at this call.
  [[nodiscard]] std::function<bool()> gains_a_replica(const session_id& session) const;
  [[nodiscard]] std::string fallbacks_header(const session_id& session) const;
  /// A machine's URL and its site's name.
  [[nodiscard]] std::string describe(node_id machine) const;
  void review();
  void judge(node_id machine, watch& watching) const;

  edge_context edge_;
  const load_controller& load_;
  placement::watchers watchers_;
  absl::flat_hash_map<node_id, std::shared_ptr<watch>> watches_;
  util::condition_waiters held_;
  util::timer sweep_timer_;
  prometheus::Gauge& standbys_ =
      util::summed_gauge("touchline_standbys", "Standby requests that are held here.");
  prometheus::Counter& alarms_ = util::counter("touchline_standby_alarms_total",
                                               "Viewers who were told that their machine had gone silent.");
};

}  // namespace touchline::edge
