// Which ads, if any, take the place of the match in one response.
#include "ads/breaks.h"
#include "ads/pod.h"
#include "ads/tracking.h"
#include "edge/delivery/segment_handler.h"
#include "sessions/model/pictures_sent.h"

namespace touchline::edge {
namespace {

using past_check = segment_request::past_check;

/// How long the end of a short ad waits for a request for its start.
constexpr millis overtaking_ms = 300;
/// Long enough to fetch all the ads that a match can hold.
constexpr millis catching_up_ms = 90'000;
/// After that, video goes on without the replicas' word.
constexpr millis max_past_wait_ms = 400;

/// Null unless the segment is in a break, and the session gets ads, which none on a replay bill does.
/// It lasts until the feed next changes.
const model::ad_break* break_of(const session_claims& session, const feed::match& match,
                                segment_number number, const feed::held_seal* held) {
  // Until the segment is sealed, the catalogue is the best guess.
  const model::ad_break& pause =
      held != nullptr ? held->sealed.ad_break() : match.info.choices().advertising().latest_break();
  const bool gets_ads = !session.sponsors.allows_none() && match.info.replay_of() == 0;
  return gets_ads && ads::covers(pause, number) ? &pause : nullptr;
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

/// In place of an ad, from any edge. Of sound, an edge knows only what it has sent itself.
bool had_match_in(const viewer_slot& viewer, segment_number first, segment_number end) {
  return viewer.ads.had_any(ads_sent::content::match, first, end) ||
         (viewer.pictures && viewer.pictures->had_match_in(first, end));
}

/// The viewer was sent the match for a part of that ad.
bool missed_start(const segment_request& request, const ad_window& due) {
  return had_match_in(*request.viewer, first_of_ad(request, due), request.number);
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

/// From `first` on, the earliest segment before this one that its viewer has not had. A gap in the track
/// cannot be had.
std::optional<segment_number> first_lacking(const segment_request& request, segment_number first) {
  for (; first < request.number; ++first) {
    if (!request.viewer->pictures->has_had(first)) {
      if (const auto held = request.match->find(first);
          !held || !model::is_gap(held->sealed, request.track)) {
        return first;
      }
    }
  }
  return std::nullopt;
}

/// The requests for the segments from `lacking` on may yet come.
bool may_have_overtaken(const segment_request& request, segment_number lacking) {
  return request.number - lacking < sessions::side_by_side;
}

/// It is the end of an ad whose start the viewer has not had.
bool completes_unbegun_ad(const segment_request& request, const ad_window& due) {
  const model::advertising& all = request.match->info.choices().advertising();
  const segment_number first = first_of_ad(request, due);
  return due && ads::ends_ad(all, due) && first_lacking(request, first) == first;
}

/// Where that cannot be known, the viewer has the benefit of the doubt.
bool played_from_start(const segment_request& request, const ad_window& due, bool all_edges_report) {
  const viewer_slot& viewer = *request.viewer;
  const segment_number first = first_of_ad(request, due);
  if (!request.followed || missed_start(request, due) ||
      viewer.ads.had_any(ads_sent::content::slate, first, request.number)) {
    return false;
  }
  const std::optional<segment_number> lacking = first_lacking(request, first);
  if (!lacking) {
    return true;
  }
  return !viewer.pictures->has_missed(*lacking) &&
         ((may_have_overtaken(request, *lacking) && !completes_unbegun_ad(request, due)) ||
          request.past == past_check::unanswered || !all_edges_report);
}

}  // namespace

bool segment_handler::is_too_soon_for_ads(const segment_request& request) const {
  return edge_.clock.now_ms() - started_ms_ < catching_up_ms && request.hops == 0 && !request.by_cdn &&
         break_of(request) != nullptr && cache_.creatives().is_catching_up(request.match->info.id());
}

void segment_handler::follow_play(id which) {
  segment_request& request = *held_.find(which);
  viewer_slot& viewer = *request.viewer;
  request.past = past_check::settled;
  const bool can_be_ad = !request.match->info.choices().advertising().creatives().empty() &&
                         !request.head_only && track_carries_ads(request);
  request.followed = can_be_ad && !request.is_audio();
  const model::ad_break* pause = can_be_ad ? break_of(request) : nullptr;
  // Sound that comes first decides for the picture, so it too must know what earlier edges have sent.
  if (!request.followed && (pause == nullptr || viewer.pictures)) {
    return;
  }
  if (!viewer.pictures) {
    viewer.pictures = std::make_shared<sessions::pictures_sent>(edge_.clock.now_ms(),
                                                                viewer.joined_here || pause == nullptr);
    edge_.sessions.share_pictures(viewer.lease, viewer.pictures, nullptr);
  }
  if (!request.followed) {
    if (!viewer.quorum_lost) {
      await_past(which, 0);
    }
    return;
  }
  const bool jumps = !viewer.pictures->goes_on_at(request.number);
  const bool gets_ads = !request.by_cdn && !request.needs_slate();
  const bool needs_round = gets_ads ? !viewer.pictures->is_claimed_here(request.number) : jumps;
  viewer.pictures->request_began(request.number, gets_ads);
  if (viewer.quorum_lost) {
    request.past = past_check::unanswered;
  } else if (pause != nullptr && (needs_round || needs_past(request, *pause, jumps))) {
    const ad_window due = ads_due(request, *pause).value_or(ad_window{});
    const bool waits_for_start =
        completes_unbegun_ad(request, due) && may_have_overtaken(request, first_of_ad(request, due));
    await_past(which, waits_for_start ? overtaking_ms : 0);
  } else if (needs_round) {
    edge_.sessions.share_pictures(viewer.lease, viewer.pictures, nullptr);
  }
}

void segment_handler::await_past(id which, millis at_least_ms) {
  segment_request& request = *held_.find(which);
  request.past = past_check::awaited;
  const millis until_ms = edge_.clock.now_ms() + at_least_ms;
  edge_.sessions.share_pictures(request.viewer->lease, request.viewer->pictures, [this, which, until_ms] {
    edge_.clock.after(std::max<millis>(until_ms - edge_.clock.now_ms(), 0),
                      [this, which] { settle_past(which, past_check::settled); });
  });
  edge_.clock.after(max_past_wait_ms, [this, which] { settle_past(which, past_check::unanswered); });
}

/// Another edge may have sent what is lacking, or withheld what it claimed. If nobody has sent it, the next
/// must not take this one's claim for it.
bool segment_handler::needs_past(const segment_request& request, const model::ad_break& pause,
                                 bool jumps) const {
  const std::optional<ad_window> due = ads_due(request, pause);
  const segment_number first = due ? first_of_ad(request, *due) : pause.first_segment();
  const bool lacks = first_lacking(request, first).has_value();
  const bool may_count =
      !due || (*due && ads::counter_of(request.match->info.choices().advertising(), *due).has_value());
  return (lacks && jumps) ||
         (may_count && (lacks || request.viewer->pictures->awaits_word_of(first, request.number)) &&
          shows_ads(request.viewer->place.session, *request.match, request.number));
}

/// An edge of 0.6.0, which states no features, reports no pictures. Its viewers can have paused.
void segment_handler::note_old_edges() {
  if (!edge_.all_nodes_have(cluster::feature::stated_features) && edge_.feed.current()) {
    untold_pictures_until_ms_ = edge_.clock.now_ms() + sessions::picture_memory_ms;
  }
}

void segment_handler::settle_past(id which, past_check outcome) {
  segment_request* request = held_.find(which);
  if (request == nullptr || request->past == past_check::settled) {
    return;
  }
  request->past = outcome;
  if (const model::ad_break* pause = break_of(*request);
      pause != nullptr && request->followed && outcome == past_check::settled) {
    request->viewer->pictures->settle_past(pause->first_segment(), request->number);
  }
  if (request->now == step::await_lease) {
    ask_for_lease(which);
  }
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
                (due.count > 1 || !had_match_in(*viewer, ads::first_segment_of(all, due, number), number)));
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
         (request.past == past_check::awaited ||
          decisions_.is_awaited(session, request.match->info.choices().advertising(), *pause));
}

void segment_handler::ask_for_ads(const segment_request& request, std::function<void()> done) {
  const model::ad_break* pause = break_of(request);
  const session_claims& session = request.viewer->place.session;
  if (pause != nullptr &&
      decisions_.is_awaited(session, request.match->info.choices().advertising(), *pause)) {
    decisions_.await(session, *request.match, *pause, std::move(done));
  }
}

// The ledger keeps one receipt for a segment, and a different one could replace it. So in a break a segment
// earns what the viewer's pod says, or nothing.
bool segment_handler::may_earn(const segment_request& request, const render::delivery& ready) const {
  const model::ad_break* pause = break_of(request);
  const bool all_edges_report = edge_.clock.now_ms() >= untold_pictures_until_ms_;
  return pause == nullptr || (ready.ads == ads_due(request, *pause) &&
                              (!ready.ads || played_from_start(request, ready.ads, all_edges_report)) &&
                              decisions_.knows_pod(request.viewer->place.session.session, *pause));
}

void segment_handler::note_ads_sent(const segment_request& request, const render::delivery& ready) {
  if (request.head_only || !track_carries_ads(request)) {
    return;
  }
  viewer_slot& viewer = *request.viewer;
  const model::ad_break* pause = break_of(request);
  if (pause != nullptr) {
    const ads_sent::content without_ad = ready.slate ? ads_sent::content::slate : ads_sent::content::match;
    viewer.ads.note(request.number, request.is_audio(), ready.ads ? ads_sent::content::ad : without_ad);
  }
  if (!request.followed) {
    return;
  }
  const std::optional<ad_window> due = pause != nullptr ? ads_due(request, *pause) : ad_window{};
  const bool as_due = ready.ads || (due && !*due);
  viewer.pictures->note_sent(request.number, as_due, ready.slate);
  const bool spoils_ad = !as_due && (!due || !first_lacking(request, first_of_ad(request, *due)));
  if (spoils_ad || (ready.ads && viewer.pictures->is_unexpected(request.number))) {
    edge_.sessions.share_pictures(viewer.lease, viewer.pictures, nullptr);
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
