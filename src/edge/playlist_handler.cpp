#include "edge/playlist_handler.h"

#include <fmt/format.h>

#include "admin/numbers.h"
#include "edge/availability.h"
#include "overlay/playlists.h"
#include "util/bytes.h"

namespace touchline::edge {
namespace {

constexpr std::string_view playlist_type = "application/vnd.apple.mpegurl";
// Stock players are seconds behind the live edge, so they need not hear of a segment during its burst.
constexpr millis poll_period_ms = 100;
constexpr std::size_t max_blocked = 50'000;

bool satisfied(const feed::match& match, std::uint64_t until_segment) {
  return until_segment < match.next() || match.info.ended_ms() != 0;
}

}  // namespace

void playlist_handler::mark_stock_player(const session_request& request) const {
  viewer_slot* viewer = edge_.seated.find(request.session.session);
  // A player that remembers redirects says so.
  if (viewer != nullptr && !request.http.parameter("movable")) {
    viewer->uses_playlist = true;
    viewer->place.movable = false;
    viewer->heard_ms = edge_.clock.now_ms();
  }
}

void playlist_handler::master(const session_request& request) {
  mark_stock_player(request);
  const auto urls =
      edge_.where.urls(request.session, edge_.director.route(request.session, edge_.view.self()));
  request.reply.respond({.content_type = playlist_type,
                         .headers = http::no_store,
                         .body = overlay::master_playlist(request.match, urls)});
}

void playlist_handler::live(const session_request& request) {
  mark_stock_player(request);
  const auto wanted = admin::parse_number(request.http.parameter("_HLS_msn").value_or("0"));
  if (!edge_.feed.current()) {  // its playlist could be behind one that the player has seen elsewhere
    refuse_not_current(request.reply);
  } else if (wanted && satisfied(request.match, *wanted)) {
    send(request.reply, request.match);
  } else if (!wanted || *wanted > newest(request.match) + 2) {
    request.reply.problem(400,
                          fmt::format("'_HLS_msn' must be a segment number at most two past the newest, {}.",
                                      newest(request.match)));
  } else if (blocked_.size() >= max_blocked) {
    request.reply.problem(503, "Too many playlist requests are waiting here. Ask the next URL.");
  } else {
    blocked_.push_back(
        {request.reply, &request.match, *wanted, edge_.clock.now_ms() + default_hold_ms(request.match)});
    if (!timer_.pending()) {
      timer_.once(poll_period_ms, [this] { poll_blocked(); });
    }
  }
}

void playlist_handler::init(const session_request& request) {
  const auto answer = [reply = request.reply](shared_bytes bytes) {
    if (bytes) {
      reply.respond({.content_type = "video/mp4", .headers = http::no_store, .tail = std::move(bytes)});
    } else {
      reply.problem(
          404,
          "There is no such initialisation segment. Use the name in the playlist, once one is published.");
    }
  };
  const auto version = request.http.parameter("v");
  const std::string hash = util::from_hex(version.value_or("")).value_or("");
  const auto uses_it = [&hash](const auto& held) { return held->sealed.init_hash() == hash; };
  if (!version && request.match.newest_init) {
    answer(request.match.newest_init);
  } else if (!hash.empty() && std::ranges::any_of(request.match.seals, uses_it)) {
    if (shared_bytes bytes = edge_.feed.held(hash)) {
      answer(std::move(bytes));
    } else {
      edge_.feed.fetch(hash, answer);
    }
  } else if (edge_.feed.current()) {
    answer(nullptr);
  } else {
    refuse_not_current(request.reply);
  }
}

void playlist_handler::match_changed(const feed::match& match) {
  playlists_.erase(match.info.id());
}

void playlist_handler::send(const http::response_handle& reply, const feed::match& match) {
  shared_bytes& text = playlists_[match.info.id()];
  if (!text) {
    text = share(overlay::live_playlist(match));
  }
  const cluster::node_entry& self = edge_.view.node(edge_.view.self());
  const std::string headers =
      fmt::format("{}Touchline-Node: {}\r\nTouchline-Site: {}\r\n", http::no_store, self.name(),
                  edge_.view.map().sites(static_cast<int>(self.site())).name());
  reply.respond({.content_type = playlist_type, .headers = headers, .tail = text});
}

void playlist_handler::poll_blocked() {
  const millis now_ms = edge_.clock.now_ms();
  const bool current = edge_.feed.current();
  for (const blocked& each : std::exchange(blocked_, {})) {
    if (satisfied(*each.match, each.until_segment)) {
      send(each.reply, *each.match);
    } else if (!current) {
      refuse_not_current(each.reply);
    } else if (now_ms >= each.deadline_ms) {
      each.reply.problem(503, "That segment has not come yet. Ask again.", "Retry-After: 1\r\n");
    } else if (each.reply.open()) {
      blocked_.push_back(each);
    }
  }
  if (!blocked_.empty()) {
    timer_.once(poll_period_ms, [this] { poll_blocked(); });
  }
}

}  // namespace touchline::edge
