// How playback has gone at this edge: for each session, for a support desk, and for each match, for the
// status. It is kept in memory only, and nothing else depends on it.
#pragma once

#include <absl/container/node_hash_map.h>

#include <array>
#include <map>

#include "admin/status.pb.h"
#include "edge/delivery/segment_request.h"
#include "edge/monitoring/cmcd.h"
#include "util/json.h"

namespace touchline::edge {

class playback_monitor {
 public:
  explicit playback_monitor(util::scheduler& clock);

  /// For each request for video.
  void requested(const session_request& request, const viewer_slot& viewer);
  /// Asks the processor for what sent() will touch.
  void prefetch(const viewer_slot& viewer) const;
  /// There is no wait for a viewer who asked after the segment had come.
  void sent(const segment_request& request, bool plain, std::optional<millis> wait_ms);

  /// Null if this edge knows nothing of the session.
  [[nodiscard]] util::json describe(const session_id& session, const edge_context& edge) const;
  /// The matches that have places here, and how many are watching each.
  [[nodiscard]] std::map<match_id, std::uint32_t> watched(const edge_context& edge) const;
  /// The counts run from the start of the process, and leave out the viewers.
  [[nodiscard]] const std::map<match_id, admin::match_audience>& served() const { return matches_; }

 private:
  enum class event_kind : std::uint8_t { arrived, failed_over, rendition, stall, slow, plain, blackout };
  struct event {
    millis at_ms = 0;
    std::uint32_t value = 0;  // an edge, a height, or the longest wait
    std::uint16_t times = 0;  // in a row
    event_kind kind = event_kind::arrived;
  };
  struct history {
    session_id session;
    millis first_ms = 0;
    millis last_ms = 0;
    millis visit_ms = -1;  // when its present slot was taken
    admin::match_audience* match = nullptr;
    std::uint32_t segments = 0;
    std::uint32_t stalls = 0;
    std::optional<track_id> track;
    cmcd player;  // the latest of each figure
    bool starting = false;
    std::array<event, 8> events;  // the newest first
  };

  history& history_of(const viewer_slot& viewer);
  void note(history& of, event_kind kind, std::uint32_t value = 0);
  void take_report(history& of, cmcd said);
  void forget_old();

  util::scheduler& clock_;
  absl::node_hash_map<session_id, history> histories_;
  std::vector<history*> by_lease_;  // spares a lookup for each segment
  std::map<match_id, admin::match_audience> matches_;
  util::timer sweep_;
  prometheus::Histogram& start_times_ =
      util::latency_histogram("touchline_player_start_seconds", "How long players took to start, by CMCD.");
  prometheus::Counter& stalls_ =
      util::counter("touchline_player_stalls_total", "Stalls that players reported by CMCD.");
  prometheus::Counter& bitrates_ = util::counter("touchline_player_bits_per_second_total",
                                                 "The sum of the bit rates that players reported by CMCD.");
  prometheus::Counter& bitrate_reports_ =
      util::counter("touchline_player_bitrate_reports_total", "How many bit rates players reported by CMCD.");
};

}  // namespace touchline::edge
