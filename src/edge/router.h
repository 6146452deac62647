// Sends each request at an edge to the code that answers it, once its token and match have been checked.
#pragma once

#include "cluster/settings.h"
#include "edge/playlist_desk.h"
#include "edge/segment_desk.h"
#include "edge/session_routes.h"
#include "ops/routes.h"

namespace touchline::edge {

class router {
 public:
  struct desks {
    segment_desk& segments;
    playlist_desk& playlists;
    session_routes& sessions;
    ops::routes& operations;
  };

  router(const services& edge, const cluster::keys& secrets, desks to)
      : edge_(edge), secrets_(secrets), to_(to) {}

  void handle(const net::request& request, net::exchange reply);

  /// Calls back with the match, or answers 404 or 503. A match made a moment ago is given time to arrive.
  void with_match(std::string_view name, net::exchange reply, std::function<void(const feed::match&)> found);

 private:
  void join(const net::request& request, std::string_view match, net::exchange reply);
  void of_session(const net::request& request, std::string_view rest, net::exchange reply);
  void segment(const session_request& asked, std::string_view name);
  void dispatch(const session_request& asked, std::string_view resource);

  services edge_;
  const cluster::keys& secrets_;
  desks to_;
};

}  // namespace touchline::edge
