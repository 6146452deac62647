// Which ads, if any, take the place of the match in one response.
#include "ads/breaks.h"
#include "ads/pod.h"
#include "edge/delivery/segment_handler.h"

namespace touchline::edge {

ad_window segment_handler::ads_for(const segment_request& request) const {
  const feed::match& match = *request.match;
  const model::advertising& all = match.info.choices().advertising();
  const session_claims& session = request.viewer->place.session;
  if (!all.has_latest_break() || request.slate || request.by_cdn || request.ads_failed ||
      session.sponsors.allows_none()) {
    return {};
  }
  // Until the segment is sealed, the catalogue and the newest seal are the best guess.
  const auto held = request.segment_exists() ? request.seal() : nullptr;
  const model::seal& sealed = held ? held->sealed : match.newest_seal();
  const model::ad_break& pause = held ? sealed.ad_break() : all.latest_break();
  if (!ads::covers(pause, request.number) ||
      (request.track < sealed.tracks_size() && !ads::carries_ads(sealed.tracks(request.track)))) {
    return {};
  }
  render::source_key key = request.key().source;
  key.ads = ads::window_of(all, pause, decisions_.pod_of(session, all, pause), request.number);
  return cache_.creatives().can_show(key, all, sealed) ? key.ads : ad_window{};
}

// The ledger keeps one receipt for a segment, and a different one could replace it. So in a break a segment
// earns what the viewer's pod says, or nothing.
bool segment_handler::may_earn(const segment_request& request, const render::delivery& ready) const {
  const model::advertising& all = request.match->info.choices().advertising();
  const session_claims& session = request.viewer->place.session;
  const auto held = all.has_latest_break() ? request.seal() : nullptr;
  if (!held || !ads::covers(held->sealed.ad_break(), request.number) || session.sponsors.allows_none()) {
    return true;
  }
  const model::ad_break& pause = held->sealed.ad_break();
  return decisions_.knows_pod(session, all, pause) &&
         ready.ads == ads::window_of(all, pause, decisions_.pod_of(session, all, pause), request.number);
}

bool segment_handler::has_right_ads(const segment_request& request, const render::delivery& ready) const {
  const viewer_slot& viewer = *request.viewer;
  return ready.ads == ads_for(request) &&
         (viewer.quorum_lost || !decisions_.is_reading(viewer.place.session.session));
}

}  // namespace touchline::edge
