// A site of real caches on a simulated network, fed by hand.
#pragma once

#include "render/object_front.h"
#include "render/render_cache.h"
#include "support/fake_mailbox.h"
#include "support/fake_rendering.h"

namespace touchline::render {

using testing::nth;

struct answered {
  segment_number number = 0;
  combination choice;
  buffer_chain body;
  bool plain = false;
  millis at_ms = 0;
};

/// A viewer loop's front, and its viewers.
class fake_loop : public delivery_sink {
 public:
  fake_loop(testing::fake_world& world, testing::fake_world::node& host, testing::fake_feed& feed,
            const render_cache& cache, front_id number, millis max_delay_ms)
      : host_(host),
        inbox_(world, host, max_delay_ms),
        front_({host, inbox_, feed, cache.address(), number}, *this) {
    feed.watch([this](const feed::match& match) { front_.match_changed(match); });
  }

  waiter ask(segment_number number, combination choice, bool over_quota = false, match_id match = 1) {
    front_.get({{match, number}, choice}, ++requests_, over_quota, host_.now_ms());
    return requests_;
  }

  waiter ask_part(segment_number number, std::uint16_t part, combination choice) {
    front_.get({{1, number, 0, part}, choice}, ++requests_, false, host_.now_ms());
    return requests_;
  }

  std::map<waiter, answered> answers;
  millis time_to_write_ms = 0;

  [[nodiscard]] bool waiting(waiter who) const override { return !answers.contains(who); }
  void deliver(const object_key& key, delivery ready) override {
    for (const waiter who : ready.waiters) {
      answers.try_emplace(
          who, answered{key.source.sequence, key.variant, ready.body, !ready.variant, host_.now_ms()});
    }
  }
  millis plain_lead_ms(double /*slowdown*/) override { return time_to_write_ms; }
  [[nodiscard]] bool overloaded() const override { return false; }

 private:
  testing::fake_world::node& host_;
  testing::fake_mailbox inbox_;
  object_front front_;
  waiter requests_ = 0;
};

/// A control loop and its cache.
class fake_control : public cluster::gossip {
 public:
  fake_control(testing::fake_world& world, node_id id, const cluster::cluster_map& map, double cost_ms,
               double cores, millis max_delay_ms = 0)
      : feed(world[id]),
        host_(world[id]),
        inbox_(world, host_, max_delay_ms),
        view_(id, map),
        health_(host_, host_, view_, *this),
        cache_({host_, inbox_, host_, view_, *this, health_, feed, compositor,
                compositor.thread(host_, [this](double) { return batch_ms; }), 1, cores}) {
    compositor.cost_ms = cost_ms;
    feed.match(1);
  }

  [[nodiscard]] const render_cache& cache() const { return cache_; }
  void publish() { feed.publish(1); }

  testing::fake_feed feed;
  testing::fake_compositor compositor;
  millis batch_ms = 1;  // how long the thread takes over a batch, on the simulated clock

  void tell_site(cluster::topic, std::string) override {}
  void on_site_message(cluster::topic, cluster::gossip_handler) override {}
  void tell_origins(cluster::topic, std::string) override {}
  void on_broadcast(cluster::topic, cluster::gossip_handler) override {}
  [[nodiscard]] bool alive(node_id) const override { return true; }

 private:
  testing::fake_world::node& host_;
  testing::fake_mailbox inbox_;
  cluster::map_view view_;
  cluster::peer_health health_;
  render_cache cache_;
};

/// Both on one thread.
struct fake_machine final : fake_control, fake_loop {
  fake_machine(testing::fake_world& world, node_id id, const cluster::cluster_map& map, double cost_ms,
               double cores)
      : fake_control(world, id, map, cost_ms, cores), fake_loop(world, world[id], feed, cache(), 0, 0) {}
};

inline cluster::cluster_map site_of(node_id size) {
  cluster::cluster_map map;
  map.add_sites();
  for (node_id id = 0; id < size; ++id) {
    map.add_nodes()->set_name("m" + std::to_string(id));
  }
  return map;
}

struct fake_site {
  explicit fake_site(node_id size, double cost_ms = 0.005, double cores_each = 1) {
    for (node_id id = 0; id < size; ++id) {
      machines.emplace_back(world, id, site_of(size), cost_ms, cores_each);
    }
  }

  /// To every machine that is running. Returns the time.
  millis publish() {
    for (node_id id = 0; id < machines.size(); ++id) {
      if (!world[id].paused() && !world[id].killed()) {
        machines[id].publish();
      }
    }
    return world.now_ms();
  }

  testing::fake_world world{1};
  std::deque<fake_machine> machines;
};

inline double composites_made() {
  return util::counter("touchline_composites_total", "").Value();
}

}  // namespace touchline::render
