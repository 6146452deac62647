// Starts one member of the origins' etcd, so that running the same command again is always safe.
// Raft trusts a member's disk: one that has forgotten a vote or an entry can lose confirmed writes. So a
// member that finds the others at work never votes from its own disk. It is removed and added again empty.
#pragma once

#include "cluster/config/settings.h"

namespace touchline::origin {

/// Replaces this process with the `etcd` in PATH. Returns an exit status only if that fails.
int run_etcd_member(const cluster::node_settings& settings);

}  // namespace touchline::origin
