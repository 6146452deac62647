#include "ctl/rolling_restart.h"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <map>
#include <span>
#include <thread>

namespace touchline::ctl {
namespace {

/// Lets publishers and relays find a restarted origin again before the next one goes.
constexpr std::chrono::seconds settling_time{2};

/// One from each site, then a second from each, so that a batch takes little from any site.
name_list across_sites(name_list edges, const cluster_file& file) {
  std::map<std::string, int> seen_in_site;
  std::map<std::string, int> place_in_site;
  for (const std::string& name : edges) {
    place_in_site[name] = seen_in_site[file.node(name).site]++;
  }
  std::ranges::stable_sort(edges, {}, [&](const std::string& name) { return place_in_site.at(name); });
  return edges;
}

}  // namespace

void rolling_restart::run(maintenance& cluster, const cluster_file& file) const {
  const name_list edges = across_sites(cluster.machines_in_state("active"), file);
  if (edges.size() < 2) {
    throw std::runtime_error(
        "a rolling restart needs two active edges, so that viewers have somewhere to go");
  }
  name_list origin_nodes = file.names(process_role::etcd);
  std::ranges::copy(file.names(process_role::origin), std::back_inserter(origin_nodes));
  for (const std::string& name : origin_nodes) {
    cluster.await_origin_hosts();
    report(fmt::format("restarting {}", name));
    restart(name);
    cluster.await_origin_hosts();
    std::this_thread::sleep_for(settling_time);
  }

  const std::size_t size =
      std::clamp<std::size_t>(at_once == 0 ? edges.size() / 10 : at_once, 1, edges.size() / 2);
  for (std::span left(edges); !left.empty(); left = left.subspan(std::min(size, left.size()))) {
    cluster.await_whole_shards();
    const std::span turn = left.first(std::min(size, left.size()));
    name_list batch = cluster.machines_in_state("active");  // one may have been drained since the start
    std::erase_if(batch, [&](const std::string& name) { return std::ranges::count(turn, name) == 0; });
    if (batch.empty()) {
      continue;
    }
    report(fmt::format("draining and restarting {} ({} to go)", fmt::join(batch, " "),
                       left.size() - turn.size()));
    if (const std::uint64_t viewers = cluster.drain(batch); viewers > 0) {
      report(fmt::format("{} viewers would not be moved, and will use their fallbacks", viewers));
    }
    std::ranges::for_each(batch, restart);
    cluster.undo_drain(batch);
  }
  for (const std::string& name : cluster.machines_in_state("draining")) {
    report(fmt::format("{} was left alone: it was already drained ('touchline undrain' puts it back)", name));
  }
  for (const std::string& name : cluster.machines_in_state("dead")) {
    report(fmt::format("{} is not heard from, and may not have been restarted", name));
  }
}

}  // namespace touchline::ctl
