#include "edge/load/sizing.h"

#include <algorithm>
#include <cmath>

#include "edge/load/limits.h"
#include "model/tunables.h"
#include "placement/failover_reserve.h"
#include "sessions/replica/handover_planner.h"

namespace touchline::edge {
namespace {

/// As the origins would draw it.
cluster::cluster_map map_of(const sizing_inputs& inputs, std::uint32_t machines_per_site) {
  cluster::cluster_map map;
  for (const cluster::site_entry& site : inputs.sites) {
    for (std::uint32_t machine = 0; machine < machines_per_site; ++machine) {
      map.add_nodes()->set_site(map.sites_size());
    }
    *map.add_sites() = site;
  }
  sessions::handover_planner().revise(map, 0);
  return map;
}

/// Of an empty edge.
limits limits_at(const sizing_inputs& inputs, double share) {
  const auto handshakes_ms = [&](double stock_share) {
    return handshakes_if_displaced(stock_share, inputs.sound_share) * inputs.handshake_ms;
  };
  return limits_for(
      {.costs = {.viewer_ms = inputs.viewer_ms,
                 .newcomer_ms = inputs.viewer_ms,
                 .requests_ms = inputs.viewer_ms,
                 .displaced_ms = handshakes_ms(inputs.stock_share),
                 .reconnecting_ms = inputs.capacity_is_set ? 0 : inputs.viewer_ms + handshakes_ms(1)},
       .dearest_bytes = inputs.viewer_bytes()},
      {.link_mbit_s = inputs.link_mbit_s, .share = share, .link_share = share});
}

/// An edge takes one viewer whom its link cannot carry, but no plan should count on that.
std::uint32_t limit(const sizing_inputs& inputs, double share) {
  const bool carries_one = inputs.viewer_bytes() <= inputs.link_mbit_s * 125 * segment_period_ms * share;
  return carries_one ? std::min(limits_at(inputs, share).joins, inputs.capacity) : 0;
}

}  // namespace

double sizing_inputs::viewer_bytes() const {
  return burst_bytes(media_bits_per_s, std::lround(segment_s * 1000)) + usual_overhead_bytes;
}

sizing size_with(const sizing_inputs& inputs, std::uint32_t machines_per_site) {
  const cluster::map_view map(0, map_of(inputs, machines_per_site));
  const placement::failover_reserve reserve(map);
  const double edges = map.map().nodes_size();
  sizing sized{.machines_per_site = machines_per_site};
  for (node_id edge = 0; map.knows(edge); ++edge) {
    const double share = reserve.share(edge, inputs.stock_share);
    sized.share += share / edges;
    sized.link_limit += limits_at(inputs, share).on_link / edges;
    sized.loop_limit += limits_at(inputs, share).on_loops / edges;
    sized.admitted += limit(inputs, share);
  }
  return sized;
}

std::optional<sizing> size_for(const sizing_inputs& inputs) {
  const std::uint64_t most = max_planned_machines / inputs.sites.size();
  // No fewer will do than if no room were kept. Each try then shows about how many more are needed.
  std::uint64_t machines = inputs.viewers / (inputs.sites.size() * std::max(limit(inputs, 1), 1U));
  for (machines = std::max<std::uint64_t>(machines, 1); machines <= most;) {
    const sizing sized = size_with(inputs, machines);
    if (sized.admitted >= inputs.viewers) {
      return sized;
    }
    const std::uint64_t in_proportion =
        machines * inputs.viewers / std::max<std::uint64_t>(sized.admitted, 1);
    machines = std::max(machines + 1, (machines + in_proportion) / 2);
  }
  return std::nullopt;
}

}  // namespace touchline::edge
