#include "ctl/rolling_restart.h"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <map>
#include <set>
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

name_list rolling_restart::run(maintenance& cluster, const cluster_file& file) const {
  const name_list edges = across_sites(cluster.machines_in_state("active"), file);
  if (edges.size() < 2) {
    throw std::runtime_error(
        "a rolling restart needs two active edges, so that viewers have somewhere to go");
  }
  name_list origin_nodes = file.names(process_role::etcd);
  std::ranges::copy(file.names(process_role::origin), std::back_inserter(origin_nodes));
  for (const std::string& name : origin_nodes) {
    cluster.await_origin_hosts();
    confirm_lease();
    report(fmt::format("restarting {}", name));
    restart(name);
    cluster.await_origin_hosts();
    std::this_thread::sleep_for(settling_time);
  }

  const std::size_t size =
      std::clamp<std::size_t>(at_once == 0 ? edges.size() / 10 : at_once, 1, edges.size() / 2);
  std::set<std::string> restarted;
  const auto not_restarted = [&](std::string_view state) {
    name_list names = cluster.machines_in_state(state);
    std::erase_if(names, [&](const std::string& name) { return restarted.contains(name); });
    return names;
  };
  // The map is read for each batch, since an edge may have been drained, or have come back, since the start.
  while (!not_restarted("active").empty()) {
    cluster.await_whole_shards();
    name_list batch = not_restarted("active");
    std::ranges::stable_sort(batch, {},
                             [&](const std::string& name) { return std::ranges::find(edges, name); });
    const std::size_t to_go = batch.size() - std::min(size, batch.size());
    batch.resize(batch.size() - to_go);
    if (batch.empty()) {
      break;
    }
    confirm_lease();
    report(fmt::format("draining and restarting {} ({} to go)", fmt::join(batch, " "), to_go));
    if (const std::uint64_t viewers = cluster.drain_for_restart(batch); viewers > 0) {
      report(fmt::format("{} viewers would not be moved, and will use their fallbacks", viewers));
    }
    for (const std::string& name : batch) {
      confirm_lease();
      restart(name);
    }
    cluster.undo_drain(batch);
    restarted.insert(batch.begin(), batch.end());
  }
  name_list left_out;
  for (const auto& [state, why] :
       {std::pair("draining", "it is drained, perhaps by a restart that was interrupted"),
        {"dead", "it is not heard from"},
        {"active", "it has only just come back"}}) {
    for (const std::string& name : not_restarted(state)) {
      report(fmt::format("{} was not restarted: {}", name, why));
      left_out.push_back(name);
    }
  }
  return left_out;
}

}  // namespace touchline::ctl
