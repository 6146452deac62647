// Which ads, if any, take the place of the match in one response.
#include "ads/breaks.h"
#include "ads/pod.h"
#include "edge/delivery/segment_handler.h"
#include "edge/routes/join_handler.h"

namespace touchline::edge {
namespace {

/// How long a request that may have overtaken others waits for them.
constexpr millis overtaking_ms = 300;
/// In place of a missed ad, it withdraws the last.
constexpr segment_number no_ad = ~segment_number{0};

/// Null unless the segment is in a break, and the session gets ads. It lasts until the feed next changes.
const model::ad_break* break_of(const session_claims& session, const feed::match& match,
                                segment_number number, const feed::held_seal* held) {
  // Until the segment is sealed, the catalogue is the best guess.
  const model::ad_break& pause =
      held != nullptr ? held->sealed.ad_break() : match.info.choices().advertising().latest_break();
  return ads::covers(pause, number) && !session.sponsors.allows_none() ? &pause : nullptr;
}

const model::ad_break* break_of(const segment_request& request) {
  if (!request.match->info.choices().advertising().has_latest_break()) {
    return nullptr;
  }
  return break_of(request.viewer->place.session, *request.match, request.number,
                  request.segment_exists() ? request.seal().get() : nullptr);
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

/// The viewer was sent the match for a part of that ad.
bool missed_start(const segment_request& request, const ad_window& due) {
  return request.viewer->ads.had_any(ads_sent::content::match, first_of_ad(request, due), request.number);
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

void segment_handler::follow_play(const session_request& request, viewer_slot& viewer,
                                  segment_number number) {
  const model::ad_break* pause =
      request.match.info.choices().advertising().has_latest_break()
          ? break_of(request.session, request.match, number, request.match.find_or_open(number).get())
          : nullptr;
  const std::optional<segment_range> passed = viewer.begun.note_request(
      number, pause != nullptr ? std::optional(pause->first_segment()) : std::nullopt, edge_.clock.now_ms(),
      request.match.newest_seal().duration_ms());
  const session_id session = request.session.session;
  if (!passed || viewer.quorum_lost) {
    return;
  }
  skips_in_doubt_.try_emplace(session);
  const auto settle = [this, session] {
    if (const auto waiting = skips_in_doubt_.extract(session)) {
      for (const auto& go_on : waiting.mapped()) {
        go_on();
      }
    }
  };
  edge_.sessions.is_only_served_here(request.session, [=, this](bool only_here) {
    viewer_slot* still = only_here ? edge_.viewers.find(session) : nullptr;
    if (still != nullptr) {
      still->begun.note_skip(*passed);
    }
    const bool may_have_overtaken = still != nullptr && number - passed->first < ads_begun::reordering &&
                                    !still->begun.has_had(passed->first, number, false);
    edge_.clock.after(may_have_overtaken ? overtaking_ms : 0, settle);
  });
}

bool segment_handler::has_missed(const segment_request& request, const ad_window& due) const {
  const std::optional<segment_number> missed = edge_.sessions.missed_ad(request.viewer->lease);
  return missed >= first_of_ad(request, due) && missed <= request.number;
}

bool segment_handler::played_from_start(const segment_request& request, const ad_window& due) const {
  const session_claims& session = request.viewer->place.session;
  const segment_number first = first_of_ad(request, due);
  const segment_number joined = session.joined != 0 || session.first_receipt == 0
                                    ? session.joined
                                    : session.first_receipt + max_receipts_before_join;
  const bool ran_at_join =
      first + max_receipts_before_join < joined && joined <= request.number + max_receipts_before_join;
  return !missed_start(request, due) &&
         !request.viewer->ads.had_any(ads_sent::content::slate, first, request.number) &&
         request.viewer->begun.has_had(first, request.number, !ran_at_join && !has_missed(request, due));
}

void segment_handler::when_ads_known(const session_claims& session, const feed::match& match,
                                     segment_number number, std::function<void()> done) {
  const model::ad_break* pause = break_of(session, match, number, match.find_or_open(number).get());
  if (pause != nullptr && decisions_.is_awaited(session, match.info.choices().advertising(), *pause)) {
    decisions_.await(session, match, *pause, std::move(done));
  } else {
    done();
  }
}

bool segment_handler::shows_ads(const session_claims& session, const feed::match& match,
                                segment_number number) const {
  const auto held = match.find_or_open(number);
  const model::ad_break* pause = break_of(session, match, number, held.get());
  if (pause == nullptr) {
    return false;
  }
  const model::advertising& all = match.info.choices().advertising();
  const auto pod = decisions_.pod_of(session, all, *pause);
  const ad_window due =
      ads::window_of(all, *pause, pod ? *pod : ads::planned_pod(all, *pause, session), number);
  const bool can_show =
      due && cache_.creatives().can_show({.match = session.match, .sequence = number, .ads = due}, all,
                                         held ? held->sealed : match.newest_seal());
  const viewer_slot* viewer = edge_.viewers.find(session.session);
  if (viewer == nullptr) {
    return can_show;
  }
  return viewer->ads.had_ad(number, false)
      .value_or(can_show && viewer->cdn.source != video_source::cdn &&
                (due.count > 1 || !viewer->ads.had_any(ads_sent::content::match,
                                                       ads::first_segment_of(all, due, number), number)));
}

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
  const session_claims& session = request.viewer->place.session;
  return pause != nullptr &&
         (skips_in_doubt_.contains(session.session) ||
          decisions_.is_awaited(session, request.match->info.choices().advertising(), *pause));
}

void segment_handler::ask_for_ads(const segment_request& request, std::function<void()> done) {
  const model::ad_break* pause = break_of(request);
  const session_claims& session = request.viewer->place.session;
  if (const auto doubt = skips_in_doubt_.find(session.session); doubt != skips_in_doubt_.end()) {
    doubt->second.push_back(done);
  }
  if (pause != nullptr &&
      decisions_.is_awaited(session, request.match->info.choices().advertising(), *pause)) {
    decisions_.await(session, *request.match, *pause, std::move(done));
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
  const model::ad_break* pause = break_of(request);
  if (ready.body.empty() || pause == nullptr || !track_carries_ads(request)) {
    return;
  }
  viewer_slot& viewer = *request.viewer;
  const ads_sent::content without_ad = ready.slate ? ads_sent::content::slate : ads_sent::content::match;
  viewer.ads.note(request.number, request.is_audio(), ready.ads ? ads_sent::content::ad : without_ad);
  if (request.is_audio()) {
    return;
  }
  if (ready.ads && request.may_earn) {
    if (has_missed(request, ready.ads)) {  // it has gone back to the start
      edge_.sessions.note_missed_ad(viewer.lease, no_ad, true);
    }
  } else if (const std::optional<ad_window> due = ads_due(request, *pause); !due || *due) {
    // A CDN's viewers all miss each ad together, so they wait for their usual round.
    edge_.sessions.note_missed_ad(viewer.lease, due ? first_of_ad(request, *due) : request.number,
                                  !request.by_cdn);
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
