// All that the session store uses of the world, so that a seeded simulation can run the same code as a real
// node.
#pragma once

#include "cluster/cluster_clock.h"
#include "cluster/map_view.h"
#include "cluster/peer_set.h"
#include "cluster/saved_revocations.h"
#include "model/session_loop.h"
#include "model/types.h"
#include "rpc/transport.h"
#include "util/mailbox.h"
#include "util/scheduler.h"

namespace touchline::sessions {

struct session_context {
  util::scheduler& clock;
  rpc::transport& peers;
  cluster::map_view& view;
  const cluster::cluster_clock& time;
  std::uint64_t random = 0;  // drawn afresh at each start
  /// True once the match takes no more receipts. Edges only.
  std::function<bool(match_id)> receipts_closed = [](match_id) { return false; };
  /// The highest match id that the feed has named. Edges only.
  std::function<match_id()> highest_match = [] { return match_id{0}; };
  cluster::revocation_storage revocations;
  /// A network of up to this many nodes has no gateways.
  std::size_t all_peers_up_to = cluster::peer_set::small_network;
};

/// The same for one of an edge's viewer loops. Each of these is that loop's own.
struct loop_context {
  util::scheduler& clock;
  util::mailbox& inbox;
  cluster::map_view& view;
  const cluster::cluster_clock& time;
  std::uint64_t random = 0;  // drawn afresh for each loop, at each start
  loop_index loop;
  /// False only if the match is known not to have its overlay in the picture.
  std::function<bool(match_id)> counts_deliveries = [](match_id) { return false; };
  /// How long the match's segments are at present. It is never 0.
  std::function<millis(match_id)> segment_ms = [](match_id) { return segment_period_ms; };
};

struct storage_limits {
  /// The log is compacted at this size, or at twice that of the snapshots that would replace it.
  std::size_t log_bytes = 4 << 20;
  /// A match's sessions leave memory when no viewer has used them for this long.
  millis close_after_ms = 600'000;
};

}  // namespace touchline::sessions
