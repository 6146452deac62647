// Which two machines of the site are its relays. Each machine decides alone: the first two, in an order that
// all share, that answer it. Disagreement only costs a second copy of a segment.
//
// Silence is counted in unanswered pulses, by the clock that leaves out stalls. So a machine that was frozen
// suspects nobody when it wakes, and machines that share a starved host do not all turn to the origins.
// A machine that the site has judged to be slow goes to the end of the order.
// Probes spend from a budget. In panic a machine keeps its relays, unless it has long been without the feed.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <vector>

#include "cluster/map_view.h"
#include "feed/relay/last_seen_table.h"
#include "rpc/transport.h"
#include "util/token_bucket.h"

namespace touchline::feed {

constexpr std::size_t relays_per_site = 2;
constexpr millis alive_ms = 1000;

/// The site's machines in the order that they take on relaying: active, then draining, then dead.
std::vector<node_id> relay_order(const cluster::map_view& view, site_id site);

/// The relay order of each of the few nearest sites that are not dead, nearest first.
std::vector<std::vector<node_id>> nearby_relay_orders(const cluster::map_view& view);

class relay_selector {
 public:
  relay_selector(const util::scheduler& clock, const cluster::map_view& view, const rpc::transport& peers,
                 const last_seen_table& site_peers);

  /// Chooses again, and counts one more pulse to each relay. Call it once a heartbeat.
  void next_round(bool panicking, bool has_feed, absl::FunctionRef<bool(node_id)> is_slow);
  /// A machine that was passed over gets its place back only when it is `ready` to be relied on.
  void answered(node_id site_peer, bool ready);

  /// First the one that takes the feed, then its standby. This machine may be among them.
  [[nodiscard]] const std::vector<node_id>& relays() const { return relays_; }
  /// Machines worth asking this round whether they could be relays.
  [[nodiscard]] const std::vector<node_id>& probes() const { return probes_; }
  /// This machine is a relay only because it does not hear those that the map would choose.
  [[nodiscard]] bool stands_in() const { return stands_in_; }

 private:
  [[nodiscard]] bool has_failed(node_id site_peer);
  [[nodiscard]] bool round_counts();
  bool probe(node_id site_peer);
  void probe_further(const std::vector<node_id>& order);

  const util::scheduler& clock_;
  const cluster::map_view& view_;
  const rpc::transport& peers_;
  const last_seen_table& site_peers_;
  absl::flat_hash_map<node_id, int> unanswered_;
  std::vector<node_id> relays_;
  std::vector<node_id> probes_;
  util::token_bucket probe_budget_;
  bool stands_in_ = false;
  bool holding_ = false;     // no relay is given up in this round
  int rounds_unserved_ = 0;  // with neither the feed nor an answer from a relay
  std::uint64_t round_ = 0;
  millis round_ms_ = 0;  // of the last round that counted, by the running clock
  bool ever_answered_ = false;
};

}  // namespace touchline::feed
