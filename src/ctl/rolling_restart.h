// Restarts every process of a cluster during a match, a few at a time, so that no viewer notices.
#pragma once

#include <functional>

#include "ctl/maintenance.h"

namespace touchline::ctl {

struct rolling_restart {
  std::size_t at_once = 0;  // edges; 0 is a tenth of them
  /// Throws if another restart has taken over. It is called before each node is drained or stopped.
  std::function<void()> confirm_lease = [] {};
  /// Returns once the old process has gone and the new one has been started.
  std::function<void(const std::string& name)> restart;
  std::function<void(const std::string& line)> report;

  /// Each etcd member and origin in turn, and then the edges: drained, restarted and put back.
  /// It stops at the first step that fails. It leaves out the edges that stay drained or dead, and names
  /// them.
  name_list run(maintenance& cluster, const cluster_file& file) const;
  /// One step of that. It names those that it has restarted and put back.
  name_list restart_edges(maintenance& cluster, name_list batch) const;
};

}  // namespace touchline::ctl
