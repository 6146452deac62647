#include "sessions/sim_cluster.h"

#include "cluster/peer_set.h"
#include "sessions/test_map.h"

namespace touchline::testing {
namespace {

constexpr int origin_count = 2;
constexpr millis govern_period_ms = 500;

}  // namespace

sim_cluster::sim_cluster(std::uint64_t seed, sim_options options) : world(seed), options_(options) {
  cluster::cluster_map first = test_map(options.sites, options.machines, seed);
  for (int origin = 0; origin < origin_count; ++origin) {
    first.add_nodes()->set_role(cluster::origin);
  }
  maps_.push_back(first);
  if (options.few_shards) {
    plan_one_shard_each(first, options.sites * options.machines, options.machines);
    first.set_epoch(1);
    maps_.push_back(first);
  }
  world.network.distance_ms = [this](node_id from, node_id to) {
    const auto site_of = [&](node_id id) { return map().nodes(static_cast<int>(id)).site(); };
    return static_cast<millis>(cluster::round_trip_ms(map(), site_of(from), site_of(to)) / 2);
  };
  for (node_id id = 0; id < static_cast<node_id>(first.nodes_size()); ++id) {
    (first.nodes(static_cast<int>(id)).role() == cluster::edge ? edges_ : origins_).push_back(id);
    machines_.emplace_back(*this, id).heard_ms = world.now_ms();
    store_entries(machines_.back().media, map(), id);
    start(id, true);
  }
  govern();
}

std::vector<node_id> sim_cluster::site(site_id wanted) const {
  std::vector<node_id> found = edges_;
  std::erase_if(found, [&](node_id id) { return map().nodes(static_cast<int>(id)).site() != wanted; });
  return found;
}

bool sim_cluster::settled() {
  const auto caught_up = [this](node_id id) {
    return !running(id) ||
           (machines_[id].view->map().epoch() == map().epoch() && machines_[id].control->ready());
  };
  return std::ranges::all_of(edges_, caught_up) && whole() &&
         std::ranges::all_of(map().shards(), [](const auto& entry) { return entry.successors().empty(); });
}

bool sim_cluster::whole() const {
  return sessions::short_shards(map()) == 0;
}

void sim_cluster::kill(node_id id) {
  world[id].kill();
  machine& dead = machines_[id];
  ++dead.life;
  dead.hear = nullptr;
  dead.health.reset();
  dead.edge = nullptr;
  dead.loops.clear();
  dead.control.reset();
  dead.inboxes.clear();
  dead.origin.reset();
  dead.view.reset();
}

void sim_cluster::start(node_id id, bool stale_map) {
  machine& born = machines_[id];
  world[id].revive();
  world[id].monotonic_offset_ms = world.between(0, 1'000'000);
  const auto knows_it = [id](const auto& each) { return id < static_cast<node_id>(each.nodes_size()); };
  const millis oldest = std::ranges::find_if(maps_, knows_it) - maps_.begin();
  const millis newest = std::ssize(maps_) - 1;
  born.view =
      std::make_unique<cluster::map_view>(id, maps_[world.between(stale_map ? oldest : newest, newest)]);
  born.view->set_unconfirmed(true);
  born.time = std::make_unique<cluster::cluster_clock>(world[id]);
  sessions::session_context context{world[id],  world[id],      *born.view,
                                    *born.time, world.random(), [this](match_id) { return receipts_closed; }};
  context.all_peers_up_to = options_.gateways ? 0 : context.all_peers_up_to;
  if (born.view->node(id).role() == cluster::edge) {
    born.inboxes.emplace_back(world, world[id], options_.loops == 1 ? 0 : 2);
    born.control =
        sessions::make_edge_sessions(context, born.inboxes.front(), born,
                                     std::make_unique<fake_disk>(world, id, born.media), options_.limits);
    start_loops(id);
    if (options_.keepalives) {
      born.health = std::make_unique<cluster::peer_health>(world[id], world[id], *born.view, born);
      born.health->carry(born.control->cargo());
      const auto choose = [&born] { born.health->send_keepalives_to(cluster::fallbacks_of(*born.view)); };
      born.view->watch(choose);
      choose();
    }
  } else {
    born.origin = sessions::make_origin_sessions(context, born);
    if (origins_have_matches) {
      born.origin->set_played({});
    }
  }
}

fake_world::node& sim_cluster::thread_of(node_id id, std::uint32_t loop) {
  constexpr node_id first_spare = 100;
  return world[options_.loops_apart ? first_spare + (id * options_.loops) + loop : id];
}

void sim_cluster::start_loops(node_id id) {
  machine& born = machines_[id];
  for (std::uint32_t index = 0; index < options_.loops; ++index) {
    fake_world::node& thread = thread_of(id, index);
    thread.monotonic_offset_ms = world[id].monotonic_offset_ms;
    born.loops.push_back(sessions::make_loop_sessions(
        {.clock = thread,
         .inbox = options_.loops == 1 ? born.inboxes.front() : born.inboxes.emplace_back(world, thread),
         .view = *born.view,
         .time = *born.time,
         .random = world.random(),
         .loop = {index, options_.loops},
         .counts_deliveries = [this](match_id) { return counts_deliveries; },
         .segment_ms = [this](match_id) { return segment_ms; }},
        *born.control));
  }
  born.edge = born.loops.front().get();
}

node_id sim_cluster::add_machine(site_id site) {
  const auto id = static_cast<node_id>(machines_.size());
  cluster::cluster_map next = map();
  add_edge(next, site);
  next.set_epoch(next.epoch() + 1);
  maps_.push_back(std::move(next));
  edges_.push_back(id);
  machines_.emplace_back(*this, id).heard_ms = world.now_ms();
  start(id);
  return id;
}

void sim_cluster::lose_maps_after(std::uint64_t epoch) {
  for (node_id id = 0; id < machines_.size(); ++id) {
    kill(id);
  }
  while (map().epoch() > epoch) {
    maps_.pop_back();
  }
  for (node_id id = 0; id < machines_.size(); ++id) {
    start(id);
  }
}

void sim_cluster::spread(node_id from, bool upward, const std::string& bytes) {
  const shared_bytes note = share(bytes);
  for (const node_id to : upward ? origins_ : edges_) {
    if (!world.connected(from, to) || world.chance(world.network.loss)) {
      continue;
    }
    const auto deliver = [this, from, to, note] { machines_[to].hear(from, *note); };
    // A node's timers wait while it is paused, and go when it is killed, as its messages do.
    if (!world[to].killed()) {
      world[to].after(upward ? world.between(50, 700) : world.between(10, 250), deliver);
    }
    // As when a machine on its way has been frozen.
    if (!world[to].killed() && world.chance(0.02)) {
      world[to].after(world.between(0, 15'000), deliver);
    }
  }
}

bool sim_cluster::linked(node_id a, node_id b) {
  return running(a) && running(b) && world.connected(a, b);
}

void sim_cluster::govern() {
  world.at(world.now_ms() + govern_period_ms, [this] { govern(); });
  ship_maps();
  ship_time();
  const node_id origin = origins_[world.between(0, origin_count - 1)];
  const bool any_origin = std::ranges::any_of(origins_, [this](node_id id) { return running(id); });
  cluster::cluster_map next = map();
  bool changed = false;
  for (const node_id id : edges_) {
    machine& each = machines_[id];
    if (!any_origin || std::ranges::any_of(origins_, [&](node_id to) { return linked(id, to); })) {
      each.heard_ms = world.now_ms();
    }
    const bool silent = world.now_ms() - each.heard_ms >= options_.dead_after_ms;
    const cluster::node_state state =
        silent && each.wanted_state == cluster::active ? cluster::dead : each.wanted_state;
    const bool silent_and_draining = silent && state == cluster::draining;
    cluster::node_entry& entry = *next.mutable_nodes(static_cast<int>(id));
    changed |= state != entry.state() || silent_and_draining != entry.silent();
    entry.set_state(state);
    entry.set_silent(silent_and_draining);
  }
  next.set_epoch(next.epoch() + 1);
  if (running(origin) && origin != without_maps && (machines_[origin].origin->revise(next) || changed)) {
    maps_.push_back(std::move(next));
    ship_maps();
  }
}

void sim_cluster::ship_time() {
  for (node_id id = 0; id < machines_.size(); ++id) {
    if (std::ranges::any_of(origins_, [&](node_id from) { return linked(from, id); })) {
      machines_[id].time->set(true_wall_offset_ms + world.now_ms());
    }
  }
}

void sim_cluster::ship_maps() {
  for (node_id id = 0; id < machines_.size(); ++id) {
    const bool reached = std::ranges::any_of(origins_, [&](node_id from) { return linked(from, id); });
    const auto& view = machines_[id].view;
    if (reached && id != without_maps && (view->unconfirmed() || view->map().epoch() < map().epoch())) {
      world[id].after(world.between(0, options_.max_map_delay_ms), [this, id, &newest = map()] {
        machines_[id].view->adopt(newest);
        machines_[id].view->set_unconfirmed(false);
      });
    }
  }
}

}  // namespace touchline::testing
