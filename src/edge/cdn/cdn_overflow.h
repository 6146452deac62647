// Chooses whose video comes from the CDN. docs/cdn.md is the same for operators.
//
// - A newcomer has video from the edge if that fits, and otherwise from the CDN until it does.
// - One who has it from the edge keeps it, unless the link could not carry it in time (seating.h).
// - If the CDN fails, its viewers come back only as far as they fit, so nobody else is hurt.
// - No playlist names the CDN, since a listed URL can neither change nor expire. A stock player asks the edge
//   for each segment, and is redirected.
#pragma once

#include "edge/cdn/cdn_pointers.h"
#include "edge/edge_context.h"

namespace touchline::edge {

class load_controller;

class cdn_overflow {
 public:
  cdn_overflow(util::scheduler& clock, const cluster::cluster_clock& time, viewer_table& viewers,
               load_controller& load, const std::vector<cluster::cdn_settings>& cdns,
               const std::function<std::string()>& secret);

  [[nodiscard]] bool configured() const { return configured_; }
  /// Of a request for a whole segment or a playlist.
  [[nodiscard]] cdn_use use_by(const edge_context& edge, const session_request& request) const;
  /// Decides whether the answer to a request for that segment points to the CDN.
  bool carries(viewer_slot& viewer, cdn_use use, const feed::match& match, track_segment wanted);
  /// Sends a viewer whose video does not fit here to the CDN. False if it cannot go.
  bool shed(viewer_slot& viewer, cdn_use use);

  /// Such a viewer is to be at the CDN whether or not the link has room.
  [[nodiscard]] bool prefers_cdn(cdn_use use, const feed::match& match) const;
  cdn_pointers& pointers() { return pointers_; }

  /// Until a CDN is known to work, nobody is admitted or shed on the strength of it.
  void set_working(bool working, cdn_index which = 0);
  [[nodiscard]] bool working() const { return pointers_.any_works(); }

 private:
  /// For the viewer's next segment of video.
  video_source choose(viewer_slot& viewer, cdn_use use, const feed::match& match);
  void move(viewer_slot& viewer, video_source to);
  void move_if_it_fits(viewer_slot& viewer, video_source to);

  util::scheduler& clock_;
  viewer_table& viewers_;
  load_controller& load_;
  bool configured_;
  bool carries_apps_;
  bool carries_all_;
  std::uint32_t returns_left_ = 0;  // in this period
  cdn_pointers pointers_;
  util::timer sweep_;
};

}  // namespace touchline::edge
