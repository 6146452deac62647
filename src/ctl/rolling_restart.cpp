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

name_list rolling_restart::restart_edges(maintenance& cluster, name_list batch) const {
  if (const std::uint64_t viewers = cluster.drain_for_restart(batch); viewers > 0) {
    report(fmt::format("{} viewers would not be moved, and will use their fallbacks", viewers));
  }
  for (const std::string& name : batch) {
    cluster.persist(confirm_lease);
    try {
      if (!cluster.is_removed(name)) {
        restart(name);
      }
    } catch (const std::runtime_error&) {
      if (!cluster.is_removed(name)) {  // a host that has left may have been switched off
        throw;
      }
    }
  }
  return cluster.undo_drain(batch);
}

name_list rolling_restart::run(maintenance& cluster, const cluster_file& file) const {
  const name_list edges = across_sites(cluster.machines_in_state("active"), file);
  if (edges.size() < 2) {
    throw std::runtime_error(
        "a rolling restart needs two active edges, so that viewers have somewhere to go");
  }
  std::set<std::string> at_start(edges.begin(), edges.end());
  for (const char* state : {"draining", "dead", "active"}) {
    std::ranges::copy(cluster.machines_in_state(state), std::inserter(at_start, at_start.end()));
  }
  name_list origin_nodes = file.names(process_role::etcd);
  std::ranges::copy(file.names(process_role::origin), std::back_inserter(origin_nodes));
  for (const std::string& name : origin_nodes) {
    cluster.await_origin_hosts();
    cluster.persist(confirm_lease);
    report(fmt::format("restarting {}", name));
    restart(name);
    cluster.await_origin_hosts();
    std::this_thread::sleep_for(settling_time);
  }

  const std::size_t size =
      std::clamp<std::size_t>(at_once == 0 ? edges.size() / 10 : at_once, 1, edges.size() / 2);
  std::set<std::string> tried;
  name_list left_out;
  const auto leave_out = [&](const std::string& name, std::string_view why) {
    report(fmt::format("{} was left out: {}", name, why));
    left_out.push_back(name);
  };
  // An edge that has joined since the start has itself started since.
  const auto not_restarted = [&](std::string_view state) {
    name_list names = cluster.machines_in_state(state);
    std::erase_if(names,
                  [&](const std::string& name) { return tried.contains(name) || !at_start.contains(name); });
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
    cluster.persist(confirm_lease);
    report(fmt::format("draining and restarting {} ({} to go)", fmt::join(batch, " "), to_go));
    const name_list back = restart_edges(cluster, batch);
    for (const std::string& name : batch) {
      tried.insert(name);
      if (std::ranges::count(back, name) == 0 && !cluster.is_removed(name)) {
        leave_out(name, "someone else has taken it out, or its shards need it while other edges are down");
      }
    }
  }
  for (const auto& [state, why] :
       {std::pair("draining", "it is drained, perhaps by a restart that was interrupted"),
        {"dead", "it is not heard from"},
        {"active", "it has only just come back"}}) {
    for (const std::string& name : not_restarted(state)) {
      leave_out(name, why);
    }
  }
  std::erase_if(left_out, [&](const std::string& name) { return cluster.is_removed(name); });
  return left_out;
}

}  // namespace touchline::ctl
