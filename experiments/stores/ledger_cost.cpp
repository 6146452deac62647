// What the session store's own code costs a viewer, without sockets or a real disk: six machines in six
// sites, all in this process, so that their partitions compete for one core's caches.
//   ledger_cost VIEWERS_A_MACHINE CHANGES_AN_HOUR DISPLACED_PERCENT STRAGGLER_PERCENT
#include <fmt/format.h>
#include <malloc.h>

#include <ctime>
#include <iostream>

#include "sessions/sim_cluster.h"
#include "util/metrics.h"

namespace touchline::testing {
namespace {

constexpr node_id machines = 6;
constexpr int replicas = 5;
constexpr segment_number segments = 40;
constexpr millis slice_ms = 50;

struct workload {
  millis viewers_a_machine = 0;
  double changes_an_hour = 0;
  double displaced_share = 0;  // served away from their shard's home
  double straggler_share = 0;  // acknowledge at any moment
};

struct viewer {
  session_claims session;
  sessions::loop_sessions* at = nullptr;
  node_id machine = 0;
  sessions::lease_id lease = 0;
};

/// Grouped by the slice of a segment's time in which they acknowledge.
std::vector<std::vector<viewer>> place_viewers(sim_cluster& cluster, const workload& load) {
  fake_world& world = cluster.world;
  std::vector<std::vector<viewer>> slices(segment_period_ms / slice_ms);
  for (millis count = 0; count < load.viewers_a_machine * machines; ++count) {
    const auto shard = static_cast<int>(world.between(0, cluster.map().shards_size() - 1));
    const cluster::shard_entry& entry = cluster.map().shards(shard);
    viewer placed{{.session = {static_cast<shard_id>(shard), 0, world.random()}, .match = 1}};
    placed.machine = entry.replicas(world.chance(load.displaced_share) ? 1 : 0);
    placed.at = cluster[placed.machine].edge;
    placed.lease = placed.at->attach(placed.session, true);
    slices[world.between(0, world.chance(load.straggler_share) ? std::ssize(slices) - 1 : 6)].push_back(
        placed);
  }
  return slices;
}

void watch(const viewer& each, segment_number segment, std::vector<segment_number>& confirmed) {
  const sessions::preferences chosen = each.at->last_known(each.lease);
  each.at->take_confirmed(each.lease, confirmed);
  each.at->acknowledge(each.lease, {segment, chosen.choice.sponsor, chosen.version});
}

void play_segment(sim_cluster& cluster, const std::vector<std::vector<viewer>>& slices, const workload& load,
                  segment_number segment) {
  fake_world& world = cluster.world;
  const double changes_a_slice =
      load.changes_an_hour * static_cast<double>(load.viewers_a_machine * machines) * slice_ms / 3'600'000;
  std::vector<segment_number> confirmed;
  for (const std::vector<viewer>& slice : slices) {
    for (const viewer& each : slice) {
      watch(each, segment, confirmed);
    }
    for (int change = 0; world.chance(changes_a_slice - change); ++change) {
      const viewer& each = slices[0][world.between(0, std::ssize(slices[0]) - 1)];
      each.at->change(each.session,
                      {.choice = {0, 0, static_cast<std::uint16_t>(world.between(0, 19))},
                       .arrived_ms = world[each.machine].now_ms()},
                      [](auto) {});
    }
    world.run_for(slice_ms);
  }
}

double heap_bytes(sim_cluster& cluster) {
  for (const node_id machine : cluster.edges()) {
    cluster[machine].media.stored.clear();
  }
  return static_cast<double>(mallinfo2().uordblks + mallinfo2().hblkhd);
}

void measure(const workload& load) {
  sim_cluster cluster(1, {.sites = machines, .few_shards = false});
  for (const node_id machine : cluster.edges()) {
    cluster[machine].media.backups_kept = 0;
  }
  cluster.world.run_for(5000);
  const double heap_before = heap_bytes(cluster);
  const auto slices = place_viewers(cluster, load);
  const std::clock_t started = std::clock();
  for (segment_number segment = 0; segment < segments; ++segment) {
    play_segment(cluster, slices, load, segment);
  }
  const double cpu_us = static_cast<double>(std::clock() - started) * 1e6 / CLOCKS_PER_SEC;
  cluster.world.run_for(5000);

  const auto viewers = static_cast<double>(load.viewers_a_machine * machines);
  double counted = 0;
  const sessions::totals totals = cluster[0].accounts().totals_of(1).value();
  for (const std::uint64_t count : totals.by_sponsor) {
    counted += static_cast<double>(count);
  }
  if (counted != viewers * segments) {
    throw std::runtime_error("the total is wrong");
  }
  const double repaired = util::counter("touchline_ledger_repair_bytes_total", "").Value();
  double sent = 0;
  for (const node_id machine : cluster.edges()) {
    sent += static_cast<double>(cluster.world[machine].bytes_sent);
  }
  fmt::print("a viewer a replica a segment: {:.3f} us, {:.1f} bytes sent, {:.1f} fetched by repair; ",
             cpu_us / counted / replicas, sent / counted / replicas, repaired / counted / replicas);
  fmt::print("a viewer: {:.0f} bytes of memory; a machine a segment: {} messages, {} flushes\n",
             (heap_bytes(cluster) - heap_before) / viewers - sizeof(viewer),
             cluster.world[0].messages_sent / segments, cluster[0].media.commits / segments);
}

}  // namespace
}  // namespace touchline::testing

int main(int argc, char** argv) try {
  if (argc != 5) {
    throw std::runtime_error(
        "usage: ledger_cost VIEWERS CHANGES_AN_HOUR DISPLACED_PERCENT STRAGGLER_PERCENT");
  }
  touchline::testing::measure(
      {std::stol(argv[1]), std::stod(argv[2]), std::stod(argv[3]) / 100, std::stod(argv[4]) / 100});
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << "\n";
  return 1;
}
