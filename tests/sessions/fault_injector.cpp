#include "sessions/fault_injector.h"

#include <fmt/format.h>

namespace touchline::testing {
namespace {

constexpr millis healed_after_ms = 3000;

}  // namespace

fault_injector::fault_injector(sim_cluster& cluster, simulated_viewers& viewers, bool bounded)
    : cluster_(cluster), world_(cluster.world), viewers_(viewers), bounded_(bounded) {
  // With two machines, a lost disk is survived but a pause is felt.
  const std::size_t min_machines = bounded ? 3 : 2;
  tolerated_ = cluster.edges().size() >= min_machines ? 1 : 0;
  tolerated_ += bounded && cluster.map().sites_size() >= 5 ? 1 : 0;
  draw();
  watch_healing();
}

void fault_injector::stop() {
  stopped_ = true;
  for (const auto& [serial, undo] : std::exchange(undos_, {})) {
    undo();
  }
}

bool fault_injector::untouched(node_id machine) const {
  return !healing_.contains(machine);
}

void fault_injector::draw() {
  if (stopped_) {
    return;
  }
  world_.at(world_.now_ms() + world_.between(0, 2500), [this] { draw(); });
  if (bounded_) {
    inject_within_model();
  } else {
    inject_anywhere();
  }
}

void fault_injector::watch_healing() {
  world_.at(world_.now_ms() + 200, [this] { watch_healing(); });
  for (auto& [id, unwell_ms] : healing_) {
    const sim_cluster::machine& machine = cluster_[id];
    const bool well = !held_.contains(id) && cluster_.running(id) && !machine.media.damaged &&
                      machine.view->map().epoch() + 2 >= cluster_.map().epoch() &&
                      (!machine.control || machine.control->ready()) && cluster_.whole();
    unwell_ms = well ? unwell_ms : world_.now_ms();
  }
  std::erase_if(healing_,
                [this](const auto& each) { return world_.now_ms() - each.second >= healed_after_ms; });
  std::erase_if(lost_disks_, [this](node_id id) { return untouched(id); });
}

void fault_injector::inject_within_model() {
  if (world_.chance(0.1)) {
    step_clock(any_of(cluster_.edges()));
    return;
  }
  const node_id target = any_of(cluster_.edges());
  std::set<std::size_t> domains{fault_domain(target)};
  for (const auto& [machine, since_ms] : healing_) {
    domains.insert(fault_domain(machine));
  }
  if (domains.size() <= tolerated_) {
    const bool whole_site = cluster_.map().sites_size() >= 3 && world_.chance(0.7);
    inject(whole_site ? cluster_.site(fault_domain(target)) : nodes{target});
  }
}

void fault_injector::inject_anywhere() {
  const node_id target = any_of(everyone());
  switch (world_.between(0, 11)) {
    case 0:
      degrade_network();
      break;
    case 1:
      step_clock(target);
      break;
    case 2:
      operate(any_of(cluster_.edges()));
      break;
    case 3:
      crash(world_.chance(0.5) ? everyone() : cluster_.edges(), "cut the power of");
      break;
    case 4:
    case 5: {
      nodes one_side;
      nodes other_side;
      for (const node_id id : everyone()) {
        (world_.chance(0.4) ? one_side : other_side).push_back(id);
      }
      cut(one_side, other_side, world_.chance(0.5));
      break;
    }
    default:
      inject({target});
  }
}

void fault_injector::inject(const nodes& targets) {
  const millis roll = world_.between(0, 7);
  if (roll == 0) {
    crash(targets, "kill");
  } else if (roll == 1) {
    pause(targets);
  } else if (roll == 2) {
    nodes others = everyone();
    std::erase_if(others, [&](node_id id) { return std::ranges::count(targets, id) > 0; });
    const bool inward = world_.chance(0.5);
    cut(inward ? others : targets, inward ? targets : others, world_.chance(0.5));
  } else if (roll == 3) {
    degrade_disks(targets);
  } else if (may_lose_disks(targets)) {
    lost_disks_.insert(targets.begin(), targets.end());
    if (roll == 4) {
      corrupt_disks(targets);
    } else {
      crash(targets, roll == 5 ? "roll back" : "wipe");
    }
  }
}

void fault_injector::degrade_network() {
  network_conditions& network = world_.network;
  network.loss = static_cast<double>(world_.between(0, 40)) / 100;
  network.duplication = 0.1;
  network.jitter_ms = world_.chance(0.3) ? 1500 : 100;
  network.reorder = true;
  hold({}, fmt::format("lose {} and delay by {} ms", network.loss, network.jitter_ms),
       [&network] { network = {.distance_ms = network.distance_ms}; });
}

void fault_injector::step_clock(node_id target) {
  const millis step_ms = world_.between(-3'600'000, 3'600'000);
  millis& offset_ms = world_[target].wall_offset_ms;
  if (offset_ms == true_wall_offset_ms) {
    offset_ms += step_ms;
    hold({}, fmt::format("step the clock of {} by {} ms", target, step_ms),
         [&offset_ms, step_ms] { offset_ms -= step_ms; });
  }
}

void fault_injector::operate(node_id target) {
  if (world_.chance(0.1) && cluster_.edges().size() < 9) {
    trace_ += fmt::format("{}: add a machine\n", world_.now_ms());
    cluster_.add_machine(cluster_.map().nodes(static_cast<int>(target)).site());
    return;
  }
  // Draining never leaves fewer than three machines, where no disk could be lost.
  const auto is_active = [this](node_id id) { return cluster_[id].wanted_state == cluster::active; };
  if (std::ranges::count_if(cluster_.edges(), is_active) > 3) {
    cluster_[target].wanted_state = cluster::draining;
    hold({}, fmt::format("drain {}", target),
         [this, target] { cluster_[target].wanted_state = cluster::active; });
  }
}

void fault_injector::crash(const nodes& targets, std::string_view how) {
  for (const node_id id : targets) {
    cluster_.kill(id);
    disk_media& media = cluster_[id].media;
    if (how == "wipe" || (how == "roll back" && media.backups.empty())) {
      media.stored.clear();
    } else if (how == "roll back") {
      media.stored = media.backups[world_.between(0, std::ssize(media.backups) - 1)].second;
    }
  }
  hold(targets, how, [this, targets] {
    for (const node_id id : targets) {
      if (world_[id].killed()) {
        cluster_.start(id, world_.chance(0.5));
      }
    }
  });
}

void fault_injector::pause(const nodes& targets) {
  for (const node_id id : targets) {
    if (!world_[id].killed()) {
      world_[id].pause();
    }
  }
  hold(targets, "pause", [this, targets] {
    for (const node_id id : targets) {
      viewers_.check_leases(id);
      world_[id].resume();
    }
  });
}

void fault_injector::cut(const nodes& from, const nodes& to, bool both_ways) {
  std::vector<std::pair<node_id, node_id>> links;
  for (const node_id a : from) {
    for (const node_id b : to) {
      links.emplace_back(a, b);
      links.emplace_back(both_ways ? b : a, both_ways ? a : b);
    }
  }
  for (const auto& [a, b] : links) {
    cuts_.emplace(a, b);
    world_.cut_one_way(a, b);
  }
  const auto what = fmt::format("cut {} {} {}, troubling", fmt::join(from, " "),
                                both_ways ? "from" : "toward", fmt::join(to, " "));
  hold(from.size() < to.size() ? from : to, what, [this, links] {
    for (const auto& link : links) {
      cuts_.erase(cuts_.find(link));
    }
    world_.heal();
    for (const auto& [a, b] : cuts_) {
      world_.cut_one_way(a, b);
    }
  });
}

void fault_injector::degrade_disks(const nodes& targets) {
  const bool full = world_.chance(0.5);
  for (const node_id id : targets) {
    cluster_[id].media.full = full;
    cluster_[id].media.latency_ms = full ? 3 : world_.between(100, 3000);
  }
  hold(targets, full ? "fill the disk of" : "slow the disk of", [this, targets] {
    for (const node_id id : targets) {
      cluster_[id].media.full = false;
      cluster_[id].media.latency_ms = 3;
    }
  });
}

void fault_injector::corrupt_disks(const nodes& targets) {
  for (const node_id id : targets) {
    disk_media& media = cluster_[id].media;
    std::erase_if(media.stored, [this](const auto&) { return world_.chance(0.3); });
    media.damaged = cluster_[id].edge != nullptr || world_[id].killed();
  }
  hold(targets, "corrupt the disk of", [] {});
}

bool fault_injector::may_lose_disks(const nodes& targets) {
  std::set<node_id> lost = lost_disks_;
  lost.insert(targets.begin(), targets.end());
  return bounded_ || lost.size() <= tolerated_;
}

void fault_injector::hold(const nodes& targets, std::string_view what, std::function<void()> undo) {
  const millis for_ms = world_.chance(0.4) ? world_.between(0, 600) : world_.between(600, 12'000);
  trace_ += fmt::format("{}: {} {} for {} ms\n", world_.now_ms(), what, fmt::join(targets, " "), for_ms);
  for (const node_id id : targets) {
    held_.insert(id);
    healing_[id] = world_.now_ms();
  }
  undos_[++faults_] = [this, targets, undo = std::move(undo)] {
    undo();
    for (const node_id id : targets) {
      held_.erase(held_.find(id));
    }
  };
  world_.at(world_.now_ms() + for_ms, [this, serial = faults_] {
    if (auto due = undos_.extract(serial)) {
      due.mapped()();
    }
  });
}

fault_injector::nodes fault_injector::everyone() const {
  nodes all = cluster_.edges();
  all.insert(all.end(), cluster_.origins().begin(), cluster_.origins().end());
  return all;
}

std::size_t fault_injector::fault_domain(node_id machine) const {
  return cluster_.map().sites_size() >= 3 ? cluster_.map().nodes(static_cast<int>(machine)).site() : machine;
}

node_id fault_injector::any_of(const nodes& choices) {
  return choices[world_.between(0, std::ssize(choices) - 1)];
}

}  // namespace touchline::testing
