#include "many_edges/faults.h"

#include <numeric>

#include "cluster/map_view.h"

namespace touchline::testing {
namespace {

std::vector<node_id> draw_edges(edge_network& servers, node_id one_in) {
  std::vector<node_id> all(servers.edge_count());
  std::iota(all.begin(), all.end(), 0);
  std::ranges::shuffle(all, servers.world().random);
  all.resize((all.size() + one_in - 1) / one_in);
  return all;
}

void set_for(edge_network& servers, bool& condition, millis for_ms) {
  condition = true;
  servers.world().at(servers.world().now_ms() + for_ms, [&condition] { condition = false; });
}

/// It loses about a quarter of its time, mostly in short stalls.
void starve(edge_network& servers, node_id edge, millis until_ms) {
  fake_world& world = servers.world();
  if (world.now_ms() >= until_ms) {
    return;
  }
  const millis stall_ms = world.chance(0.05) ? world.between(200, 800) : world.between(10, 100);
  servers.freeze_host(edge, stall_ms);
  world.at(world.now_ms() + stall_ms + world.between(50, 410),
           [=, &servers] { starve(servers, edge, until_ms); });
}

void starve_a_fifth(edge_network& servers, audience& /*viewers*/, millis for_ms) {
  for (const node_id edge : draw_edges(servers, 5)) {
    starve(servers, edge, servers.world().now_ms() + for_ms);
  }
}

void stop_a_fifth(edge_network& servers, audience& /*viewers*/, millis for_ms) {
  for (const node_id edge : draw_edges(servers, 5)) {
    servers.freeze_process(edge, for_ms);
  }
}

void freeze_a_tenth(edge_network& servers, audience& /*viewers*/, millis for_ms) {
  for (const node_id edge : draw_edges(servers, 10)) {
    servers.freeze_host(edge, for_ms);
  }
}

void cut_node_packets(edge_network& servers, audience& /*viewers*/, millis for_ms) {
  for (node_id edge = 0; edge < servers.edge_count(); ++edge) {
    set_for(servers, servers.host(edge).cut_from_nodes, for_ms);
  }
}

/// The busiest, its nearest neighbour, and an origin.
void lose_two_sites(edge_network& servers, audience& /*viewers*/, millis for_ms) {
  const std::uint32_t machines = servers.shape().machines;
  for (const site_id site : {site_id{0}, cluster::sites_near(servers.map(), 0).front()}) {
    for (node_id edge = site * machines; edge < (site + 1) * machines; ++edge) {
      set_for(servers, servers.host(edge).silent, for_ms);
    }
  }
  set_for(servers, servers.host(servers.edge_count()).silent, for_ms);
}

void double_the_load(edge_network& /*servers*/, audience& viewers, millis for_ms) {
  viewers.add(viewers.counts().admitted, for_ms);
}

constexpr std::array faults = std::to_array<fault>({
    {"none", 4, [](edge_network&, audience&, millis) {}},
    {"starved", 20, starve_a_fifth},
    {"stop", 4, stop_a_fifth},
    {"tenth", 10, freeze_a_tenth},
    {"cut", 4, cut_node_packets},
    {"sites", 30, lose_two_sites},          // long enough for their shards to move
    {"double", 20, double_the_load, true},  // those who do not fit keep asking
});

}  // namespace

const fault& fault_named(std::string_view name) {
  const auto* const found = std::ranges::find(faults, name, &fault::name);
  if (found == faults.end()) {
    throw std::invalid_argument("no fault is named " + std::string(name));
  }
  return *found;
}

}  // namespace touchline::testing
