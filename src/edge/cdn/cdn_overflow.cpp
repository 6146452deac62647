#include "edge/cdn/cdn_overflow.h"

#include "edge/access.h"
#include "edge/delivery/availability.h"
#include "edge/load/load_controller.h"
#include "model/tracks.h"

namespace touchline::edge {
namespace {

/// Long enough for the link's budget to have seen what it can carry without the viewer.
constexpr millis stay_ms = 5 * segment_period_ms;
/// A period brings back one viewer for this many who are here. A budget that has just risen is a guess, and
/// the link must be seen to carry each step.
constexpr std::uint32_t returns_one_in = 10;

}  // namespace

cdn_overflow::cdn_overflow(util::scheduler& clock, const cluster::cluster_clock& time, viewer_table& viewers,
                           load_controller& load, const std::vector<cluster::cdn_settings>& cdns,
                           const std::function<std::string()>& secret)
    : clock_(clock),
      viewers_(viewers),
      load_(load),
      configured_(!cdns.empty()),
      carries_apps_(configured_ && cdns.front().carries == "video"),
      carries_all_(configured_ && cdns.front().carries == "all"),
      pointers_(clock, time, cdns, secret),
      sweep_(clock) {
  if (configured_) {
    sweep_.every(segment_period_ms,
                 [this] { returns_left_ = 1 + (viewers_.watching_here() / returns_one_in); });
  }
}

cdn_use cdn_overflow::use_by(const edge_context& edge, const session_request& request) const {
  if (!configured_ || !may_fetch_elsewhere(edge, request)) {
    return cdn_use::cannot;
  }
  const auto said = request.http.parameter("cdn");
  if (said == "1" || said == "failed") {
    return said == "1" ? cdn_use::by_header : cdn_use::failed;
  }
  // A player that follows the failover rules would take a redirect for a move.
  return said || request.http.parameter("wait") || request.http.parameter("movable") ? cdn_use::cannot
                                                                                     : cdn_use::by_url;
}

bool cdn_overflow::prefers_cdn(cdn_use use, const feed::match& match) const {
  const bool draws_overlay = use != cdn_use::by_url && !match.info.choices().pixels();
  return use != cdn_use::cannot && (carries_all_ || (carries_apps_ && draws_overlay));
}

void cdn_overflow::set_working(bool working, cdn_index which) {
  pointers_.set_working(which, working);
  load_.admit_without_video(pointers_.any_works());
}

void cdn_overflow::move(viewer_slot& viewer, video_source to) {
  viewer.cdn.source = to;
  viewers_.set_video_elsewhere(viewer, to == video_source::cdn);
}

void cdn_overflow::move_if_it_fits(viewer_slot& viewer, video_source to) {
  move(viewer, to);
  if (!(to == video_source::lowest ? load_.video_fits_in_reserve() : load_.video_fits())) {
    move(viewer, video_source::cdn);
  }
}

video_source cdn_overflow::choose(viewer_slot& viewer, cdn_use use, const feed::match& match) {
  cdn_state& state = viewer.cdn;
  const bool newcomer = !std::exchange(state.decided, true);
  // A stock player shows that it takes parts only by asking for one.
  if (use != cdn_use::by_url || match.newest_seal().parts().empty() ||
      clock_.now_ms() - viewer.place.since_ms > 2 * viewer.period_ms) {
    viewers_.set_can_use_cdn(viewer, use != cdn_use::cannot);
  }
  // A stock player cannot say that the CDN has failed it.
  const bool failed = use == cdn_use::failed || (use == cdn_use::by_url && !working());
  state.failed = failed;
  if (use == cdn_use::cannot || (newcomer && use != cdn_use::failed && !working())) {
    move(viewer, video_source::edge);
  } else if (failed) {
    // It is asked again for each segment, so these give way to the viewers of a lost site.
    if (newcomer || state.source != video_source::edge) {
      move_if_it_fits(viewer, video_source::lowest);
    }
  } else if (state.source == video_source::lowest || (working() && prefers_cdn(use, match))) {
    // It has had room for the lowest rendition only.
    move(viewer, video_source::cdn);
    state.stays_until_ms = clock_.now_ms() + stay_ms;
  } else if (newcomer) {
    move_if_it_fits(viewer, video_source::edge);
  } else if (state.source == video_source::cdn && clock_.now_ms() >= state.stays_until_ms &&
             returns_left_ > 0) {
    move_if_it_fits(viewer, video_source::edge);
    returns_left_ -= state.source == video_source::edge ? 1 : 0;
  }
  return state.source;
}

bool cdn_overflow::carries(viewer_slot& viewer, cdn_use use, const feed::match& match, track_segment wanted) {
  const bool sound = model::is_separate_audio(match.newest_seal(), wanted.track);
  // A stock player that asks again for what it was redirected for has not got it there.
  const std::optional<cdn_pointer>& last = viewer.cdn.pointed(sound);
  const bool came_back = use == cdn_use::by_url && last && last->to == wanted;
  // A newcomer's sound may come first, and in a break its picture must go the same way.
  if (!sound || (!viewer.cdn.decided && use != cdn_use::cannot)) {
    choose(viewer, came_back ? cdn_use::failed : use, match);
  }
  if (sound && (came_back || (use == cdn_use::by_url && !working()))) {
    return false;
  }
  return use != cdn_use::cannot && viewer.cdn.source == video_source::cdn;
}

bool cdn_overflow::shed(viewer_slot& viewer, cdn_use use) {
  if (!working() || use == cdn_use::cannot || use == cdn_use::failed ||
      viewer.cdn.source != video_source::edge) {
    return false;
  }
  move(viewer, video_source::cdn);
  viewer.cdn.stays_until_ms = clock_.now_ms() + stay_ms;
  return true;
}

}  // namespace touchline::edge
