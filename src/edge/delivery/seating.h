// Whom this edge keeps on time if it cannot keep everyone. Admission is a forecast, so it can be wrong. Seats
// go by the real sizes of responses, to those who have watched longest, until they fill a period of the link
// or of the event loop. Everyone else gets what is spare, and nobody's session ends.
//
// - A viewer has watched since its join if a place was kept for it, or if its edge was lost. One who comes
//   back after its place has lapsed, or who leaves a working edge, has watched since it came.
// - One who has gone back, or has stopped asking, needs no seat. One who is being moved is seated last.
#pragma once

#include "edge/delivery/response_sizes.h"
#include "edge/edge_context.h"
#include "edge/load/load_controller.h"

namespace touchline::edge {

class seating {
 public:
  /// `on_change` runs when someone may have gained a seat.
  seating(const edge_context& edge, const congestion::send_window& window, const load_controller& load,
          std::function<void()> on_change);

  void asked(viewer_slot& viewer, const feed::match& match, track_id track, segment_number number);
  /// A response of that size is ready.
  void ready(const render::source_key& key, std::size_t bytes);

  [[nodiscard]] bool has_room_for_all() const { return !link_ends_at_ && !loop_ends_at_; }
  /// By their real sizes, everyone's segments leave the link idle for `on_time_ms` of a period.
  [[nodiscard]] bool link_has_slack() const { return link_has_slack_; }
  [[nodiscard]] bool link_carries(const viewer_slot& viewer) const {
    return !link_ends_at_ || rank_of(viewer) < *link_ends_at_;
  }
  [[nodiscard]] bool has_seat(const viewer_slot& viewer) const {
    return (!loop_ends_at_ || rank_of(viewer) < *loop_ends_at_) &&
           (link_carries(viewer) || viewer.video_elsewhere);
  }

 private:
  /// The lowest is seated first.
  using rank = std::tuple<bool, millis, millis, sessions::lease_id>;

  static rank rank_of(const viewer_slot& viewer) {
    return {viewer.moving_to && viewer.place.movable, viewer.seat.since_ms.value_or(viewer.place.since_ms),
            viewer.place.since_ms, viewer.lease};
  }
  void date(viewer_slot& viewer, const feed::match& match) const;
  [[nodiscard]] double bytes_for(const viewer_slot& viewer) const;
  void review();
  void seat_in_order(double link_bytes, double loop_viewers);

  const edge_context& edge_;
  const congestion::send_window& window_;
  const load_controller& load_;
  std::function<void()> on_change_;
  response_sizes sizes_;
  // The first for whom each has no room.
  std::optional<rank> link_ends_at_;
  std::optional<rank> loop_ends_at_;
  bool link_has_slack_ = true;
  // Of playlists, the CDN's fetches and all else that is no viewer's segment.
  std::uint64_t other_bytes_ = 0;  // since the start
  double other_bytes_a_period_ = 0;
  util::timer review_timer_;
  util::timer period_timer_;
  prometheus::Gauge& unseated_ = util::summed_gauge(
      "touchline_viewers_unseated",
      "Live viewers who get only what is spare, since the edge cannot keep them all on time.");
};

}  // namespace touchline::edge
