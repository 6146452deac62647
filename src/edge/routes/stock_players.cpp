#include "edge/routes/stock_players.h"

#include <fmt/format.h>

#include "edge/access.h"
#include "edge/balancing.h"
#include "edge/delivery/availability.h"
#include "edge/routes/join_handler.h"
#include "manifest/presentation.h"
#include "manifest/segment_list.h"

namespace touchline::edge {
namespace {

constexpr std::size_t max_blocked = 50'000;

bool is_stalled(const feed::match& match, millis now_ms) {
  constexpr millis jitter_ms = 1000;
  return !match.seals.empty() &&
         now_ms - match.seals.back()->arrived_local_ms > match.newest_seal().duration_ms() + jitter_ms;
}

}  // namespace

void mark_stock_player(const edge_context& edge, const session_request& request) {
  viewer_slot* viewer = edge.viewers.find(request.session.session);
  // A player that remembers redirects says so.
  if (viewer != nullptr && !request.http.parameter("movable")) {
    viewer->uses_playlist = true;
    if (std::exchange(viewer->place.movable, false)) {
      edge.viewers.changed(*viewer);
    }
    viewer->heard_ms = edge.clock.now_ms();
    // It holds no request for a late segment, but reloads its playlist.
    if (is_stalled(request.match, viewer->heard_ms)) {
      edge.sessions.note_waiting(viewer->lease);
    }
  }
}

bool has_come(const feed::match& match, std::uint64_t segment, std::optional<std::uint64_t> part) {
  return (part ? manifest::lists_part(match, segment, *part) : segment < match.next()) ||
         match.info.ended_ms() != 0;
}

void hold_until(const edge_context& edge, const session_request& request, std::uint64_t segment,
                std::optional<std::uint64_t> part, std::function<void()> answer,
                std::optional<millis> hold_ms) {
  const feed::match& match = request.match;
  const http::response_handle& reply = request.reply;
  if (!has_come(match, segment, part) && edge.feed_waiters.size() >= max_blocked) {
    reply.problem(503, "Too many playlist requests are waiting here. Ask the next URL.");
    return;
  }
  edge.feed_waiters.wait(
      [&edge, &match, segment, part, reply] {
        return has_come(match, segment, part) || edge.outage.cut_off() || !reply.open();
      },
      hold_ms.value_or(default_hold_ms(match)),
      [&edge, &match, segment, part, reply, session = request.session, answer = std::move(answer)] {
        if (is_revoked(edge, session)) {
          refuse_ended(reply);
        } else if (has_come(match, segment, part)) {
          answer();
        } else if (edge.outage.cut_off()) {
          refuse_not_current(reply);
        } else {
          reply.problem(503, "That segment has not come yet. Ask again.", "Retry-After: 1\r\n");
        }
      });
}

void find_choice(const edge_context& edge, const session_claims& session, const feed::match& match,
                 std::function<void(combination)> done) {
  const viewer_slot* viewer = edge.viewers.find(session.session);
  const combination known =
      viewer != nullptr ? edge.sessions.last_known(viewer->lease).choice : session.first_choice;
  if ((viewer != nullptr && edge.sessions.leased(viewer->lease, edge.clock.now_ms())) ||
      !manifest::depends_on_language(match)) {
    done(known);
    return;
  }
  edge.sessions.read(session, [known, done = std::move(done)](const sessions::preferences_result& now) {
    done(now.status == sessions::outcome::confirmed ? now.chosen.choice : known);
  });
}

std::string_view language_tag(const feed::match& match, std::uint64_t index) {
  const auto& languages = match.info.choices().languages();
  return std::cmp_less(index, languages.size()) ? languages[static_cast<int>(index)] : std::string_view();
}

std::vector<std::string> urls_for(const edge_context& edge, const session_claims& session,
                                  player_quirks player, std::string_view shared_url) {
  auto urls = edge.urls.on(session, edge.placement.route(session, edge.view.self()));
  if (!shared_url.empty()) {
    urls.insert(urls.begin(), edge.urls.under(shared_url, session));
  }
  // Only a page's script is known to leave the other entries alone until it needs them.
  if (urls.size() > 1 && (player.takes_one_url || (!shared_url.empty() && !player.in_page))) {
    urls.resize(1);
  }
  return urls;
}

std::string reload_headers(const edge_context& edge, bool move_on) {
  const cluster::node_entry& self = edge.view.node(edge.view.self());
  return fmt::format("{}Touchline-Node: {}\r\nTouchline-Site: {}\r\n{}", http::no_store, self.name(),
                     edge.view.map().sites(static_cast<int>(self.site())).name(),
                     move_on ? move_on_headers : "");
}

}  // namespace touchline::edge
