// A site of real assemblers on a simulated network, fed by hand.
#pragma once

#include <algorithm>
#include <set>

#include "model/types.h"
#include "render/render_cache.h"
#include "support/fake_world.h"
#include "util/bytes.h"

namespace touchline::render {

struct answered {
  combination choice;
  shared_bytes bytes;
  bool plain = false;
  millis at_ms = 0;
};

class fake_machine final : public feed::follower, public cluster::gossip, public delivery_sink {
 public:
  fake_machine(testing::fake_world::node& host, node_id id, const cluster::cluster_map& map,
               std::uint32_t cost, double cores)
      : host_(host),
        view_(id, map),
        assembler_({host, host, view_, *this, *this, thread(), 1, cores}, *this) {
    match_.info.set_id(1);
    match_.info.set_name("final");
    model::catalogue& choices = *match_.info.mutable_choices();
    choices.set_cost(cost);
    choices.add_stats("none");
    for (int index = 0; index < 20; ++index) {
      choices.add_languages("en-" + std::to_string(100 + index));
      choices.add_sponsors("sponsor" + std::to_string(index));
    }
  }

  void publish() {
    auto held = std::make_shared<feed::held_seal>();
    held->sealed.set_match(1);
    held->sealed.set_number(match_.next());
    held->arrived_ms = host_.wall_ms();
    match_.seals.push_back(held);
    assembler_.match_changed(match_);
  }
  waiter ask(segment_number number, combination choice, bool greedy = false) {
    assembler_.want({{1, number}, choice}, ++asked_, greedy);
    return asked_;
  }
  void give_way(bool to_writes) { assembler_.give_way(to_writes); }

  std::map<waiter, answered> answers;
  millis batch_ms = 1;  // how long the thread takes over a batch, on the simulated clock
  bool has_base = true;

  [[nodiscard]] bool current() const override { return true; }
  [[nodiscard]] const feed::match* find(match_id) const override { return &match_; }
  [[nodiscard]] const feed::match* find(std::string_view) const override { return &match_; }
  [[nodiscard]] shared_bytes held(std::string_view) const override {
    return has_base ? share("base") : nullptr;
  }
  void fetch(std::string_view, std::function<void(shared_bytes)> done) override { done(nullptr); }
  void watch(std::function<void(const feed::match&)>) override {}

  void tell_site(cluster::topic, std::string) override {}
  void on_site_note(cluster::topic, cluster::note_handler) override {}
  void tell_origins(cluster::topic, std::string) override {}
  void on_bulletin(cluster::topic, cluster::note_handler) override {}
  [[nodiscard]] bool alive(node_id) const override { return true; }

  [[nodiscard]] bool waiting(waiter who) const override { return !answers.contains(who); }
  void deliver(delivery ready) override {
    for (const waiter who : ready.waiters) {
      answers.try_emplace(who, answered{ready.choice, ready.bytes, ready.plain, host_.now_ms()});
    }
  }

 private:
  offload thread() {
    return [this](const std::function<void()>& job, std::function<void()> done) {
      job();
      free_ms_ = std::max(free_ms_, host_.now_ms()) + batch_ms;
      host_.after(free_ms_ - host_.now_ms(), std::move(done));
    };
  }

  testing::fake_world::node& host_;
  cluster::map_view view_;
  feed::match match_;
  render_cache assembler_;
  waiter asked_ = 0;
  millis free_ms_ = 0;
};

struct fake_site {
  explicit fake_site(node_id size, std::uint32_t cost = 1, double cores_each = 1) {
    cluster::cluster_map map;
    map.add_sites();
    for (node_id id = 0; id < size; ++id) {
      map.add_nodes()->set_name("m" + std::to_string(id));
    }
    for (node_id id = 0; id < size; ++id) {
      machines.emplace_back(world[id], id, map, cost, cores_each);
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

inline combination nth(int index) {
  return {static_cast<std::uint16_t>(index / 20), 0, static_cast<std::uint16_t>(index % 20)};
}

inline double composites_made() {
  return util::counter("touchline_composites_total", "").Value();
}

}  // namespace touchline::render
