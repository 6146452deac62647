#include "admin/feature_floor.h"

#include <fmt/format.h>

#include <vector>

#include "cluster/map_view.h"
#include "cluster/peer_health.h"

namespace touchline::admin {
namespace {

/// The map's word on an edge may be from before a restart of the origins.
bool is_away(const cluster::node_entry& node, const feature_report& report) {
  return node.state() == cluster::removed ||
         (cluster::is_absent(node) && (report.silence_ms >= cluster::dead_after_ms || !report.features));
}

}  // namespace

bool raise_floor(cluster::cluster_map& next, const feature_reports& reports) {
  cluster::feature_set common = cluster::release_features;
  bool all_heard = true;
  int edges_present_less_away = 0;
  for (node_id id = 0; const cluster::node_entry& node : next.nodes()) {
    const feature_report report = reports(id++);
    const bool is_edge = node.role() == cluster::edge;
    if (is_away(node, report)) {
      edges_present_less_away -= is_edge && node.state() != cluster::removed && !node.unstarted() ? 1 : 0;
      continue;
    }
    edges_present_less_away += is_edge ? 1 : 0;
    common &= report.features.value_or(cluster::unstated_features);
    all_heard &= report.features || (!is_edge && report.silence_ms >= cluster::dead_after_ms);
  }
  // No further report could add to an empty set.
  if (common != 0 && (!all_heard || edges_present_less_away < 0)) {
    return false;
  }
  const bool rises = !next.has_feature_floor() || (common & ~next.feature_floor()) != 0;
  next.set_feature_floor(next.feature_floor() | common);
  return rises;
}

cluster::feature_refusal check_feature(const cluster::cluster_map& map, const feature_reports& reports,
                                       cluster::feature wanted) {
  std::vector<std::string_view> lacking;
  for (node_id id = 0; const cluster::node_entry& node : map.nodes()) {
    const feature_report report = reports(id++);
    if (!is_away(node, report) && report.features && (*report.features & cluster::bit_of(wanted)) == 0) {
      lacking.emplace_back(node.name());
    }
  }
  if (!lacking.empty()) {
    return {409,
            fmt::format("This needs a release that {}{} not reported. Upgrade each node and copy its host's "
                        "keys folder to it again, or remove the node.",
                        lacking.front(),
                        lacking.size() == 1 ? " has" : fmt::format(" and {} more have", lacking.size() - 1))};
  }
  if (!cluster::is_in_floor(map, wanted)) {
    return {
        503,
        "This needs a release that some nodes have not reported yet. Start them, or try again in 20 s, when "
        "half of them will do."};
  }
  return {};
}

}  // namespace touchline::admin
