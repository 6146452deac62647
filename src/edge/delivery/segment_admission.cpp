#include "edge/delivery/segment_admission.h"

#include <absl/hash/hash.h>
#include <fmt/format.h>
#include "edge/cdn/cdn_overflow.h"

#include "edge/balancing.h"
#include "edge/delivery/availability.h"
#include "model/tunables.h"

namespace touchline::edge {
namespace {

constexpr std::size_t max_held_hedges = 20'000;

prometheus::Counter& hedge_counter(const char* outcome) {
  return util::counter("touchline_hedges_total", "Hedged requests from other machines' viewers.",
                       {{"outcome", outcome}});
}

/// It may have left any of its edges, and comes back to this one after each redirect.
bool is_stock_at_own_url(const edge_context& edge, const session_request& request) {
  return edge.urls.shared_url_of(request.http).empty() && !request.http.parameter("wait");
}

/// A stock player stays where it lands, so it gets a second try at room, unless the CDN may need that
/// redirect.
int hops_for_room(bool is_stock, cdn_use use, const cdn_overflow& cdn) {
  return is_stock && (use != cdn_use::by_url || !cdn.working()) ? max_hops : 1;
}

}  // namespace

prometheus::Counter& redirect_counter(const char* why) {
  return util::counter("touchline_viewers_sent_on_total",
                       "Segment requests redirected or refused for another machine to take.", {{"why", why}});
}

segment_admission::segment_admission(const edge_context& edge, const load_controller& load,
                                     const seating& seats)
    : edge_(edge),
      load_(load),
      seats_(seats),
      hedges_(edge.clock, util::priority::reads),
      stayed_(hedge_counter("stay")),
      taken_over_(hedge_counter("served")),
      placed_elsewhere_(redirect_counter("placement")) {
  edge_.health.watch([this] { hedges_.notify(); });
}

node_id segment_admission::previous_machine(const session_request& request) const {
  const auto from = request.http.parameter("from");
  return (from ? edge_.urls.machine_at(*from) : std::nullopt)
      .value_or(edge_.view.map().shards(static_cast<int>(request.session.session.shard)).home());
}

bool segment_admission::hold_hedge(const session_request& request,
                                   std::function<void(const session_request&)> retry) {
  const auto claim = request.http.parameter("hedge");
  const bool no_better = claim && load_.burst_ms() >= segment_period_ms;
  if ((claim != "1" && !no_better) || hedges_.size() >= max_held_hedges) {
    return false;
  }
  const node_id machine = previous_machine(request);
  if (claim == "1" && edge_.health.panicking() && edge_.health.in_service(machine)) {
    tell_to_stay(request.reply, no_better);
    return true;
  }
  const peer_report* peer = edge_.health.of(machine);
  if (takes_over_from(machine) || (peer->overloaded && edge_.placement.has_time_in_hand())) {
    taken_over_.Increment();
    return false;
  }
  // Only a keepalive that comes after the hedge counts, since the machine may have failed a moment ago.
  const auto stays = [this, machine, last_ms = peer->last_keepalive_ms] {
    return edge_.health.of(machine)->last_keepalive_ms != last_ms || edge_.health.panicking();
  };
  // The time runs out only if the control loop has stopped reporting.
  hedges_.wait([this, machine, stays] { return stays() || takes_over_from(machine); },
               peer->takeover_after_ms + tune::max_peer_timeout_ms(),
               [this, machine, stays, no_better, retry = std::move(retry),
                query = std::string(request.http.query), reply = request.reply, session = request.session,
                &match = request.match, track = request.track, country = request.country] {
                 if (stays() || !takes_over_from(machine)) {
                   tell_to_stay(reply, no_better);
                 } else if (reply.open()) {
                   retry({{.query = query}, reply, session, match, track, country});
                 }
               });
  return true;
}

bool segment_admission::takes_over_from(node_id machine) const {
  const peer_report* peer = edge_.health.of(machine);
  return peer == nullptr || !edge_.health.in_service(machine) ||
         peer->silent_ms >= peer->takeover_after_ms + load_.extra_silence_ms();
}

void segment_admission::tell_to_stay(const http::response_handle& reply, bool no_better) {
  stayed_.Increment();
  const std::string wait = no_better ? fmt::format("Touchline-Wait: {}\r\n", segment_period_ms) : "";
  reply.respond({.status = 204, .headers = fmt::format("{}Touchline-Stay: 1\r\n{}", http::no_store, wait)});
}

viewer_slot* segment_admission::admit(const session_request& request, segment_number number,
                                      const segment_query& query) {
  const bool is_stock = is_stock_at_own_url(edge_, request);
  const bool redirected = query.hops >= hops_for_room(is_stock, query.cdn, edge_.cdn);
  viewer_slot* viewer = edge_.viewers.find(request.session.session);
  std::optional<node_id> elsewhere;
  node_id previous = 0;
  std::optional<site_id> avoids;
  const bool by_shared_url = !edge_.urls.shared_url_of(request.http).empty();
  if (viewer == nullptr) {
    previous = previous_machine(request);
    // A viewer whom a drain or a balancer sent here has nothing against the site that it left.
    if (const cluster::node_entry& left = edge_.view.node(previous);
        left.site() != edge_.view.own_site() && left.state() == cluster::active && !by_shared_url) {
      avoids = left.site();
    }
    // One who can be moved is better served now, and then sent to a place that is reserved for it.
    const bool stays =
        redirected || (!by_shared_url && request.http.parameter("wait") && !edge_.placement.judged_slow() &&
                       edge_.viewers.count() < 2 * edge_.placement.limit());
    elsewhere = edge_.placement.redirect_unplaced(request.session, {avoids, is_stock, previous}, stays,
                                                  absl::HashOf(request.track, number, query.part));
  } else if (seats_.level_of(*viewer) == level::move && !viewer->moving_to && !redirected &&
             load_.overfull()) {
    elsewhere = edge_.placement.relief(request.session);
  } else if (viewer->moving_to &&
             (!viewer->place.movable || !move_can_wait(*viewer, request.match, number))) {
    elsewhere = viewer->moving_to;
  }
  if (elsewhere && by_shared_url && viewer == nullptr && !edge_.view.leaving()) {
    placed_elsewhere_.Increment();
    refuse_newcomer(request.reply);
    return nullptr;
  }
  if (elsewhere && !by_shared_url && edge_.view.knows(*elsewhere)) {
    placed_elsewhere_.Increment();
    // Only a move has a place reserved. The rest go by hints.
    const bool is_move = viewer != nullptr && viewer->moving_to && !is_stock;
    redirect(request.reply, request.session, *elsewhere, request.track, number,
             redirected_query(request.http.query, is_move ? query.hops : query.hops + 1));
    return nullptr;
  }
  if (viewer == nullptr) {
    viewer = &edge_.viewers.take(request.session, false);
    viewer->place.displaced = true;
    viewer->place.avoids = avoids;
    viewer->came_from = previous;
  }
  if (!std::exchange(viewer->connected,
                     true)) {  // a reservation lacks the claims that are fixed after placement
    viewer->place.session = request.session;
    edge_.viewers.stop_expecting(*viewer);
  }
  if (!viewer->described) {
    viewer->described = true;
    edge_.sessions.describe(viewer->lease,
                            {request.session.member, request.country, request.session.first_choice.language});
  }
  viewer->heard_ms = edge_.clock.now_ms();
  viewer->follow(request.match);
  edge_.sessions.note_fetch(viewer->lease);
  viewer->by_shared_url = by_shared_url;
  const bool movable =
      !viewer->uses_playlist && !by_shared_url && (viewer->place.movable || request.http.parameter("wait"));
  if (std::exchange(viewer->place.movable, movable) != movable) {
    edge_.viewers.changed(*viewer);
  }
  return viewer;
}

bool segment_admission::move_can_wait(const viewer_slot& viewer, const feed::match& match,
                                      segment_number number) const {
  const auto held = is_old(match, number) ? nullptr : match.find(number);
  return held && edge_.clock.now_ms() - held->arrived_local_ms < promised_ms && seats_.has_seat(viewer) &&
         !edge_.placement.judged_slow();
}

void segment_admission::redirect(const http::response_handle& reply, const session_claims& session,
                                 node_id to, track_id track, segment_number number, std::string_view query) {
  const std::string folder = track == 0 ? "" : fmt::format("tracks/{}/", track);
  edge_.urls.redirect(reply, session, to, fmt::format("{}{}.m4s", folder, number), query);
  if (viewer_slot* viewer = edge_.viewers.find(session.session)) {
    edge_.viewers.hand_over(*viewer);
  }
}

}  // namespace touchline::edge
