#include "edge/playlist_handler.h"

#include <fmt/format.h>

#include "admin/numbers.h"
#include "edge/availability.h"
#include "overlay/playlists.h"
#include "util/bytes.h"

namespace touchline::edge {
namespace {

constexpr std::string_view playlist_type = "application/vnd.apple.mpegurl";
constexpr millis longest_block_ms = 3 * segment_period_ms;
// Stock players are seconds behind the live edge, so they need not hear of a segment during its burst.
constexpr millis review_every_ms = 100;
constexpr std::size_t most_blocked = 50'000;

bool satisfied(const feed::match& match, std::uint64_t until_segment) {
  return until_segment < match.next() || match.info.ended_ms() != 0;
}

}  // namespace

void playlist_handler::note_stock_player(const session_request& asked) const {
  viewer_slot* viewer = edge_.seated.find(asked.session.session);
  // A player that remembers redirects says so.
  if (viewer != nullptr && !asked.http.parameter("movable")) {
    viewer->uses_playlist = true;
    viewer->place.movable = false;
    viewer->heard_ms = edge_.clock.now_ms();
  }
}

void playlist_handler::master(const session_request& asked) {
  note_stock_player(asked);
  const auto urls = edge_.where.urls(asked.session, edge_.director.route(asked.session, edge_.view.self()));
  asked.reply.respond({.content_type = playlist_type,
                       .headers = http::no_store,
                       .body = overlay::master_playlist(asked.match, urls)});
}

void playlist_handler::live(const session_request& asked) {
  note_stock_player(asked);
  const auto wanted = admin::parse_number(asked.http.parameter("_HLS_msn").value_or("0"));
  if (!edge_.feed.current()) {  // its playlist could be behind one that the player has seen elsewhere
    refuse_not_current(asked.reply);
  } else if (wanted && satisfied(asked.match, *wanted)) {
    send(asked.reply, asked.match);
  } else if (!wanted || *wanted > newest(asked.match) + 2) {
    asked.reply.problem(400,
                        fmt::format("'_HLS_msn' must be a segment number at most two past the newest, {}.",
                                    newest(asked.match)));
  } else if (blocked_.size() >= most_blocked) {
    asked.reply.problem(503, "Too many playlist requests are waiting here. Ask the next URL.");
  } else {
    blocked_.push_back({asked.reply, &asked.match, *wanted, edge_.clock.now_ms() + longest_block_ms});
    if (!timer_.pending()) {
      timer_.once(review_every_ms, [this] { review(); });
    }
  }
}

void playlist_handler::init(const session_request& asked) {
  const auto answer = [reply = asked.reply](shared_bytes bytes) {
    if (bytes) {
      reply.respond({.content_type = "video/mp4", .headers = http::no_store, .tail = std::move(bytes)});
    } else {
      reply.problem(
          404,
          "There is no such initialisation segment. Use the name in the playlist, once one is published.");
    }
  };
  const auto version = asked.http.parameter("v");
  const std::string hash = util::from_hex(version.value_or("")).value_or("");
  const auto uses_it = [&hash](const auto& held) { return held->sealed.init_hash() == hash; };
  if (!version && asked.match.newest_init) {
    answer(asked.match.newest_init);
  } else if (!hash.empty() && std::ranges::any_of(asked.match.seals, uses_it)) {
    if (shared_bytes bytes = edge_.feed.held(hash)) {
      answer(std::move(bytes));
    } else {
      edge_.feed.fetch(hash, answer);
    }
  } else if (edge_.feed.current()) {
    answer(nullptr);
  } else {
    refuse_not_current(asked.reply);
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

void playlist_handler::review() {
  const millis now_ms = edge_.clock.now_ms();
  const bool current = edge_.feed.current();
  for (const blocked& each : std::exchange(blocked_, {})) {
    if (satisfied(*each.match, each.until_segment)) {
      send(each.reply, *each.match);
    } else if (!current) {
      refuse_not_current(each.reply);
    } else if (now_ms >= each.give_up_ms) {
      each.reply.problem(503, "That segment has not come in 6 s. Ask again.", "Retry-After: 1\r\n");
    } else if (each.reply.open()) {
      blocked_.push_back(each);
    }
  }
  if (!blocked_.empty()) {
    timer_.once(review_every_ms, [this] { review(); });
  }
}

}  // namespace touchline::edge
