// Whom this loop keeps on time if it cannot keep everyone. Admission is a forecast, so it can be wrong. This
// lists the live viewers for who_fits(), with the real sizes of their responses, against a whole period of
// the loop and of its part of the link. Those who fit have seats, and nobody's session ends.
//
// - A viewer has watched since its join if a place was kept for it, or if its edge was lost. One who comes
//   back after its place has lapsed, or who leaves a working edge, has watched since it came.
// - One who has gone back, has stopped asking or has yet to ask needs no seat. One who is being moved is
// seated last.
#pragma once

#include "edge/delivery/response_sizes.h"
#include "edge/edge_context.h"
#include "edge/load/fit.h"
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

  [[nodiscard]] bool has_room_for_all() const { return !fit_.link.rank && !fit_.loop.rank; }
  /// By their real sizes, everyone's segments leave the link idle for `on_time_ms` of a period.
  [[nodiscard]] bool link_has_slack() const { return link_has_slack_; }
  /// The live viewers whose video comes from here. While the link is far from full, reservations count too.
  [[nodiscard]] std::size_t on_link() const {
    return std::min<std::size_t>(on_link_, edge_.viewers.live_here());
  }
  [[nodiscard]] level level_of(const viewer_slot& viewer) const;
  /// One whose level is the CDN has a seat once it has been sent there.
  [[nodiscard]] bool has_seat(const viewer_slot& viewer) const {
    const level its = level_of(viewer);
    return its == level::own || (its == level::cdn && viewer.video_elsewhere);
  }

 private:
  /// It leaves out what the viewer needs.
  [[nodiscard]] claim claim_of(const viewer_slot& viewer) const;
  void date(viewer_slot& viewer, const feed::match& match) const;
  [[nodiscard]] double bytes_for(const viewer_slot& viewer) const;
  void review();
  void seat_in_order(double link_bytes, double bytes_before_cdn);

  const edge_context& edge_;
  const congestion::send_window& window_;
  const load_controller& load_;
  std::function<void()> on_change_;
  response_sizes sizes_;
  fit fit_;
  std::size_t on_link_ = SIZE_MAX;
  std::size_t backlog_ = 0;  // the most segments of any match that have just come with another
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
