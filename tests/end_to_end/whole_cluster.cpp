#include "end_to_end/whole_cluster.h"

#include <fmt/format.h>

#include <cstdlib>

#include "cluster/origin_timings.h"
#include "ctl/cluster_file.h"
#include "util/bytes.h"

namespace touchline::testing {
namespace {

constexpr millis between_neighbours_ms = 12;

/// In memory, since origins flush each segment.
std::filesystem::path make_folder() {
  std::string path = "/dev/shm/touchline-test-XXXXXX";
  if (::mkdtemp(path.data()) == nullptr) {
    throw std::system_error(errno, std::generic_category(), path);
  }
  return path;
}

}  // namespace

// A member's token expires by the real clock, which can be years from the simulated one.
std::string whole_cluster::token_of(const std::string& member) {
  return ctl::mint_member_token(std::string(member_secret), member, millis{20} * 365 * 86'400'000);
}

whole_cluster::whole_cluster(std::uint64_t seed, cluster_shape wanted)
    : shape(wanted), randomness(seed), world(seed), folder_(make_folder()) {
  world.network.jitter_ms = 3;
  world.network.distance_ms = std::bind_front(&whole_cluster::distance_ms, this);
  const cluster::accepted_tokens token{.digests = {util::sha256("token")}};
  for (node_id id = 0; id < size(); ++id) {
    machines_.emplace_back().settings = {.self = id,
                                         .roster = roster(),
                                         .data_dir = folder_ / std::to_string(id),
                                         .secrets = {.publisher_token = token,
                                                     .operator_token = token,
                                                     .member_secrets = {std::string(member_secret)},
                                                     .session_keys = {std::string(32, 'k')}},
                                         .sign_in = {.accept_member_secret = true}};
    machines_.back().disk.latency_ms = world.between(2, 100);
    world[id].wall_offset_ms += id < shape.origins ? 0 : world.between(-7'200'000, 7'200'000);
    start(id);
  }
}

whole_cluster::~whole_cluster() {
  machines_.clear();
  std::error_code ignored;
  std::filesystem::remove_all(folder_, ignored);
}

node_id whole_cluster::region_of(node_id node) const {
  return (node < shape.origins ? node : site_of(node)) % regions;
}

millis whole_cluster::distance_ms(node_id from, node_id to) const {
  if (std::min(from, to) >= shape.origins) {
    return std::abs(millis{site_of(from)} - millis{site_of(to)}) * between_neighbours_ms / 2;
  }
  return region_of(from) == region_of(to) ? 0 : shape.origin_rtt_ms / 2;
}

std::vector<node_id> whole_cluster::origins_in(node_id region) const {
  std::vector<node_id> ids;
  for (node_id id = region; id < shape.origins; id += regions) {
    ids.push_back(id);
  }
  return ids;
}

std::vector<node_id> whole_cluster::edges_in(site_id site) const {
  std::vector<node_id> ids(shape.machines);
  std::iota(ids.begin(), ids.end(), shape.origins + (site * shape.machines));
  return ids;
}

cluster::cluster_map whole_cluster::roster() const {
  cluster::cluster_map map;
  map.set_origin_rtt_ms(static_cast<std::uint32_t>(shape.origin_rtt_ms));
  for (site_id site = 0; site < shape.sites; ++site) {
    cluster::site_entry& entry = *map.add_sites();
    entry.set_name(fmt::format("s{}", site));
    entry.set_x(static_cast<double>(site * between_neighbours_ms));
  }
  for (node_id id = 0; id < size(); ++id) {
    cluster::node_entry& node = *map.add_nodes();
    node.set_name(fmt::format("node{}", id));
    node.set_peer_address(fmt::format("node{}:1", id));
    node.set_public_url(simulated_web::url_of(id));
    if (id < shape.origins) {
      node.set_role(cluster::origin);
      node.set_region(fmt::format("r{}", region_of(id)));
    } else {
      node.set_site(site_of(id));
    }
  }
  return map;
}

std::vector<node_id> whole_cluster::viewer_loops_of(node_id id) const {
  std::vector<node_id> ids(id < shape.origins ? 1 : shape.loops);
  std::iota(ids.begin(), ids.end(), ids.size() == 1 ? id : size() + 1 + (id * shape.loops));
  return ids;
}

std::vector<node_id> whole_cluster::threads_of(node_id id) const {
  std::vector<node_id> ids = viewer_loops_of(id);
  if (ids.size() > 1) {
    ids.push_back(id);
  }
  return ids;
}

void whole_cluster::start(node_id id) {
  fake_world::node& host = world[id];
  const millis offset_ms = world.between(-900'000, 900'000);
  for (const node_id thread : threads_of(id)) {
    world[thread].revive();
    world[thread].monotonic_offset_ms = offset_ms;
    world[thread].wall_offset_ms = host.wall_offset_ms;
  }
  machine& own = machines_[id];
  own.view = std::make_unique<cluster::map_view>(id, own.settings.roster);
  own.time = std::make_unique<cluster::cluster_clock>(host);
  const cluster::node_context context{own.settings, unused_loop_, host, *own.view, *own.time};
  if (id < shape.origins) {
    own.etcd = std::make_unique<fake_etcd>(host, stored_);
    own.etcd->one_way_ms += (shape.origin_rtt_ms / 2) + distance_ms(id, 0);
    own.process = start_origin(world, context, *own.etcd);
  } else {
    own.process = start_edge(world, context, own.disk, viewer_loops_of(id));
  }
  web.serve(id, viewer_loops_of(id), std::bind_front(&simulated_node::handle, own.process.get()));
}

/// The control loop goes first, as io::loop::follow() sees to.
void whole_cluster::thaw(node_id id) {
  constexpr millis round_trip_ms = 5;
  world[id].resume();
  for (const node_id thread : viewer_loops_of(id)) {
    world.at(world.now_ms() + round_trip_ms, [this, thread] { world[thread].resume(); });
  }
}

void whole_cluster::kill(node_id id) {
  for (const node_id thread : threads_of(id)) {
    world[thread].kill();
  }
  web.close(id);
  machines_[id].process.reset();
}

void whole_cluster::inflict(fault kind, const std::vector<node_id>& nodes) {
  for (const node_id id : nodes) {
    if (kind == fault::kill || kind == fault::wipe) {
      kill(id);
    }
    if (kind == fault::wipe) {
      machines_[id].disk.stored.clear();
      std::filesystem::remove_all(machines_[id].settings.data_dir);
    } else if (kind == fault::freeze) {
      for (const node_id thread : threads_of(id)) {
        world[thread].pause();
      }
    } else if (kind == fault::freeze_one_loop) {
      const std::vector<node_id> threads = threads_of(id);
      world[threads[world.random() % threads.size()]].pause();
    }
  }
  for (node_id other = 0; other < size(); ++other) {
    const fault from_its_kind = other < shape.origins ? fault::cut_from_origins : fault::cut_from_edges;
    if ((kind == from_its_kind || kind == fault::cut_from_nodes) && std::ranges::count(nodes, other) == 0) {
      world.cut(nodes, {other});
    }
  }
  if (kind == fault::isolate) {
    world.isolate(nodes);
  }
  if (nodes.front() == 0 && kind != fault::cut_from_edges) {
    hold_election();
  }
  connect_etcd();
}

/// It has no split vote.
void whole_cluster::hold_election() {
  const millis timeout_ms = cluster::origin_timings(roster()).election_ms;
  electing_ = true;
  world.at(world.now_ms() + world.between(timeout_ms, 2 * timeout_ms) + (2 * shape.origin_rtt_ms), [this] {
    electing_ = false;
    connect_etcd();
  });
}

void whole_cluster::connect_etcd() {
  for (node_id id = 0; id < shape.origins; ++id) {
    machines_[id].etcd->reachable = !electing_ && world.connected(id, (id + 1) % regions);
  }
}

void whole_cluster::mend() {
  world.heal();
  for (node_id id = 0; id < size(); ++id) {
    machines_[id].process ? thaw(id) : start(id);
  }
  connect_etcd();
}

bool whole_cluster::healthy() const {
  return std::ranges::all_of(machines_,
                             [](const machine& each) { return each.process && each.process->healthy(); });
}

}  // namespace touchline::testing
