#include "edge/routes/playlist_handler.h"

#include <fmt/format.h>

#include "admin/numbers.h"
#include "edge/balancing.h"
#include "edge/cdn/cdn_overflow.h"
#include "edge/delivery/availability.h"
#include "edge/delivery/segment_query.h"
#include "edge/rewind/recall.h"
#include "edge/routes/join_handler.h"
#include "edge/routes/kept_request.h"
#include "edge/routes/key_routes.h"
#include "edge/routes/match_lookup.h"
#include "edge/routes/stock_players.h"
#include "edge/served_init.h"
#include "manifest/hls.h"
#include "manifest/subtitles.h"
#include "manifest/targets.h"
#include "media/track_details.h"
#include "model/key_schedule.h"
#include "model/tracks.h"
#include "util/bytes.h"

namespace touchline::edge {
namespace {

constexpr std::string_view playlist_type = "application/vnd.apple.mpegurl";

bool uses_init(const feed::match& match, const std::string& hash) {
  return !hash.empty() &&
         nullptr != find_seal(match, [&](const model::seal& sealed) {
           // A playlist may name another rendition's.
           const auto is_its = [&](const model::track& each) { return each.media().init_hash() == hash; };
           return std::ranges::any_of(sealed.tracks(), is_its) || sealed.init_hash() == hash;
         });
}

/// Stands for the live encoder's tracks and subtitles. A player that sees it change can read the master
/// again.
std::string tracks_header(const feed::match& match) {
  std::string marks;
  for (const model::track& each : match.newest_seal().tracks()) {
    marks += each.absent() ? '-' : 't';
  }
  for (const model::subtitles& each : match.newest_seal().subtitles()) {
    marks += each.track().absent() ? '-' : 's';
  }
  return marks.empty() ? "" : fmt::format("Touchline-Tracks: {}\r\n", marks);
}

/// How much a young match's playlists lack for VLC to start its usual 15 s behind. It passes over the first
/// two segments.
millis unlisted_ms(const feed::match& match) {
  millis lacking_ms = 15'000 + (2 * manifest::usual_segment_ms(match));
  for (const auto& held : match.seals) {
    lacking_ms -= held->sealed.duration_ms();
  }
  return match.info.ended_ms() == 0 ? std::max<millis>(lacking_ms, 0) : 0;
}

/// video.js starts three target durations behind whatever the playlists say. Where that is before the
/// session's first receipt, its playlists begin there, and grow. Otherwise this is 0.
segment_number first_listed_for_script(const feed::match& match, const session_claims& session) {
  constexpr segment_number earning = max_receipts_before_join + 1;
  const bool starts_too_early = match.info.ended_ms() == 0 && !manifest::is_low_latency(match) &&
                                3 * millis{manifest::target_duration_s(match)} >
                                    (earning * manifest::usual_segment_ms(match) + 500) / 1000;
  return starts_too_early
             ? std::min(session.first_receipt, match.next() - std::min<segment_number>(match.next(), 3))
             : 0;
}

/// An edge that is cut off may not know the viewer's latest language, and another probably does.
bool left_to_another(const edge_context& edge, const session_request& request) {
  if (!edge.outage.cut_off() || !manifest::depends_on_language(request.match) ||
      request.http.parameter("hops")) {
    return false;
  }
  if (request.http.parameter("movable") || !edge.urls.shared_url_of(request.http).empty()) {
    refuse_not_current(request.reply);
    return true;
  }
  const std::vector<node_id> route = edge.placement.route(request.session, edge.view.self());
  const auto other = std::ranges::find_if(
      route, [&edge](node_id each) { return each != edge.view.self() && edge.view.knows(each); });
  if (other == route.end()) {
    return false;
  }
  edge.urls.redirect(request.reply, request.session, *other, "master.m3u8",
                     redirected_query(request.http.query, 1));
  return true;
}

/// hls.js never ends if it learns that a segment is the last while that is entering its buffer, as it would
/// from a match that is ended at once. So a page hears of the end when the next segment would have come.
millis early_end_ms(const feed::match& match, std::uint64_t awaited, millis now_ms) {
  return awaited < match.next() || match.seals.empty()
             ? 0
             : match.seals.back()->arrived_local_ms + manifest::usual_segment_ms(match) - now_ms;
}

}  // namespace

// A player reads its master only once, and only a seal says which tracks there are.
void playlist_handler::master(const session_request& request) {
  mark_stock_player(edge_, request);
  std::optional<segment_number> start;
  if (!read_start(request, start)) {
    return;
  }
  const auto kept = std::make_shared<const kept_request>(request);
  const auto with_choice = [this, kept, start](combination choice) {
    if (left_to_another(edge_, kept->get())) {
      return;
    }
    const feed::match& match = kept->get().match;
    const std::optional<segment_number> from = start_of(match, start);
    if (!from || match.newest_seal().tracks_size() + match.newest_seal().subtitles_size() == 0) {
      send_master(kept->get(), choice, from, nullptr);
      return;
    }
    timelines_.read(match, {*from, *from, true}, [=, this, &match](const feed::match* oldest) {
      oldest != nullptr ? send_master(kept->get(), choice, from, &oldest->newest_seal())
                        : refuse(kept->get().reply, availability::archived, match);
    });
  };
  hold_until(edge_, request, 0, std::nullopt, [this, kept, with_choice] {
    const session_request asked = kept->get();
    const auto go_on = [this, kept, with_choice] {
      find_choice(edge_, kept->get().session, kept->get().match, with_choice);
    };
    if (!quirks_of(asked.http).needs_full_list) {
      go_on();
      return;
    }
    edge_.feed_waiters.wait(
        [&match = asked.match, reply = asked.reply] { return unlisted_ms(match) == 0 || !reply.open(); },
        std::min(unlisted_ms(asked.match), max_hold_ms), go_on);
  });
}

void playlist_handler::send_master(const session_request& request, combination choice,
                                   std::optional<segment_number> start, const model::seal* first) {
  const feed::match& match = request.match;
  const player_quirks player = quirks_of(request.http);
  auto urls = urls_for(edge_, request.session, player, edge_.urls.shared_url_of(request.http));
  // hls.js shuns an entry for five minutes once it has failed, and stops when none is left.
  if (urls.size() > 1 && player.in_browser) {
    const auto again = urls;
    urls.insert(urls.end(), again.begin(), again.end());
  }
  // Other players keep the whole ladder, and so have the top rung again as soon as the link has room.
  const auto withdrawn = [&](track_id track) {
    return player.keeps_init && edge_.renditions.is_withdrawn(match, track);
  };
  const manifest::presentation offered = manifest::present(
      match, {language_tag(match, choice.language), withdrawn,
              first != nullptr ? std::optional(manifest::selection_from(match, *first)) : std::nullopt});
  const manifest::playlist_urls listed{
      .sessions = std::move(urls),
      .from = player.in_page && !start ? first_listed_for_script(match, request.session) : 0,
      .start = start,
      .until = start && match.info.ended_ms() != 0 ? std::optional(newest(match)) : std::nullopt,
      .marks_alternatives = player.reads_default_from_init,
      .asks_for_clear_key = player.needs_clear_key && model::makes_own_keys(match.info.choices())};
  http::shared_text(manifest::master_playlist(offered, listed))
      .send(request.reply,
            {.content_type = playlist_type, .headers = tracks_header(match).append(http::no_store)},
            player.accepts_gzip);
}

void playlist_handler::live(const session_request& request, manifest::list_content content) {
  mark_stock_player(edge_, request);
  const auto wanted = admin::parse_number(request.http.parameter("_HLS_msn").value_or("0"));
  const auto part = admin::parse_number(request.http.parameter("_HLS_part").value_or(""));
  const player_quirks player = quirks_of(request.http);
  const bool shared = !edge_.urls.shared_url_of(request.http).empty();
  form listed{
      .track = request.track,
      .content = content,
      .gzip = player.accepts_gzip,
      // The next edge under a shared URL could not know which rendition this one had let stand in.
      .keeps_init = player.keeps_init || shared,
      .alternative = request.http.parameter("alternative") == "1",
      .clear_key = player.needs_clear_key,
      .for_script = player.in_page,
      .from = admin::parse_number(request.http.parameter("from").value_or("0")).value_or(0),
      .since = admin::parse_number(request.http.parameter("since").value_or("")),
      .delta = request.http.parameter("_HLS_skip") == "YES" || request.http.parameter("_HLS_skip") == "v2",
      .until = admin::parse_number(request.http.parameter("until").value_or("")).value_or(UINT32_MAX),
      .lowest = edge_.cdn.use_by(edge_, request) == cdn_use::failed};
  if (!read_start(request, listed.start)) {
    return;
  }
  const feed::match& match = request.match;
  if (request.http.parameter("_HLS_part") && !request.http.parameter("_HLS_msn")) {
    request.reply.problem(400,
                          "'_HLS_part' needs '_HLS_msn', the number of the segment that it is a part of.");
    return;
  }
  if (edge_.outage.cut_off()) {  // its playlist could be behind one that the player has seen elsewhere
    refuse_not_current(request.reply);
    return;
  }
  const auto is_out_of_reach = [&match, wanted, part] {
    return !wanted || (!has_come(match, *wanted, part) && *wanted > newest(match) + 2);
  };
  if (!wanted || is_out_of_reach()) {
    refuse_once_confirmed(
        edge_, request.reply, 400,
        fmt::format("'_HLS_msn' must be a segment number at most two past the newest, {}.", newest(match)),
        is_out_of_reach);
    return;
  }
  const bool move_on = shared && should_move_on(edge_, request.session);
  const bool of_subtitles = content.of == manifest::list_content::type::subtitles;
  const auto answer = [this, &match, listed, move_on, reply = request.reply] {
    send(reply, match, listed, move_on);
  };
  const bool is_stock_page = player.in_page && !request.http.parameter("movable");
  hold_until(edge_, request, of_subtitles ? manifest::seal_completing_subtitles(match, *wanted) : *wanted,
             content.is_media() ? part : std::nullopt,
             [this, &match, awaited = *wanted, is_stock_page, answer, reply = request.reply] {
               const millis hold_ms = is_stock_page && match.info.ended_ms() != 0
                                          ? early_end_ms(match, awaited, edge_.clock.now_ms())
                                          : 0;
               hold_ms > 0 ? edge_.feed_waiters.wait([reply] { return !reply.open(); }, hold_ms, answer)
                           : answer();
             });
}

void playlist_handler::init(const session_request& request) {
  if (edge_.cdn.use_by(edge_, request) == cdn_use::by_header && request.http.query == "cdn=1" &&
      !request.match.seals.empty()) {
    const model::seal& newest = request.match.newest_seal();
    auto object = shared_object::of(newest, {request.match.info.id(), newest.number(), request.track});
    object.init = true;
    const cdn_pointers& cdns = edge_.cdn.pointers();
    const std::string url = cdns.url_of(cdns.cdn_for(request.session.session, {}), object, edge_.view.self());
    request.reply.respond({.status = 307, .headers = fmt::format("Location: {}\r\n{}", url, http::no_store)});
    return;
  }
  std::optional<model::content_key> key;
  if (!find_key_of_init(edge_, request, key)) {
    return;
  }
  const auto answer = [reply = request.reply, alternative = request.http.parameter("alternative") ==
                                                            "1"](const shared_bytes& bytes) {
    if (bytes) {
      reply.respond({.content_type = "video/mp4",
                     .headers = http::no_store,
                     .tail = alternative ? share(media::as_alternative(*bytes)) : bytes});
    } else {
      reply.problem(503, "This machine could not get that initialisation segment. Ask the next URL.");
    }
  };
  const auto version = request.http.parameter("v");
  const std::string hash = version ? util::from_hex(*version).value_or("")
                                   : model::init_hash(request.match.newest_seal(), request.track);
  if (!version && request.track == 0 && request.match.newest_init) {
    read_served_init(edge_, request.match, std::nullopt, std::move(key), answer);
  } else if (uses_init(request.match, hash)) {
    read_served_init(edge_, request.match, hash, std::move(key), answer);
  } else {
    refuse_once_confirmed(
        edge_, request.reply, 404,
        "There is no such initialisation segment. Use the name in the playlist, once one is published.",
        [&match = request.match, hash, init = request.match.newest_init] {
          return !uses_init(match, hash) && match.newest_init == init;
        });
  }
}

void playlist_handler::match_changed(const feed::match& match) {
  playlists_.erase(match.info.id());
}

manifest::segment_list playlist_handler::list(const feed::match& match, const form& wanted, std::size_t most,
                                              std::size_t least) const {
  const auto stand_in = [&](segment_number number) {
    if (wanted.keeps_init || !wanted.content.is_media()) {
      return wanted.track;
    }
    return wanted.lowest ? lowest_rendition(match, number, wanted.track)
                         : edge_.renditions.track_for(match, number, wanted.track);
  };
  return manifest::list_segments(match, {wanted.track, stand_in, most, least});
}

void playlist_handler::send(const http::response_handle& reply, const feed::match& match, const form& wanted,
                            bool move_on) {
  const auto keys = wanted.clear_key ? manifest::key_tags::drm_systems : manifest::key_tags::identity;
  const auto respond = [this, reply, &match, move_on, gzip = wanted.gzip](http::shared_text* text) {
    if (text == nullptr) {
      refuse(reply, availability::archived, match);
      return;
    }
    text->send(reply,
               {.content_type = playlist_type,
                .headers = reload_headers(edge_, move_on) + tracks_header(match),
                .read_next_promptly = true},
               gzip);
  };
  if (wanted.start && !match.seals.empty()) {
    long_playlists_.get(
        match,
        {*wanted.start, static_cast<segment_number>(std::min<std::uint64_t>(wanted.until, UINT32_MAX)),
         wanted.delta, wanted.track, wanted.content, wanted.alternative, keys, wanted.for_script},
        respond);
    return;
  }
  const auto count_from = [&](std::uint64_t first) -> std::size_t {
    return first < match.next() ? std::min<std::size_t>(match.next() - first, match.seals.size()) : 1;
  };
  const std::size_t most = count_from(wanted.from);
  const std::size_t least = wanted.since ? count_from(*wanted.since) : 0;
  auto& text =
      playlists_[match.info.id()][{wanted.track, wanted.content, wanted.keeps_init, wanted.alternative,
                                   wanted.clear_key, wanted.for_script, most, least, wanted.lowest}];
  if (!text) {
    manifest::segment_list listed = manifest::derived_list(list(match, wanted, most, least), wanted.content);
    listed.for_script = wanted.for_script;
    text.emplace(manifest::media_playlist(listed, wanted.alternative, keys));
  }
  respond(&*text);
}

}  // namespace touchline::edge
