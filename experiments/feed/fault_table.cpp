// What each fault costs the feed, on the simulated network: the worst of 200 seeds.
// Apply one of the patches in this folder to measure a design that lost.
#include <fmt/core.h>

#include "feed/simulated_feed.h"

namespace touchline::feed {
namespace {

constexpr std::uint64_t first_seed = 1000;
constexpr std::uint64_t seeds = 200;
constexpr site_id far_site = 5;

void measure(const char* name, const std::function<void(simulated_feed&)>& fault) {
  simulated_feed::watched worst;
  int runs_with_a_lapse = 0;
  for (std::uint64_t seed = first_seed; seed < first_seed + seeds; ++seed) {
    simulated_feed cluster(6, 6, seed);
    cluster.world.network.jitter_ms = 5;
    const match_id final = cluster.create("final");
    cluster.world.run_for(cluster.world.between(500, 700));
    fault(cluster);
    const simulated_feed::watched seen = cluster.play(final, 4, cluster.awake());
    worst = {std::max(worst.slowest_segment_ms, seen.slowest_segment_ms),
             std::max(worst.not_current_ms, seen.not_current_ms)};
    runs_with_a_lapse += seen.not_current_ms > 0 ? 1 : 0;
  }
  fmt::print("| {} | {} | {} | {} |\n", name, worst.slowest_segment_ms, runs_with_a_lapse,
             worst.not_current_ms);
}

void freeze(simulated_feed& cluster, int machines) {
  for (int machine = 0; machine < machines; ++machine) {
    cluster.world[cluster.site(far_site).at(machine)].pause();
  }
}

void print_table() {
  fmt::print(
      "| Fault | Seal to last machine, ms | Runs with a lapse | Longest lapse, ms |\n|---|---|---|---|\n");
  measure("None", [](simulated_feed&) {});
  measure("Relay killed", [](simulated_feed& cluster) { cluster.kill(cluster.site(far_site).front()); });
  measure("Relay frozen", [](simulated_feed& cluster) { freeze(cluster, 1); });
  measure("Origin frozen", [](simulated_feed& cluster) { cluster.world[2].pause(); });
  measure("Site loses the origins",
          [](simulated_feed& cluster) { cluster.world.cut(cluster.site(far_site), cluster.origins); });
  measure("Both relays and the next two frozen", [](simulated_feed& cluster) { freeze(cluster, 4); });
}

}  // namespace
}  // namespace touchline::feed

int main() {
  touchline::feed::print_table();
}
