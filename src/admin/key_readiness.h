// Whether every node has the keys that a protected match needs. A host's folder of keys that release 0.5.0 or
// an earlier one made has none to wrap content keys.
//
// Once all have been seen to have them, the map records that, so an origin that has just started need not
// wait for reports. A dead edge is not waited for, unless over half of the edges are dead.
#pragma once

#include <functional>
#include <optional>

#include "cluster/map.pb.h"
#include "model/refusal.h"
#include "util/types.h"

namespace touchline::admin {

struct wrapping_report {
  std::optional<bool> has_wrapping_keys;  // as last reported to this origin
  millis silence_ms = 0;
};

using wrapping_reports = std::function<wrapping_report(node_id)>;

/// True if it changed the map.
bool record_wrapping_keys(cluster::cluster_map& next, const wrapping_reports& reports);

/// 409 if a node that is present lacks the keys, and 503 if some have yet to be heard.
refusal check_wrapping_keys(const cluster::cluster_map& map, const wrapping_reports& reports);

}  // namespace touchline::admin
