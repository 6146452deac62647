// The requests about a session that are not video: preferences, acknowledgements and leaving.
#pragma once

#include "edge/edge_context.h"
#include "model/types.h"

namespace touchline::edge {

class session_routes {
 public:
  explicit session_routes(const edge_context& edge) : edge_(edge) {}

  void put_preferences(const session_request& request);
  void get_preferences(const session_request& request);
  void post_acks(const session_request& request);
  void leave(const session_request& request);

 private:
  edge_context edge_;
};

}  // namespace touchline::edge
