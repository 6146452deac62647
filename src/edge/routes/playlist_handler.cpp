#include "edge/routes/playlist_handler.h"

#include <fmt/format.h>

#include "admin/numbers.h"
#include "edge/delivery/availability.h"
#include "edge/routes/match_lookup.h"
#include "manifest/master_playlist.h"
#include "manifest/part_tags.h"
#include "manifest/playlists.h"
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

/// ffmpeg keeps the rendition that it starts with, and ignores any later EXT-X-MAP.
bool is_ffmpeg(const http::request& request) {
  return request.header("User-Agent").starts_with("Lavf/");
}

/// The players in a browser cannot be told apart, so each gets what any of them needs.
bool is_in_browser(const http::request& request) {
  return request.header("User-Agent").starts_with("Mozilla/");
}

/// ffmpeg and Chromium's own <video> never fail over. They take every variant for a rung, and would use other
/// sites with nothing wrong. No form of playlist stops that and still lets video.js fail over.
bool mistakes_fallbacks_for_rungs(const http::request& request) {
  const std::string_view agent = request.header("User-Agent");
  const bool from_media_element = !request.header("Range").empty();  // scripts ask for a playlist whole
  return is_ffmpeg(request) || (from_media_element && agent.find("Chrome/") != std::string_view::npos);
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

std::string_view playlist_handler::language_of(const session_claims& session,
                                               const feed::match& match) const {
  const viewer_slot* viewer = edge_.viewers.find(session.session);
  const combination choice =
      viewer != nullptr ? edge_.sessions.last_known(viewer->lease).choice : session.first_choice;
  const auto& languages = match.info.choices().languages();
  return choice.language < languages.size() ? languages[choice.language] : std::string_view();
}

// A player reads its master only once, and only a seal says which tracks there are.
void playlist_handler::master(const session_request& request) {
  mark_stock_player(request);
  const feed::match& match = request.match;
  const player_quirks player{.is_ffmpeg = is_ffmpeg(request.http),
                             .takes_one_url = mistakes_fallbacks_for_rungs(request.http),
                             .in_browser = is_in_browser(request.http)};
  hold_until(match, 0, std::nullopt, request.reply,
             [this, &match, player, session = request.session, reply = request.reply] {
               send_master(reply, session, match, player);
             });
}

void playlist_handler::send_master(const http::response_handle& reply, const session_claims& session,
                                   const feed::match& match, player_quirks player) {
  auto urls = edge_.urls.on(session, edge_.placement.route(session, edge_.view.self()));
  if (urls.size() > 1 && player.takes_one_url) {
    urls.resize(1);
  }
  // hls.js shuns an entry for five minutes once it has failed, and stops when none is left.
  if (urls.size() > 1 && player.in_browser) {
    const auto again = urls;
    urls.insert(urls.end(), again.begin(), again.end());
  }
  // video.js starts three target durations behind whatever the playlists say, which can be before the
  // session's first receipt.
  const segment_number first_wanted = player.in_browser ? session.first_receipt : 0;
  // Other players keep the whole ladder, and so have the top rung again as soon as the link has room.
  const auto withdrawn = [&](track_id track) {
    return player.is_ffmpeg && edge_.renditions.is_withdrawn(match, track);
  };
  reply.respond(
      {.content_type = playlist_type,
       .headers = http::no_store,
       .body = manifest::master_playlist(match, urls, language_of(session, match), withdrawn, first_wanted)});
}

void playlist_handler::live(const session_request& request) {
  mark_stock_player(request);
  const auto wanted = admin::parse_number(request.http.parameter("_HLS_msn").value_or("0"));
  const auto part = admin::parse_number(request.http.parameter("_HLS_part").value_or(""));
  const extent listed{.from = admin::parse_number(request.http.parameter("from").value_or("0")).value_or(0),
                      .since = admin::parse_number(request.http.parameter("since").value_or(""))};
  const feed::match& match = request.match;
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
  hold_until(match, *wanted, part, request.reply,
             [this, &match, listed, reply = request.reply, track = request.track,
              keeps_init = is_ffmpeg(request.http)] { send(reply, match, track, keeps_init, listed); });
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
  const auto answer = [reply = request.reply, &match = request.match](shared_bytes bytes) {
    if (bytes) {
      reply.respond({.content_type = "video/mp4",
                     .headers = http::no_store,
                     .tail = manifest::served_init(match.info.choices(), std::move(bytes))});
    } else {
      reply.problem(503, "This machine could not get that initialisation segment. Ask the next URL.");
    }
  };
  const auto version = request.http.parameter("v");
  const std::string hash = version ? util::from_hex(*version).value_or("")
                                   : model::init_hash(request.match.newest_seal(), request.track);
  if (!version && request.track == 0 && request.match.newest_init) {
    answer(request.match.newest_init);
  } else if (uses_init(request.match, request.track, hash)) {
    if (shared_bytes bytes = edge_.feed.held(hash)) {
      answer(std::move(bytes));
    } else {
      edge_.feed.fetch(hash, answer);
    }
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

void playlist_handler::send(const http::response_handle& reply, const feed::match& match, track_id track,
                            bool keeps_init, extent listed) {
  const auto count_from = [&](std::uint64_t first) -> std::size_t {
    return first < match.next() ? std::min<std::size_t>(match.next() - first, match.seals.size()) : 1;
  };
  const std::size_t most = count_from(listed.from);
  const std::size_t least = listed.since ? count_from(*listed.since) : 0;
  shared_bytes& text = playlists_[match.info.id()][{track, keeps_init, most, least}];
  if (!text) {
    text = share(manifest::live_playlist(
        match, track,
        [&](segment_number number) {
          return keeps_init ? track : edge_.renditions.track_for(match, number, track);
        },
        most, least));
  }
  const cluster::node_entry& self = edge_.view.node(edge_.view.self());
  const std::string headers =
      fmt::format("{}Touchline-Node: {}\r\nTouchline-Site: {}\r\n", http::no_store, self.name(),
                  edge_.view.map().sites(static_cast<int>(self.site())).name());
  reply.respond(
      {.content_type = playlist_type, .headers = headers, .tail = text, .read_next_promptly = true});
}

}  // namespace touchline::edge
