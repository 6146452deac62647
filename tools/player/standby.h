// An idle connection to a viewer's first fallback. A hedge sent on it pays for no handshake, and a site that
// fails does not bring all its viewers' handshakes to its neighbours at once. It is kept only over HTTPS:
// plain HTTP would save one round trip for the same cost. web/standby.js is the same for browsers.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "player/edge_connection.h"
#include "player/routes.h"
#include "player/viewer_group.h"

namespace touchline::player {

class standby {
 public:
  using opener = std::function<std::unique_ptr<edge_connection>(std::string origin)>;

  standby(viewer_group& group, routes& urls, opener open)
      : group_(group), routes_(urls), open_(std::move(open)), timer_(group.loop()) {}

  /// Soon, between two bursts, opens the connection or keeps it alive, if either is needed.
  void segment_delivered();
  /// Null unless it is to this origin and ready.
  std::unique_ptr<edge_connection> take(const std::string& origin);
  /// Keeps the connection of a hedge that is no longer wanted, if it is to the first fallback.
  void give_back(std::unique_ptr<edge_connection> connection);
  void close();

 private:
  void refresh();

  viewer_group& group_;
  routes& routes_;
  opener open_;
  util::timer timer_;
  std::unique_ptr<edge_connection> connection_;
  std::string origin_;
  millis refreshed_ms_ = 0;
};

}  // namespace touchline::player
