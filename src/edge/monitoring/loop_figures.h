// What each viewer loop tells the control loop for the edge's status, and how that adds up.
#pragma once

#include <span>

#include "admin/status.h"
#include "admin/wait_histogram.h"
#include "edge/delivery/viewer_census.h"
#include "model/types.h"

namespace touchline::edge {

/// Counts run from the start of the process.
struct loop_figures {
  std::uint64_t segments_sent = 0;
  std::uint64_t plain_sent = 0;
  std::uint64_t joins = 0;
  std::uint64_t joins_refused = 0;
  std::uint32_t lingering = 0;
  bool holds_deliveries = false;
  admin::wait_histogram waits;
  census_part census;
  std::vector<admin::shared_session> shared;
  /// The matches that have places on this loop, and how many are watching each.
  std::map<match_id, std::uint32_t> watched;
  /// For every match that it has served, so that the edge's counts do not fall when a loop's last viewer
  /// goes.
  std::map<match_id, admin::match_audience> served;
};

/// The figures that the control loop knows are left as they are by default.
admin::edge_figures add_up(std::span<const loop_figures> loops);

}  // namespace touchline::edge
