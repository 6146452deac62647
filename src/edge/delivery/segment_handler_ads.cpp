// What one response shows, and above all which ads, if any, take the place of the match.
#include "ads/breaks.h"
#include "ads/pod.h"
#include "edge/delivery/segment_handler.h"

namespace touchline::edge {
namespace {

/// Long enough to fetch all the ads that a match can hold.
constexpr millis catching_up_ms = 90'000;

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

/// A segment's later parts would not decode unless they followed the earlier ones.
bool takes_ads(const segment_request& request) {
  if (request.part > 1 && !request.is_audio()) {
    if (const std::optional<ad_window> begun = request.earlier_parts().ads_in(request.number)) {
      return static_cast<bool>(*begun);
    }
  }
  return true;
}

}  // namespace

bool segment_handler::is_too_soon_for_ads(const segment_request& request) const {
  return edge_.clock.now_ms() - started_ms_ < catching_up_ms && request.hops == 0 &&
         break_of(request) != nullptr && cache_.creatives().is_catching_up(request.match->info.id());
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
  return due && std::ranges::all_of(due.shown(), [&](creative_id creative) {
           return ads::fits(all.creatives(creative), held ? held->sealed : match.newest_seal());
         });
}

std::optional<ad_window> segment_handler::ads_due(const segment_request& request,
                                                  const model::ad_break& pause) const {
  const model::advertising& all = request.match->info.choices().advertising();
  const auto pod = decisions_.pod_of(request.viewer->place.session, all, pause);
  return pod ? std::optional(ads::window_of(all, pause, *pod, request.number)) : std::nullopt;
}

content segment_handler::content_for(const segment_request& request) const {
  viewer_slot& viewer = *request.viewer;
  const model::catalogue& choices = request.match->info.choices();
  const model::seal& sealed = request.seal_or_guess();
  viewing who{viewer.place.session, edge_.sessions.last_known(viewer.lease).choice, request.country,
              request.needs_slate()};
  if (const model::ad_break* pause = break_of(request);
      pause != nullptr && !request.ads_failed && takes_ads(request)) {
    render::source_key key = request.key().source;
    key.ads = ads_due(request, *pause).value_or(ad_window{});
    who.ads = cache_.creatives().can_show(key, choices.advertising(), sealed) ? key.ads : ad_window{};
  }
  if (request.part > 1 && !request.is_audio()) {
    who.clean = request.earlier_parts().clean_in(request.number);
  }
  if (!who.clean && request.clean_failed) {
    who.clean = false;
  }
  return content_of(choices, sealed, request.number, request.track, who, viewer.turn);
}

bool segment_handler::awaits_ads(const segment_request& request) const {
  const model::ad_break* pause = break_of(request);
  const session_claims& session = request.viewer->place.session;
  return pause != nullptr &&
         decisions_.is_awaited(session, request.match->info.choices().advertising(), *pause);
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
  return pause == nullptr || (ready.ads == ads_due(request, *pause) &&
                              decisions_.knows_pod(request.viewer->place.session.session, *pause));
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
