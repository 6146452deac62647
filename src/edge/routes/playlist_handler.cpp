#include "edge/routes/playlist_handler.h"

#include <fmt/format.h>

#include "admin/numbers.h"
#include "edge/access.h"
#include "edge/balancing.h"
#include "edge/cdn/cdn_overflow.h"
#include "edge/delivery/availability.h"
#include "edge/routes/join_handler.h"
#include "edge/routes/key_routes.h"
#include "edge/routes/match_lookup.h"
#include "edge/served_init.h"
#include "manifest/hls.h"
#include "manifest/targets.h"
#include "media/track_details.h"
#include "model/key_schedule.h"
#include "model/tracks.h"
#include "util/bytes.h"

namespace touchline::edge {
namespace {

constexpr std::string_view playlist_type = "application/vnd.apple.mpegurl";
constexpr std::size_t max_blocked = 50'000;

bool satisfied(const feed::match& match, std::uint64_t until_segment, std::optional<std::uint64_t> part) {
  return (part ? manifest::lists_part(match, until_segment, *part) : until_segment < match.next()) ||
         match.info.ended_ms() != 0;
}

bool is_stalled(const feed::match& match, millis now_ms) {
  constexpr millis jitter_ms = 1000;
  return !match.seals.empty() &&
         now_ms - match.seals.back()->arrived_local_ms > match.newest_seal().duration_ms() + jitter_ms;
}

bool uses_init(const feed::match& match, track_id track, const std::string& hash) {
  return !hash.empty() && std::ranges::any_of(match.seals, [&](const auto& held) {
    // A playlist may name another rendition's.
    const auto is_its = [&](const model::track& each) { return each.media().init_hash() == hash; };
    return std::ranges::any_of(held->sealed.tracks(), is_its) ||
           (model::has_track(held->sealed, track) && model::init_hash(held->sealed, track) == hash);
  });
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

}  // namespace

void playlist_handler::mark_stock_player(const session_request& request) const {
  viewer_slot* viewer = edge_.viewers.find(request.session.session);
  // A player that remembers redirects says so.
  if (viewer != nullptr && !request.http.parameter("movable")) {
    viewer->uses_playlist = true;
    viewer->place.movable = false;
    viewer->heard_ms = edge_.clock.now_ms();
    // It holds no request for a late segment, but reloads its playlist.
    if (is_stalled(request.match, viewer->heard_ms)) {
      edge_.sessions.note_waiting(viewer->lease);
    }
  }
}

listed_runs playlist_handler::sources_for(const session_id& session, cdn_use use,
                                          const feed::match& match) const {
  if (use ==
      cdn_use::failed) {  // such a player keeps the names that it has, and is given URLs with its segments
    return {{0, video_source::lowest}};
  }
  viewer_slot* viewer = edge_.viewers.find(session);
  if (viewer == nullptr || !viewer->uses_playlist || edge_.sessions.ended(viewer->lease)) {
    return {};
  }
  // Parts are not cached.
  const listed_runs& runs = edge_.cdn.list(*viewer, viewer->parts ? cdn_use::cannot : use, match);
  if (viewer->cdn.source == video_source::cdn) {  // it asks for nothing else here
    edge_.sessions.note_fetch(viewer->lease);
    viewer->visit.note_request(edge_.clock.now_ms());
    edge_.viewers.stop_expecting(*viewer);
  }
  return runs;
}

void playlist_handler::find_choice(const session_claims& session, const feed::match& match,
                                   std::function<void(combination)> done) const {
  const viewer_slot* viewer = edge_.viewers.find(session.session);
  const combination known =
      viewer != nullptr ? edge_.sessions.last_known(viewer->lease).choice : session.first_choice;
  if ((viewer != nullptr && edge_.sessions.leased(viewer->lease, edge_.clock.now_ms())) ||
      !manifest::has_choice_of_sound(match)) {
    done(known);
    return;
  }
  edge_.sessions.read(session, [known, done = std::move(done)](const sessions::preferences_result& now) {
    done(now.status == sessions::outcome::confirmed ? now.chosen.choice : known);
  });
}

// A player reads its master only once, and only a seal says which tracks there are.
void playlist_handler::master(const session_request& request) {
  mark_stock_player(request);
  const feed::match& match = request.match;
  hold_until(match, 0, std::nullopt, request.reply,
             [this, &match, player = quirks_of(request.http), session = request.session,
              reply = request.reply, shared_url = edge_.urls.shared_url_of(request.http)] {
               find_choice(session, match, [=, this, &match](combination choice) {
                 send_master(reply, session, match, player, shared_url, choice);
               });
             });
}

void playlist_handler::send_master(const http::response_handle& reply, const session_claims& session,
                                   const feed::match& match, player_quirks player,
                                   std::string_view shared_url, combination choice) {
  auto urls = edge_.urls.on(session, edge_.placement.route(session, edge_.view.self()));
  if (!shared_url.empty()) {
    urls.insert(urls.begin(), edge_.urls.under(shared_url, session));
  }
  // Only a page's script is known to leave the other entries alone until it needs them.
  if (urls.size() > 1 && (player.takes_one_url || (!shared_url.empty() && !player.in_page))) {
    urls.resize(1);
  }
  // hls.js shuns an entry for five minutes once it has failed, and stops when none is left.
  if (urls.size() > 1 && player.in_browser) {
    const auto again = urls;
    urls.insert(urls.end(), again.begin(), again.end());
  }
  // Other players keep the whole ladder, and so have the top rung again as soon as the link has room.
  const auto withdrawn = [&](track_id track) {
    return player.keeps_init && edge_.renditions.is_withdrawn(match, track);
  };
  const auto& languages = match.info.choices().languages();
  const manifest::presentation offered = manifest::present(
      match,
      {choice.language < languages.size() ? languages[choice.language] : std::string_view(), withdrawn});
  const manifest::playlist_urls listed{
      .sessions = std::move(urls),
      .from = player.in_page ? first_listed_for_script(match, session) : 0,
      .marks_alternatives = player.reads_default_from_init,
      .asks_for_clear_key = player.needs_clear_key && model::makes_own_keys(match.info.choices())};
  reply.respond({.content_type = playlist_type,
                 .headers = http::no_store,
                 .body = manifest::master_playlist(offered, listed)});
}

void playlist_handler::live(const session_request& request) {
  mark_stock_player(request);
  const auto wanted = admin::parse_number(request.http.parameter("_HLS_msn").value_or("0"));
  const auto part = admin::parse_number(request.http.parameter("_HLS_part").value_or(""));
  const player_quirks player = quirks_of(request.http);
  const form listed{.track = request.track,
                    .keeps_init = player.keeps_init,
                    .alternative = request.http.parameter("alternative") == "1",
                    .clear_key = player.needs_clear_key,
                    .from = admin::parse_number(request.http.parameter("from").value_or("0")).value_or(0),
                    .since = admin::parse_number(request.http.parameter("since").value_or(""))};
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
    return !wanted || (!satisfied(match, *wanted, part) && *wanted > newest(match) + 2);
  };
  if (!wanted || is_out_of_reach()) {
    refuse_once_confirmed(
        edge_, request.reply, 400,
        fmt::format("'_HLS_msn' must be a segment number at most two past the newest, {}.", newest(match)),
        is_out_of_reach);
    return;
  }
  const bool move_on =
      !edge_.urls.shared_url_of(request.http).empty() && should_move_on(edge_, request.session);
  hold_until(match, *wanted, part, request.reply,
             [this, &match, listed, move_on, reply = request.reply, session = request.session,
              country = request.country, use = edge_.cdn.use_by(edge_, request)] {
               // The viewer's rights may have ended while the request was held.
               const bool allowed =
                   use != cdn_use::cannot && !is_revoked(edge_, session) &&
                   may_fetch_elsewhere(edge_,
                                       {.http = {}, .session = session, .match = match, .country = country});
               form now = listed;
               now.sources = sources_for(session.session, allowed ? use : cdn_use::cannot, match);
               send(reply, match, now, move_on);
             });
}

void playlist_handler::hold_until(const feed::match& match, std::uint64_t segment,
                                  std::optional<std::uint64_t> part, const http::response_handle& reply,
                                  std::function<void()> answer) {
  if (!satisfied(match, segment, part) && edge_.feed_waiters.size() >= max_blocked) {
    reply.problem(503, "Too many playlist requests are waiting here. Ask the next URL.");
    return;
  }
  edge_.feed_waiters.wait(
      [this, &match, segment, part, reply] {
        return satisfied(match, segment, part) || edge_.outage.cut_off() || !reply.open();
      },
      default_hold_ms(match),
      [this, &match, segment, part, reply, answer = std::move(answer)] {
        if (satisfied(match, segment, part)) {
          answer();
        } else if (edge_.outage.cut_off()) {
          refuse_not_current(reply);
        } else {
          reply.problem(503, "That segment has not come yet. Ask again.", "Retry-After: 1\r\n");
        }
      });
}

void playlist_handler::init(const session_request& request) {
  if (const model::seal& newest = request.match.newest_seal();
      edge_.cdn.use_by(edge_, request) == cdn_use::by_header && request.http.query == "cdn=1" &&
      edge_.cdn.can_point_to(newest)) {
    edge_.cdn.redirect(request.reply, newest, request.track, true);
    return;
  }
  std::optional<model::content_key> key;
  if (!find_key_of_init(edge_, request, key)) {
    return;
  }
  const auto answer = [reply = request.reply,
                       alternative = request.http.parameter("alternative") == "1"](shared_bytes bytes) {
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
  } else if (uses_init(request.match, request.track, hash)) {
    read_served_init(edge_, request.match, hash, std::move(key), answer);
  } else {
    refuse_once_confirmed(
        edge_, request.reply, 404,
        "There is no such initialisation segment. Use the name in the playlist, once one is published.",
        [&match = request.match, track = request.track, hash, init = request.match.newest_init] {
          return !uses_init(match, track, hash) && match.newest_init == init;
        });
  }
}

void playlist_handler::match_changed(const feed::match& match) {
  playlists_.erase(match.info.id());
}

manifest::segment_list playlist_handler::list(const feed::match& match, const form& wanted, std::size_t most,
                                              std::size_t least) const {
  const auto source_of = [&wanted](segment_number number) {
    const auto after = std::ranges::upper_bound(wanted.sources, number, {}, &listed_run::first);
    return after == wanted.sources.begin() ? video_source::edge : std::prev(after)->source;
  };
  const auto stand_in = [&](segment_number number) {
    const video_source source = source_of(number);
    if (wanted.keeps_init || source == video_source::cdn) {
      return wanted.track;
    }
    return source == video_source::lowest ? lowest_rendition(match, number, wanted.track)
                                          : edge_.renditions.track_for(match, number, wanted.track);
  };
  manifest::segment_list listed = manifest::list_segments(match, {wanted.track, stand_in, most, least});
  for (manifest::listed_segment& each : listed.segments) {
    if (!each.open && !each.gap && source_of(each.number) == video_source::cdn) {
      each.url = edge_.cdn.url_of(match.find(each.number)->sealed, each.served);
    }
  }
  return listed;
}

void playlist_handler::send(const http::response_handle& reply, const feed::match& match, const form& wanted,
                            bool move_on) {
  const auto count_from = [&](std::uint64_t first) -> std::size_t {
    return first < match.next() ? std::min<std::size_t>(match.next() - first, match.seals.size()) : 1;
  };
  const std::size_t most = count_from(wanted.from);
  const std::size_t least = wanted.since ? count_from(*wanted.since) : 0;
  shared_bytes& text = playlists_[match.info.id()][{wanted.track, wanted.keeps_init, wanted.alternative,
                                                    wanted.clear_key, most, least, wanted.sources}];
  if (!text) {
    text = share(manifest::media_playlist(
        list(match, wanted, most, least), wanted.alternative,
        wanted.clear_key ? manifest::key_tags::drm_systems : manifest::key_tags::identity));
  }
  const cluster::node_entry& self = edge_.view.node(edge_.view.self());
  const std::string headers = fmt::format(
      "{}Touchline-Node: {}\r\nTouchline-Site: {}\r\n{}", http::no_store, self.name(),
      edge_.view.map().sites(static_cast<int>(self.site())).name(), move_on ? move_on_headers : "");
  reply.respond(
      {.content_type = playlist_type, .headers = headers, .tail = text, .read_next_promptly = true});
}

}  // namespace touchline::edge
