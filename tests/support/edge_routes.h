// The router and all that it calls, around a simulated edge's delivery core.
#pragma once

#include "edge/delivery/delivery_core.h"
#include "edge/routes/match_lookup.h"
#include "edge/routes/router.h"
#include "sessions/loop_sessions.h"

namespace touchline::testing {

class edge_routes {
 public:
  edge_routes(const cluster::node_context& context, edge::delivery_core& core, sessions::edge_sessions& store)
      : edge_(core.context()),
        joins_(edge_, context.settings.sign_in.max_sessions, &playlists_.timelines()),
        sign_in_(context),
        operations_(context.settings.secrets, sign_in_, store.impressions(), facts()),
        territories_(edge_, context.settings.geo),
        router_(edge_, sign_in_,
                {core.segments(), core.standbys(), playlists_, joins_, sessions_, territories_,
                 std::bind_front(&admin::routes::handle, &operations_)}) {
    edge_.feed.watch([this](const feed::match& match) { playlists_.match_changed(match); });
  }

  void handle(const http::request& request, const http::response_handle& reply) {
    router_.handle(request, reply);
  }

 private:
  admin::node_facts facts() {
    return {
        .time = edge_.time,
        .view = edge_.view,
        .with_match = edge::match_finder_for(edge_.clock, edge_.feed),
        .matches_age_ms = [this] { return edge_.clock.now_ms() - edge_.feed.confirmed_ms().value_or(0); }};
  }

  const edge::edge_context& edge_;
  edge::playlist_handler playlists_{edge_};
  edge::join_handler joins_;
  edge::session_routes sessions_{edge_};
  auth::sign_in sign_in_;
  admin::routes operations_;
  edge::territory_gate territories_;
  edge::router router_;
};

}  // namespace touchline::testing
