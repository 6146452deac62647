// The whole network at a glance, for the control room and `touchline status`.
// Edges report to the origins each second. The merged picture goes back down only while someone is asking an
// edge for it, so an unwatched cluster pays nothing that grows with the number of sites.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "cluster/gossip.h"
#include "cluster/map_view.h"
#include "http/http_server.h"
#include "util/scheduler.h"

namespace touchline::admin {

/// What an edge says of itself. Counts run from the start of the process.
struct edge_figures {
  std::uint32_t viewers = 0;
  std::uint32_t capacity = 0;
  /// Viewers served here whose nearest site is another one, by that site.
  std::map<site_id, std::uint32_t> guests;
  std::uint64_t segments_sent = 0;
  std::uint64_t plain_sent = 0;
  std::uint64_t joins = 0;
  std::uint64_t joins_refused = 0;
  bool current = false;
  bool cut_off = false;  // feed::outage_monitor
  /// From the sealing of the newest segment to its arrival here.
  millis feed_lag_ms = 0;
};

struct match_figures {
  std::string name;
  std::uint32_t segments = 0;
  bool ended = false;
};

class edge_status {
 public:
  /// `figures` is called once a second.
  edge_status(util::scheduler& clock, cluster::gossip& notes, std::function<edge_figures()> figures);
  ~edge_status();

  /// How long a held request waited, from its base reaching the site to its answer. One increment.
  void record_wait(millis wait_ms);
  /// GET /v1/status, after the operator's token has been checked. It may hold the request for a few seconds.
  void serve(http::response_handle asker);

 private:
  struct state;
  std::unique_ptr<state> state_;
};

class origin_status {
 public:
  origin_status(util::scheduler& clock, const cluster::map_view& view, cluster::broadcaster& board,
                std::function<std::vector<match_figures>()> matches);
  ~origin_status();

  /// GET /v1/status, after the operator's token has been checked.
  void serve(http::response_handle asker) const;
  /// What serve() sends: JSON.
  [[nodiscard]] std::string picture() const;

 private:
  struct state;
  std::unique_ptr<state> state_;
};

}  // namespace touchline::admin
