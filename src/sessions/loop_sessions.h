// A viewer loop's half of the session store: its viewers' leases, and all that is written for them.
// It reaches the control half (edge_sessions.h) only by posts. A session that is served on two loops is
// treated as one that is served at two edges.
#pragma once

#include <memory>

#include "sessions/edge_sessions.h"

namespace touchline::sessions {

class loop_sessions : public session_store {
 public:
  /// The process is about to end, so from now on deliveries are stored as they come. True if beacons wait for
  /// any of them.
  virtual bool hurry_deliveries() = 0;
  /// Some have yet to be stored.
  [[nodiscard]] virtual bool holds_deliveries() const = 0;
};

/// Make them in the order of their indexes, each on its own thread, while no loop runs.
std::unique_ptr<loop_sessions> make_loop_sessions(const loop_context& context, edge_sessions& control);

}  // namespace touchline::sessions
