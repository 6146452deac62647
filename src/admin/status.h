// An edge's part in the network's status, which the control room and `touchline status` show.
// Edges report to the origins each second. The merged snapshot (origin_status.h) comes back down only while
// someone requests it from an edge, so an unwatched cluster pays nothing that grows with the number of sites.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "admin/required_keys.h"
#include "admin/wait_histogram.h"
#include "cluster/gossip.h"
#include "cluster/map_view.h"
#include "http/http_server.h"
#include "model/load_state.h"
#include "rpc/transport.h"
#include "util/scheduler.h"

namespace touchline::admin {

constexpr millis status_period_ms = 1000;
constexpr std::size_t max_held_status_requests = 64;
constexpr std::string_view stuck_loop_problem =
    "One of this edge's loops has not run for a second. Check its host's cores, and restart it if that "
    "lasts.";

/// What an edge says of itself. Counts run from the start of the process.
struct edge_figures {
  std::uint32_t viewers = 0;
  std::uint32_t capacity = 0;
  std::uint32_t limit = capacity;  // where joins stop
  std::uint32_t limit_with_reserve = capacity;
  millis delay_ms = 0;  // see edge/load/load_controller.h
  shortage short_of = shortage::none;
  double slowdown = 1;  // see cluster/slow_machines.h
  bool judged_slow = false;
  /// Viewers served here whose nearest site is another one, by that site.
  std::map<site_id, std::uint32_t> guests;
  std::uint64_t segments_sent = 0;
  std::uint64_t plain_sent = 0;
  std::uint64_t joins = 0;
  std::uint64_t joins_refused = 0;
  /// Of held requests, from their base reaching the site to their answer.
  wait_histogram waits;
  bool has_stuck_loop = false;
  bool current = false;
  bool cut_off = false;  // see feed/relay/outage_monitor.h
  /// From the sealing of a running match's newest segment to its arrival here.
  millis feed_lag_ms = 0;
  std::uint32_t lingering = 0;  // see edge/routes/lingering_players.h
  std::uint64_t epoch = 0;      // of its map
  std::string painter_problem;
  bool store_ready = true;  // see sessions/edge_sessions.h
  bool disk_failing = false;
  bool holds_deliveries = false;
  bool healthy = true;
  std::optional<millis> cluster_ms;
  std::optional<viewer_census> census;  // without it, each place counts as a viewer
  std::vector<shared_session> shared;
  std::map<std::uint32_t, match_audience> matches;  // those that have viewers here
  rpc::peer_protocols foreign_peers;
};

/// Names the first of these peers, of which there must be some, and says what to do.
std::string protocol_problem(const cluster::map_view& view, const rpc::peer_protocols& foreign);

class edge_status {
 public:
  /// Brings the figures up to date, and then calls back, now or shortly.
  using refresher = std::function<void(std::function<void()>)>;

  /// `figures` is called a few times a second, and `refresh` before each report.
  edge_status(
      util::scheduler& clock, cluster::gossip& gossip, const cluster::map_view& view, cluster::keys& keys,
      std::function<edge_figures()> figures,
      refresher refresh = [](const std::function<void()>& done) { done(); });
  ~edge_status();

  [[nodiscard]] bool missed_a_rotation() const { return required().missed(); }
  [[nodiscard]] const required_keys& required() const;
  /// What this edge says of its keys to another that lacks the feed.
  [[nodiscard]] std::string keys_note() const;
  /// GET /v1/status, after the operator's token has been checked. It may hold the request for a few seconds.
  void serve(http::response_handle reply);

 private:
  struct state;
  std::unique_ptr<state> state_;
};

}  // namespace touchline::admin
