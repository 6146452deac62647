// Reads the network's impression totals all through a rehearsal, from a different healthy node each time, and
// at the end asks for the runs of the sampled sessions.
#pragma once

#include <functional>

#include "rehearsal/checker/impression_audit.h"
#include "rehearsal/coordinator/coordinator_context.h"
#include "rehearsal/scenario/rng.h"

namespace touchline::rehearsal {

class totals_poller {
 public:
  totals_poller(coordinator_context& context, millis clock_slack_ms);

  void begin();
  /// Call it once every viewer has left. It waits for totals that are complete as of then, and checks them.
  /// `done` gets the number of sampled sessions about which no node answered in time.
  void conclude(bool has_all_records, std::function<void(std::size_t unread)> done);
  [[nodiscard]] const impression_audit& audit() const { return audit_; }

 private:
  node_index any_healthy_node();
  void read_totals();
  void check_sessions();
  void check_session(std::size_t index);

  coordinator_context& context_;
  millis slack_ms_;
  impression_audit audit_;
  rng rng_;
  util::timer timer_;
  std::function<void(std::size_t)> done_;
  millis sessions_deadline_ms_ = 0;
  std::size_t sessions_open_ = 0;
  bool has_all_records_ = true;
  millis all_left_ms_ = 0;
  std::size_t sessions_requested_ = 0;
  bool concluded_ = false;
};

}  // namespace touchline::rehearsal
