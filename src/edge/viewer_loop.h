// All that one viewer loop does with a request: the sessions that it owns, their delivery and their routes.
// Operators' requests are posted to the control loop. It has no sockets, threads or clock of its own, so the
// simulator runs it whole. docs/architecture.md says what belongs to which loop.
#pragma once

#include "admin/description_routes.h"
#include "edge/cdn/shared_route.h"
#include "edge/delivery/delivery_core.h"
#include "edge/mirror/mirror.h"
#include "edge/mirror/provider_mirror.h"
#include "edge/monitoring/access_log.h"
#include "edge/monitoring/loop_figures.h"
#include "edge/routes/router.h"
#include "http/posted_requests.h"
#include "sessions/loop_sessions.h"

namespace touchline::edge {

/// The control loop's parts. They are only for constructors, which run before any loop does, and keep nothing
/// of them but addresses.
struct control_parts {
  const cluster::node_settings& settings;  // all but its secrets can be read from any loop
  control_core& core;
  mirror_source& mirrors;
  sessions::edge_sessions& sessions;
  auth::jwks_cache* provider = nullptr;
  util::address<http::posted_handler> operators;
};

/// The loop that should handle a request for that target, if it names a session. The token is not checked.
std::optional<std::size_t> loop_for_target(std::string_view target, std::uint32_t loops);

class viewer_loop {
 public:
  /// All but `control` are this loop's. Make it on the loop's thread.
  viewer_loop(const control_parts& control, loop_index place, util::scheduler& clock, util::mailbox& inbox,
              mirror& known, viewer_link& link);

  void handle(const http::request& request, const http::response_handle& reply);

  [[nodiscard]] const util::address<viewer_loop>& address() const { return self_.address(); }
  delivery_core& core() { return core_; }
  void reach_ad_servers_by(ads::web_getter get);
  [[nodiscard]] loop_figures figures() const;
  /// For each of those sessions that this loop has served, how its playback went.
  [[nodiscard]] util::json playback_of(const std::vector<std::string>& sessions) const;
  /// The process is about to end. True if beacons wait for deliveries to be stored.
  bool hurry_deliveries() { return store_->hurry_deliveries(); }

 private:
  bool refused_for_old_keys(const http::request& request, const http::response_handle& reply) const;
  void handle_other(const http::request& request, const http::response_handle& reply);
  void read_image(std::string_view hash, std::function<void(shared_bytes)> done);

  mirror& mirror_;
  auth::credentials signer_;
  access_log access_log_;
  admin::wait_histogram waits_;
  std::unique_ptr<sessions::loop_sessions> store_;
  delivery_core core_;
  const edge_context& edge_ = core_.context();
  playlist_handler playlists_{edge_};
  join_handler joins_;
  session_routes sessions_{edge_};
  std::unique_ptr<provider_mirror> provider_;
  auth::sign_in sign_in_;
  admin::description_routes descriptions_;
  http::request_forwarder to_control_;
  territory_gate territories_;
  router router_;
  std::optional<shared_route> shared_route_;
  util::addressee<viewer_loop> self_;
};

}  // namespace touchline::edge
