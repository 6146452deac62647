// What an origin's status says of single edges.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "admin/origin_status.h"
#include "model/tunables.h"

namespace touchline::admin {

util::json origin_status::slow_machines_of(site_id id) const {
  util::json listed = util::json::array();
  const auto add = [&](node_id edge, std::string problem) {
    listed.push_back({{"name", view_.node(edge).name()}, {"problem", std::move(problem)}});
  };
  std::pair<millis, node_id> slowest_other{};
  for (const node_id edge : view_.machines_of(id)) {
    const status_report* report = recent_report(edge);
    if (report == nullptr || view_.node(edge).state() == cluster::draining) {
      continue;
    }
    if (report->judged_slow()) {
      add(edge,
          fmt::format("Its work takes {:.1f} times as long as it should, so its site takes work off it. "
                      "Check its host's neighbours, or drain it.",
                      report->slowdown()));
    } else {
      slowest_other = std::max(slowest_other, {report->delay_ms(), edge});
    }
  }
  if (slowest_other.first > on_time_ms) {
    add(slowest_other.second, fmt::format("Its viewers wait up to {} ms.", slowest_other.first));
  }
  return listed;
}

util::json origin_status::machines() const {
  constexpr std::array<std::string_view, 8> worst_first{"down", "degraded", "slow",     "plain",
                                                        "full", "unknown",  "draining", "ok"};
  std::multimap<std::ptrdiff_t, util::json> rows;
  for (site_id site = 0; site < static_cast<site_id>(view_.map().sites_size()); ++site) {
    for (const node_id edge : view_.machines_of(site)) {
      machine_status machine = status_of(edge);
      machine.viewers = machine.report != nullptr ? machine.report->viewers() : 0;
      machine_summary alone;
      alone.add(machine);
      util::json row{{"name", view_.node(edge).name()},
                     {"site", view_.map().sites(static_cast<int>(site)).name()}};
      row.update(alone.to_json());
      row.erase("machines");
      row.erase("machines_up");
      row["slowdown"] = machine.report != nullptr
                            ? util::json(std::round(machine.report->slowdown() * 10.0) / 10)
                            : util::json();
      rows.emplace(std::ranges::find(worst_first, alone.state()) - worst_first.begin(), std::move(row));
    }
  }
  util::json listed = util::json::array();
  for (auto& [rank, row] : rows) {
    listed.push_back(std::move(row));
  }
  return {{"machines", std::move(listed)}};
}

}  // namespace touchline::admin
