// Chooses whose video comes from the CDN. docs/cdn.md is the same for operators.
//
// - A newcomer has video from the edge if that fits, and otherwise from the CDN until it does.
// - One who has it from the edge keeps it, unless the link could not carry it in time.
// - If the CDN fails, its viewers come back only as far as they fit, so nobody else is hurt.
// - No playlist names the CDN, since a listed URL can neither change nor expire. A stock player asks the edge
//   for each segment, and is redirected.
#pragma once

#include "edge/cdn/cdn_urls.h"
#include "edge/edge_context.h"

namespace touchline::edge {

class load_controller;

class cdn_overflow {
 public:
  cdn_overflow(util::scheduler& clock, const cluster::cluster_clock& time, viewer_table& viewers,
               load_controller& load, const cluster::cdn_settings& settings,
               std::function<std::string()> secret);

  [[nodiscard]] bool configured() const { return configured_; }
  /// Every viewer who can use the CDN does, whether or not the link has room.
  [[nodiscard]] bool carries_all() const { return configured_ && carries_all_; }
  /// Of a request for a whole segment or a playlist.
  [[nodiscard]] cdn_use use_by(const edge_context& edge, const session_request& request) const;
  /// Decides whether the answer to a request for that segment points to the CDN.
  bool carries(viewer_slot& viewer, cdn_use use, const feed::match& match, track_segment wanted);
  /// Sends the viewer to the CDN, and says so, if the link cannot carry what its viewers are due in time, or
  /// if a queue that will last until `queued_ms` after its segment came is too long.
  bool shed(viewer_slot& viewer, cdn_use use, const feed::match& match, millis queued_ms = 0);

  /// The viewer gets its own overlay from the edge, although its video comes from the CDN.
  [[nodiscard]] bool keeps_overlay(cdn_use use, const feed::match& match) const;
  /// Its URL has long enough left for a player to use it.
  [[nodiscard]] bool can_point_to(const model::seal& sealed) const;
  const std::string& url_of(const model::seal& sealed, track_id track, bool init = false) {
    return urls_.of(sealed, track, init);
  }
  void redirect(const http::response_handle& reply, const model::seal& sealed, track_id track,
                bool init = false);
  /// A viewer has been given the URL of a segment of video.
  void note_pointed() { pointed_.Increment(); }

  /// Until the CDN is known to work, nobody is admitted or shed on the strength of it.
  void set_working(bool working);
  [[nodiscard]] bool working() const { return working_; }

 private:
  /// For the viewer's next segment of video.
  video_source choose(viewer_slot& viewer, cdn_use use, const feed::match& match);
  void move(viewer_slot& viewer, video_source to);
  void move_if_it_fits(viewer_slot& viewer, video_source to);

  util::scheduler& clock_;
  const cluster::cluster_clock& time_;
  viewer_table& viewers_;
  load_controller& load_;
  bool configured_;
  bool carries_all_;
  bool working_ = false;
  std::uint32_t returns_left_ = 0;  // in this period
  cdn_urls urls_;
  util::timer sweep_;
  prometheus::Counter& pointed_ = util::counter(
      "touchline_cdn_segments_total", "Segments of video that viewers were told to get from the CDN.");
};

}  // namespace touchline::edge
