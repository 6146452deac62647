// What the control loop and a viewer loop tell each other about health.
#pragma once

#include <map>
#include <set>

#include "model/types.h"

namespace touchline::edge {

/// A machine whose keepalives have come here. The fields are as cluster::peer_health describes them.
struct peer_report {
  millis last_keepalive_ms = 0;  // by a clock of the control loop's, so only a change in it has a meaning
  millis silent_ms = 0;
  millis alarm_after_ms = 0;
  millis takeover_after_ms = 0;
  millis unbroken_ms = 0;
  bool overloaded = false;
};

/// All the loops share one, and it never changes.
struct health_report {
  std::map<node_id, peer_report> peers;
  std::set<node_id> unreachable;  // by the transport
  std::set<node_id> overdue;      // as cluster::peer_liveness::probe means it
  bool panicking = false;
  bool just_cut_off = false;
  std::size_t loops = 1;
};

/// What a viewer loop answers, and the machine's keepalives then say.
struct loop_health {
  bool has_viewers = false;
  bool overloaded = false;
};

}  // namespace touchline::edge
