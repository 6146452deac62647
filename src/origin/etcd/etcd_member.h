// Starts one member of the origins' etcd, so that running the same command again is always safe.
// etcd_startup.h has the rules.
#pragma once

#include "cluster/config/settings.h"

namespace touchline::origin {

/// Replaces this process with the `etcd` in PATH. Returns an exit status only if that fails.
int run_etcd_member(const cluster::node_settings& settings);

}  // namespace touchline::origin
