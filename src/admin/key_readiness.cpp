#include "admin/key_readiness.h"

#include <fmt/format.h>

#include <vector>

#include "cluster/map_view.h"
#include "cluster/peer_health.h"
#include "cluster/stored_map.h"

namespace touchline::admin {
namespace {

/// The map's word on an edge may be from before a restart of the origins.
bool is_away(const cluster::node_entry& node, const wrapping_report& report) {
  return node.state() == cluster::removed ||
         (cluster::is_absent(node) &&
          (report.silence_ms >= cluster::dead_after_ms || !report.has_wrapping_keys));
}

bool is_recorded(const cluster::cluster_map& map) {
  return (map.requirements() & cluster::wrapping_keys_required) != 0;
}

}  // namespace

bool record_wrapping_keys(cluster::cluster_map& next, const wrapping_reports& reports) {
  if (is_recorded(next)) {
    return false;
  }
  int edges_present_less_away = 0;
  for (node_id id = 0; const cluster::node_entry& node : next.nodes()) {
    const wrapping_report report = reports(id++);
    const bool is_edge = node.role() == cluster::edge;
    if (is_away(node, report)) {
      edges_present_less_away -= is_edge && node.state() != cluster::removed && !node.unstarted() ? 1 : 0;
      continue;
    }
    edges_present_less_away += is_edge ? 1 : 0;
    if (!report.has_wrapping_keys.value_or(!is_edge && report.silence_ms >= cluster::dead_after_ms)) {
      return false;
    }
  }
  if (edges_present_less_away >= 0) {
    next.set_requirements(next.requirements() | cluster::wrapping_keys_required);
  }
  return is_recorded(next);
}

refusal check_wrapping_keys(const cluster::cluster_map& map, const wrapping_reports& reports) {
  std::vector<std::string_view> lacking;
  for (node_id id = 0; const cluster::node_entry& node : map.nodes()) {
    const wrapping_report report = reports(id++);
    if (!is_away(node, report) && report.has_wrapping_keys == false) {
      lacking.emplace_back(node.name());
    }
  }
  if (!lacking.empty()) {
    return {409, fmt::format(
                     "This needs keys that {}{} not reported. Copy each host's keys folder to it again, or "
                     "remove the node.",
                     lacking.front(),
                     lacking.size() == 1 ? " has" : fmt::format(" and {} more have", lacking.size() - 1))};
  }
  if (!is_recorded(map)) {
    return {503,
            "This needs keys that some nodes have not reported yet. Start them, or try again in 20 s, when "
            "half of them will do."};
  }
  return {};
}

}  // namespace touchline::admin
