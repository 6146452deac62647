// A request held at a viewer's first fallback, which answers it when the viewer's own machine goes silent.
// The hedge that follows uses the same connection, so it pays for no handshake, and a site that fails does
// not bring all its viewers' handshakes to its neighbours at once. A viewer who goes to that fallback for any
// other reason uses it too: an edge ends a standby as soon as another request follows it.
// web/standby.js is the same for browsers.
#pragma once

#include <functional>
#include <limits>
#include <memory>
#include <string>

#include "player/edge_connection.h"
#include "player/routes.h"
#include "player/viewer_group.h"

namespace touchline::player {

class standby {
 public:
  /// Null if the viewer cannot afford one.
  using opener = std::function<std::unique_ptr<edge_connection>(const std::string& origin)>;

  /// `on_end` hears when it stops watching, with an alarm or without.
  standby(viewer_group& group, routes& urls, opener open, std::function<std::string_view()> session_path,
          std::function<void()> on_end)
      : group_(group),
        routes_(urls),
        open_(std::move(open)),
        session_path_(std::move(session_path)),
        on_end_(std::move(on_end)),
        timer_(group.loop()) {}

  /// Has the first fallback watch the current machine, unless it is doing so. `spare` is a connection that
  /// the viewer has finished with, and may be null.
  void refresh(std::unique_ptr<edge_connection> spare = nullptr);
  /// The same between two bursts, and some seconds after a failover.
  void refresh_soon();
  /// Neither does anything for this long.
  void postpone(millis for_ms) { postponed_until_ms_ = group_.loop().now_ms() + for_ms; }

  [[nodiscard]] const std::string& origin() const { return origin_; }
  /// A request that watches the current machine is open, so no news is good news.
  [[nodiscard]] bool watching() const { return state_ == state::held && watched_ == routes_.current(); }
  /// The fallback has said that the current machine is silent.
  [[nodiscard]] bool alarmed() const { return state_ == state::alarmed && watched_ == routes_.current(); }
  void clear_alarm();

  /// Whether its connection is to this origin, and would serve a request at once.
  [[nodiscard]] bool is_ready_at(const std::string& origin) const;
  /// That connection, or null. It no longer watches after that.
  std::unique_ptr<edge_connection> take(const std::string& origin);
  /// Takes the connection of a hedge that is no longer wanted, if it is to the first fallback. Says if it
  /// did.
  bool give_back(std::unique_ptr<edge_connection>& connection);
  void close();

 private:
  enum class state : std::uint8_t { idle, held, alarmed };

  void postpone_after_fault();
  void answered(const http::client_response& response);

  viewer_group& group_;
  routes& routes_;
  opener open_;
  std::function<std::string_view()> session_path_;
  std::function<void()> on_end_;
  util::timer timer_;
  std::unique_ptr<edge_connection> connection_;
  std::string origin_;
  std::string watched_;
  millis ask_again_ms_ =
      0;  // a fallback that does not hold the request is asked no more often than one that does
  millis postponed_until_ms_ = std::numeric_limits<millis>::min();
  state state_ = state::idle;
};

}  // namespace touchline::player
