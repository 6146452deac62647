// Chooses the site peer that renders a variant, leaving out those that are down, those that the site has
// judged to be starved, and those whose compositing is an outlier in the burst under way.
// Every machine reports its own slowdown and applies the same rule, so a slow one stops using itself too.
// In panic no variant changes its owner, and those of an owner that seems down are rendered here.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "cluster/peer_health.h"
#include "render/ownership.h"
#include "util/metrics.h"

namespace touchline::render {

class owner_table {
 public:
  owner_table(util::scheduler& clock, cluster::map_view& view, cluster::gossip& gossip,
              const cluster::peer_health& health, std::uint32_t threads, std::function<double()> own_slowdown,
              std::function<bool(node_id)> is_slow);

  /// This machine itself, when no other will do.
  [[nodiscard]] node_id choose(combination variant, const model::catalogue& choices) const;
  [[nodiscard]] bool usable(node_id machine) const;
  void report_slowdown(node_id machine, double slowdown);

 private:
  struct peer {
    std::uint32_t threads = 0;  // 0 until it has said
    double slowdown = 0;        // likewise
  };

  [[nodiscard]] bool is_ejected(node_id machine) const;
  void announce();
  void build_roster();
  void eject_outliers();

  cluster::map_view& view_;
  cluster::gossip& gossip_;
  const cluster::peer_health& health_;
  std::uint32_t threads_;
  std::function<double()> own_slowdown_;
  std::function<bool(node_id)> is_slow_;
  absl::flat_hash_map<node_id, peer> peers_;
  std::vector<node_id> ejected_;
  roster roster_;
  util::timer announce_timer_;
  prometheus::Counter& ejections_;
};

/// Times that a site peer's composites were requested elsewhere, because it was "silent" or "slow".
prometheus::Counter& failover_counter(const char* why);

}  // namespace touchline::render
