// Which ads, if any, take the place of the match in one response.
#include "ads/breaks.h"
#include "ads/pod.h"
#include "edge/delivery/segment_handler.h"
#include "edge/routes/join_handler.h"

namespace touchline::edge {
namespace {

/// Null unless the segment is in a break, and its viewer gets ads. It lasts until the feed next changes.
const model::ad_break* break_of(const segment_request& request) {
  const model::advertising& all = request.match->info.choices().advertising();
  if (!all.has_latest_break() || request.viewer->place.session.sponsors.allows_none()) {
    return nullptr;
  }
  // Until the segment is sealed, the catalogue is the best guess.
  const auto held = request.segment_exists() ? request.seal() : nullptr;
  const model::ad_break& pause = held ? held->sealed.ad_break() : all.latest_break();
  return ads::covers(pause, request.number) ? &pause : nullptr;
}

/// Until the segment is sealed, the newest seal is the best guess. It lasts until the feed next changes.
const model::seal& seal_of(const segment_request& request) {
  const auto held = request.segment_exists() ? request.seal() : nullptr;
  return held ? held->sealed : request.match->newest_seal();
}

bool track_carries_ads(const segment_request& request) {
  const model::seal& sealed = seal_of(request);
  return request.track >= sealed.tracks_size() || ads::carries_ads(sealed.tracks(request.track));
}

/// Of the ad that the window begins with.
segment_number first_of_ad(const segment_request& request, const ad_window& due) {
  return ads::first_segment_of(request.match->info.choices().advertising(), due, request.number);
}

/// The viewer was sent something else for a part of that ad.
bool missed_start(const segment_request& request, const ad_window& due) {
  return request.viewer->ads.missed_any(first_of_ad(request, due), request.number);
}

bool played_from_start(const segment_request& request, const ad_window& due) {
  const session_claims& session = request.viewer->place.session;
  const segment_number first = first_of_ad(request, due);
  const segment_number joined = session.joined != 0 || session.first_receipt == 0
                                    ? session.joined
                                    : session.first_receipt + max_receipts_before_join;
  const bool ran_at_join =
      first + max_receipts_before_join < joined && joined <= request.number + max_receipts_before_join;
  return !missed_start(request, due) &&
         (first == request.number || request.viewer->begun.began(first, ran_at_join));
}

/// A segment's sound and picture go together, so whichever is sent first decides for both. Its later
/// parts would not decode unless they followed the earlier ones.
bool takes_ads(const segment_request& request, const ad_window& due) {
  const viewer_slot& viewer = *request.viewer;
  if (request.part > 1 && !request.is_audio()) {
    if (const std::optional<ad_window> begun = request.earlier_parts().ads_in(request.number)) {
      return static_cast<bool>(*begun);
    }
  }
  const bool at_cdn =
      request.by_cdn || (request.cdn != cdn_use::cannot && viewer.cdn.source == video_source::cdn);
  const bool next_ad_begins = due.count > 1;
  return viewer.ads.had_ad(request.number, !request.is_audio())
      .value_or(!at_cdn && (next_ad_begins || !missed_start(request, due)));
}

}  // namespace

std::optional<ad_window> segment_handler::ads_due(const segment_request& request,
                                                  const model::ad_break& pause) const {
  const model::advertising& all = request.match->info.choices().advertising();
  const auto pod = decisions_.pod_of(request.viewer->place.session, all, pause);
  return pod ? std::optional(ads::window_of(all, pause, *pod, request.number)) : std::nullopt;
}

ad_window segment_handler::ads_for(const segment_request& request) const {
  const model::ad_break* pause = break_of(request);
  if (pause == nullptr || request.slate || request.ads_failed || !track_carries_ads(request)) {
    return {};
  }
  render::source_key key = request.key().source;
  key.ads = ads_due(request, *pause).value_or(ad_window{});
  if (!takes_ads(request, key.ads)) {
    return {};
  }
  return cache_.creatives().can_show(key, request.match->info.choices().advertising(), seal_of(request))
             ? key.ads
             : ad_window{};
}

bool segment_handler::awaits_ads(const segment_request& request) const {
  const model::ad_break* pause = break_of(request);
  return pause != nullptr && decisions_.is_awaited(request.viewer->place.session,
                                                   request.match->info.choices().advertising(), *pause);
}

void segment_handler::ask_for_ads(const segment_request& request, std::function<void()> done) {
  if (awaits_ads(request)) {
    decisions_.await(request.viewer->place.session, *request.match, *break_of(request), std::move(done));
  }
}

// The ledger keeps one receipt for a segment, and a different one could replace it. So in a break a segment
// earns what the viewer's pod says, or nothing.
bool segment_handler::may_earn(const segment_request& request, const render::delivery& ready) const {
  const model::ad_break* pause = break_of(request);
  return pause == nullptr ||
         (ready.ads == ads_due(request, *pause) && (!ready.ads || played_from_start(request, ready.ads)) &&
          decisions_.knows_pod(request.viewer->place.session.session, *pause));
}

void segment_handler::note_ads_sent(const segment_request& request, const render::delivery& ready) {
  if (!ready.body.empty() && break_of(request) != nullptr && track_carries_ads(request)) {
    request.viewer->ads.note(request.number, request.is_audio(), static_cast<bool>(ready.ads));
    if (ready.ads && request.may_earn && !request.is_audio()) {
      request.viewer->begun.note_begun(first_of_ad(request, ready.ads));
    }
  }
}

bool segment_handler::has_right_ads(const segment_request& request, const render::delivery& ready) const {
  return ready.ads == ads_for(request) && (request.viewer->quorum_lost || !awaits_ads(request));
}

// Another edge is taken to have sent what was due. If it did not, an ad still decodes, by its lead-in.
bool segment_handler::follows_earlier_parts(const segment_request& request,
                                            const render::delivery& ready) const {
  const model::ad_break* pause = request.part > 1 && !request.is_audio() ? break_of(request) : nullptr;
  if (pause == nullptr) {
    return true;
  }
  const std::optional<ad_window> sent = request.earlier_parts().ads_in(request.number);
  return ready.ads == (sent ? sent : ads_due(request, *pause));
}

}  // namespace touchline::edge
