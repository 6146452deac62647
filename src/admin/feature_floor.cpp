#include "admin/feature_floor.h"

#include <fmt/format.h>

#include <array>
#include <vector>

#include "cluster/map_view.h"
#include "cluster/peer_health.h"

namespace touchline::admin {
namespace {

/// The map marks no origin as dead, and its word on an edge may be from before a restart of the origins.
bool is_away(const cluster::node_entry& node, const feature_report& report) {
  const bool long_silent = report.silence_ms >= cluster::dead_after_ms;
  return node.state() == cluster::removed ||
         (cluster::is_absent(node) ? long_silent || !report.features
                                   : long_silent && node.role() == cluster::origin);
}

}  // namespace

bool raise_floor(cluster::cluster_map& next, const feature_reports& reports) {
  cluster::feature_set common = cluster::release_features;
  bool all_heard = true;
  std::array<int, cluster::node_role_ARRAYSIZE> present_less_away{};
  for (node_id id = 0; const cluster::node_entry& node : next.nodes()) {
    const feature_report report = reports(id++);
    if (!is_away(node, report)) {
      ++present_less_away.at(node.role());
      common &= report.features.value_or(common);
      all_heard &= report.features.has_value();
    } else if (node.state() != cluster::removed && !node.unstarted()) {
      --present_less_away.at(node.role());
    }
  }
  // No further report could add to an empty set.
  if (common != 0 && (!all_heard || std::ranges::min(present_less_away) < 0)) {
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
