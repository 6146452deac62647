// Sites of machines that run the real placement, and an origin that runs the real load board, in a
// fake_world. Gossip is faked at about its real delays. Edges are numbered site by site, and the origin comes
// last.
#pragma once

#include <cmath>
#include <numeric>

#include "placement/load_aggregator.h"
#include "support/fake_world.h"
#include "support/seeded_randomness.h"
#include "support/simulated_machine.h"

namespace touchline::testing {

struct site_layout {
  std::uint32_t sites = 4;
  std::uint32_t machines = 3;  // a site
  std::uint32_t capacity = 100;
  double full_burst_ms = 100;  // for a machine at that capacity
  std::uint64_t seed = 1;
  std::function<std::uint32_t(node_id)> capacity_of;  // for machines of different sizes
  std::function<decltype(placement::make_placement_service)> make_placement_service =
      placement::make_placement_service;
};

class simulated_sites {
 public:
  explicit simulated_sites(site_layout chosen) : layout(std::move(chosen)), world(layout.seed) {
    draw_map();
    world.network.distance_ms = [this](node_id from, node_id to) {
      return std::lround(cluster::round_trip_ms(map, site_of(from), site_of(to)) / 2);
    };
    for (node_id id = 0; id <= origin(); ++id) {
      ports_.emplace_back(*this, id);
    }
    machines_.resize(count());
    for (node_id id = 0; id < count(); ++id) {
      world.at(world.now_ms() + world.between(0, 400), [this, id] { start(id); });
    }
    origin_view_.emplace(origin(), map);
    loads_.emplace(world[origin()], *origin_view_, ports_.back());
    world.run_for(4000);
  }

  [[nodiscard]] node_id count() const { return layout.sites * layout.machines; }
  [[nodiscard]] node_id origin() const { return count(); }
  [[nodiscard]] site_id site_of(node_id id) const { return id / layout.machines; }
  [[nodiscard]] std::vector<node_id> machines_of(site_id site) const {
    std::vector<node_id> ids(layout.machines);
    std::iota(ids.begin(), ids.end(), site * layout.machines);
    return ids;
  }
  simulated_machine& operator[](node_id id) { return *machines_.at(id); }
  std::uint32_t viewers_at(site_id site) {
    std::uint32_t sum = 0;
    for (const node_id id : machines_of(site)) {
      sum += (*this)[id].viewer_count();
    }
    return sum;
  }

  /// Also restarts a machine that was killed.
  void start(node_id id) {
    world[id].revive();
    machines_[id] = std::make_unique<simulated_machine>(world[id], id, map);
    simulated_machine& machine = *machines_[id];
    machine.ms_per_write = layout.full_burst_ms / layout.capacity;
    const std::uint32_t capacity = layout.capacity_of ? layout.capacity_of(id) : layout.capacity;
    machine.health.emplace(world[id], world[id], machine.view, ports_[id]);
    machine.service =
        layout.make_placement_service(world[id], world[id], machine.view, ports_[id], *machine.health,
                                      machine, {.capacity = capacity, .seed = layout.seed * 1'000'003});
  }
  void kill(node_id id) {
    world[id].kill();
    if (id != origin()) {
      (*this)[id].places.clear();
    }
  }
  /// Nothing gets in or out, viewers included.
  void isolate(site_id site) {
    world.isolate(machines_of(site));
    isolated_.insert(site);
  }
  void heal() {
    world.heal();
    isolated_.clear();
  }
  [[nodiscard]] bool silent(node_id id) { return world[id].paused() || isolated_.contains(site_of(id)); }
  [[nodiscard]] bool up(node_id id) { return !world[id].killed() && !silent(id); }

  void set_state(const std::vector<node_id>& ids, cluster::node_state state) {
    for (const node_id id : ids) {
      map.mutable_nodes(static_cast<int>(id))->set_state(state);
    }
    map.set_epoch(map.epoch() + 1);
    for (const auto& machine : machines_) {
      machine->view.adopt(map);
    }
  }

  site_layout layout;
  seeded_randomness randomness{layout.seed};
  fake_world world;
  cluster::cluster_map map;

 private:
  /// One node's end of the gossip.
  class port final : public cluster::gossip, public cluster::broadcaster {
   public:
    port(simulated_sites& all, node_id self) : all_(all), self_(self) {}

    void tell_site(cluster::topic /*about*/, std::string bytes) override {
      spoke_ms_ = all_.world.now_ms();
      deliver(all_.machines_of(all_.site_of(self_)), &port::on_note_, 300, std::move(bytes));
    }
    void tell_origins(cluster::topic /*about*/, std::string bytes) override {
      deliver({all_.origin()}, &port::on_note_, 500, std::move(bytes));
    }
    void announce(cluster::topic /*about*/, std::string bytes) override {
      std::vector<node_id> edges(all_.count());
      std::iota(edges.begin(), edges.end(), 0);
      deliver(std::move(edges), &port::on_broadcast_, 200, std::move(bytes));
    }
    void on_site_message(cluster::topic /*about*/, cluster::gossip_handler handler) override {
      on_note_ = handler;
    }
    void on_report(cluster::topic /*about*/, cluster::gossip_handler handler) override { on_note_ = handler; }
    void on_broadcast(cluster::topic /*about*/, cluster::gossip_handler handler) override {
      on_broadcast_ = handler;
    }
    [[nodiscard]] bool alive(node_id peer) const override {
      return all_.world.now_ms() - all_.ports_[peer].spoke_ms_ < 1200;
    }

   private:
    void deliver(std::vector<node_id> to, cluster::gossip_handler port::* handler, millis delay_ms,
                 std::string bytes) {
      all_.world.at(
          all_.world.now_ms() + delay_ms, [this, to = std::move(to), handler, bytes = std::move(bytes)] {
            for (const node_id id : to) {
              const bool listens = id != self_ && !all_.world[id].killed() && !all_.world[id].paused();
              if (listens && all_.world.connected(self_, id) && all_.ports_[id].*handler) {
                (all_.ports_[id].*handler)(self_, bytes);
              }
            }
          });
    }

    simulated_sites& all_;
    node_id self_;
    millis spoke_ms_ = 0;
    cluster::gossip_handler on_note_;
    cluster::gossip_handler on_broadcast_;
  };

  void draw_map() {
    map.set_epoch(1);
    for (site_id site = 0; site < layout.sites; ++site) {
      cluster::site_entry& entry = *map.add_sites();
      entry.set_name("s" + std::to_string(site));
      entry.set_x(static_cast<double>(world.between(0, 600)) / 10);
      entry.set_y(static_cast<double>(world.between(0, 600)) / 10);
    }
    for (node_id id = 0; id < count(); ++id) {
      cluster::node_entry& entry = *map.add_nodes();
      entry.set_name("m" + std::to_string(id));
      entry.set_site(site_of(id));
      for (int shard = 0; shard < 4; ++shard) {
        draw_shard(id);
      }
    }
    map.add_nodes()->set_role(cluster::origin);
  }

  /// Its home, then machines of four of the dozen nearest sites; in a lone site, the next two machines.
  void draw_shard(node_id home) {
    cluster::shard_entry& shard = *map.add_shards();
    shard.set_home(home);
    shard.add_replicas(home);
    std::vector<site_id> near = cluster::sites_near(map, site_of(home));
    near.resize(std::min<std::size_t>(near.size(), 12));
    std::ranges::shuffle(near, world.random);
    for (std::size_t place = 0; place < std::min<std::size_t>(near.size(), 4); ++place) {
      shard.add_replicas((near[place] * layout.machines) + (world.random() % layout.machines));
    }
    for (node_id step = 1; near.empty() && step < std::min(3U, count()); ++step) {
      shard.add_replicas((home + step) % count());
    }
  }

  std::deque<port> ports_;
  std::vector<std::unique_ptr<simulated_machine>> machines_;
  std::set<site_id> isolated_;
  std::optional<cluster::map_view> origin_view_;
  std::optional<placement::load_aggregator> loads_;
};

}  // namespace touchline::testing
