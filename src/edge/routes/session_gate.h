// Keeps a session that has been revoked, erased or ended by the member limit out of every route.
//
// A request passes on the strength of a lease, so an end is obeyed everywhere within 3 s. The lease is the
// viewer's own if it has a slot here, and the check then costs nothing. Otherwise the request waits for the
// replicas, whose answer serves the session's next requests too. If no majority answers, the request passes:
// not knowing is no reason to take a viewer's video away.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "edge/edge_context.h"

namespace touchline::edge {

class session_gate {
 public:
  using handler = std::function<void(const session_request&)>;

  explicit session_gate(const edge_context& edge);

  /// Runs `next`, now or later, unless the session has ended.
  void pass(const session_request& request, const handler& next);
  /// Nothing if this machine has no lease that says.
  [[nodiscard]] std::optional<bool> has_ended(const session_id& session) const;

 private:
  struct verdict {
    millis until_ms = 0;
    bool ended = false;
  };

  void ask_replicas(const session_request& request, const handler& next);

  edge_context edge_;
  absl::flat_hash_map<session_id, verdict> verdicts_;
  util::timer sweep_;
};

}  // namespace touchline::edge
