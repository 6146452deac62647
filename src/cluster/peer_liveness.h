// Whether a viewer may be sent to another machine. The control loop and each viewer loop can both say.
#pragma once

#include "model/types.h"

namespace touchline::cluster {

class peer_liveness {
 public:
  virtual ~peer_liveness() = default;

  /// The map has it in service, and it takes connections.
  [[nodiscard]] virtual bool in_service(node_id peer) const = 0;
  /// For a peer from which nothing is otherwise due. Asks it for an answer, and is false if one is overdue.
  virtual bool probe(node_id peer) = 0;
};

}  // namespace touchline::cluster
