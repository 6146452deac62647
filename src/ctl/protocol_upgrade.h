// Restarts every process of a cluster together. Nodes of different protocols refuse each other
// (rpc/protocol.h), so an upgrade that changes the number cannot roll.
#pragma once

#include <functional>

#include "ctl/maintenance.h"

namespace touchline::ctl {

/// By the cluster's status, some of its nodes do not speak this program's protocol. Throws if the origins
/// speak a later one.
bool needs_protocol_upgrade(const util::json& status);

struct protocol_upgrade {
  bool during_matches = false;
  /// As in rolling_restart, except that several threads call it at once.
  std::function<void(const std::string& name)> restart;
  std::function<void(const std::string& line)> report;

  /// Returns when the edges that were active are in service again. It names the nodes that it could not
  /// restart. It throws before it has stopped any if a match is live.
  name_list run(maintenance& cluster, const cluster_file& file) const;
};

}  // namespace touchline::ctl
