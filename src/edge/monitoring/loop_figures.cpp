#include "edge/monitoring/loop_figures.h"

namespace touchline::edge {

admin::edge_figures add_up(std::span<const loop_figures> loops) {
  admin::edge_figures all;
  census_part census;
  for (const loop_figures& each : loops) {
    all.segments_sent += each.segments_sent;
    all.plain_sent += each.plain_sent;
    all.joins += each.joins;
    all.joins_refused += each.joins_refused;
    census += each.census;
    all.lingering += each.lingering;
    all.holds_deliveries |= each.holds_deliveries;
    std::ranges::transform(all.waits.buckets, each.waits.buckets, all.waits.buckets.begin(), std::plus());
    all.shared.insert(all.shared.end(), each.shared.begin(), each.shared.end());
    for (const auto& [match, viewers] : each.watched) {
      all.matches[match].set_viewers(all.matches[match].viewers() + viewers);
    }
  }
  all.census = census_to_report(std::move(census));
  for (auto& [match, sum] : all.matches) {
    for (const loop_figures& each : loops) {
      if (const auto part = each.served.find(match); part != each.served.end()) {
        sum.set_segments(sum.segments() + part->second.segments());
        sum.set_plain(sum.plain() + part->second.plain());
        sum.set_slow(sum.slow() + part->second.slow());
        sum.set_stalls(sum.stalls() + part->second.stalls());
      }
    }
  }
  return all;
}

}  // namespace touchline::edge
