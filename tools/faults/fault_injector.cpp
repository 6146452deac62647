#include "faults/fault_injector.h"

#include <algorithm>
#include <cmath>
#include <csignal>
#include <map>

#include "ctl/child_process.h"
#include "faults/disks.h"
#include "faults/etcd_leader.h"

namespace touchline::faults {
namespace {

constexpr millis slow_period_ms = 20;
constexpr millis death_poll_ms = 2;

bool is_partition(fault_kind kind) {
  return kind == fault_kind::isolate || kind == fault_kind::cut;
}

bool is_freeze(fault_kind kind) {
  return kind == fault_kind::pause || kind == fault_kind::slow;
}

/// Runs `step` on the workers, and hands its result to `done` on the loop.
template <class Step, class Done>
void in_background(io::workers& workers, Step step, Done done) {
  auto result = std::make_shared<std::invoke_result_t<Step>>();
  workers.run([result, step = std::move(step)] { *result = step(); },
              [result, done = std::move(done)] { done(*result); });
}

struct active_fault {
  active_fault(fault applied, io::loop& owner) : what(std::move(applied)), timer(owner) {}

  fault what;
  util::timer timer;
  bool freezing = false;
  bool in_force = false;
  std::function<void()> early_undo;  // requested before it was in force
};

}  // namespace

struct fault_injector::state {
  state(io::loop& owner, local::local_cluster& cluster) : loop(owner), nodes(cluster) {}

  void hold_frozen(const std::string& name, bool hold) {
    const int holders = frozen[name] += hold ? 1 : -1;
    nodes.signal(name, holders > 0 ? SIGSTOP : SIGCONT);
  }

  void set_freezing(active_fault& each, bool freezing) {
    if (std::exchange(each.freezing, freezing) != freezing) {
      for (const std::string& name : each.what.nodes) {
        hold_frozen(name, freezing);
      }
    }
  }

  void cycle_slowly(active_fault& each) {
    const millis running_ms =
        std::clamp<millis>(std::lround(each.what.share * slow_period_ms), 1, slow_period_ms);
    set_freezing(each, !each.freezing && running_ms < slow_period_ms);
    each.timer.once(each.freezing ? slow_period_ms - running_ms : running_ms,
                    [this, &each] { cycle_slowly(each); });
  }

  void damage_once_dead(active_fault& each, const callback& done) {
    std::vector<std::string> folders;
    for (const std::string& name : each.what.nodes) {
      if (nodes.running(name)) {
        each.timer.once(death_poll_ms, [this, &each, done] { damage_once_dead(each, done); });
        return;
      }
      folders.push_back(nodes.file().node(name).data_dir);
    }
    const auto damage = [folders, kind = each.what.kind] {
      std::string problem;
      for (std::size_t i = 0; kind != fault_kind::kill && i < folders.size(); ++i) {
        problem =
            std::max(problem, kind == fault_kind::wipe ? wipe_disk(folders[i]) : roll_disk_back(folders[i]));
      }
      return problem;
    };
    in_background(disk_worker, damage, done);
  }

  std::string revive(const std::vector<std::string>& names) {
    std::string problem;
    for (const std::string& name : names) {
      if (--dead[name] > 0) {
        continue;
      }
      try {
        nodes.restart(name);
        nodes.signal(name, frozen[name] > 0 ? SIGSTOP : SIGCONT);
      } catch (const std::exception& error) {
        problem = error.what();
      }
    }
    return problem;
  }

  [[nodiscard]] local::partition partition_of(const fault& what) const {
    local::partition sides;
    for (const std::string& name : what.nodes) {
      sides.inside.insert(nodes.file().node(name).host);
    }
    for (const ctl::node_record& node : nodes.file().nodes) {
      if (what.kind == fault_kind::cut && !sides.inside.contains(node.host)) {
        sides.outside.insert(node.host);
      }
    }
    return sides;
  }

  void filter_packets(const callback& done) {
    std::vector<local::partition> partitions;
    for (const auto& [id, each] : active) {
      if (is_partition(each.what.kind) && !each.what.nodes.empty()) {
        partitions.push_back(partition_of(each.what));
      }
    }
    filtered = true;
    in_background(network_worker, [partitions] { return local::set_partitions(partitions); }, done);
  }

  void step_clocks(const std::vector<std::string>& names, millis by_ms) {
    for (const std::string& name : names) {
      nodes.step_clock(name, by_ms);
    }
  }

  [[nodiscard]] std::string limitation_of(const fault& what) const {
    const bool hits_etcd = std::ranges::any_of(what.nodes, [this](const std::string& name) {
      return nodes.file().node(name).role == ctl::process_role::etcd;
    });
    if (what.kind == fault_kind::clock && hits_etcd) {
      return "etcd's own clock is not stepped, as Go programs do not read it through the C library";
    }
    return is_partition(what.kind) && hits_etcd && !nodes.etcd_has_own_addresses()
               ? "the connections that etcd itself opens are not cut, which needs root"
               : "";
  }

  void remember_disks(std::vector<std::string> names, const std::string& problem, const callback& done) {
    if (names.empty()) {
      reply(done, problem);
      return;
    }
    const std::string name = names.back();
    names.pop_back();
    hold_frozen(name, true);
    in_background(
        disk_worker, [folder = nodes.file().node(name).data_dir] { return remember_disk(folder); },
        [=, this](const std::string& failure) {
          hold_frozen(name, false);
          remember_disks(names, std::max(problem, failure), done);
        });
  }

  /// On a later turn of the loop, and never after this object has gone.
  void reply(const callback& done, const std::string& problem) {
    in_background(network_worker, [problem] { return problem; }, done);
  }

  io::loop& loop;
  local::local_cluster& nodes;
  std::map<fault_id, active_fault> active;
  fault_id last_id = 0;
  std::map<std::string, int> frozen;  // by how many faults
  std::map<std::string, int> dead;
  bool filtered = false;
  io::workers disk_worker{loop, 1, "fault-disk"};
  io::workers network_worker{loop, 1, "fault-network"};
};

fault_injector::fault_injector(io::loop& owner, local::local_cluster& nodes)
    : state_(std::make_unique<state>(owner, nodes)) {}

fault_injector::~fault_injector() {
  for (const auto& [name, holders] : state_->frozen) {
    state_->nodes.signal(name, SIGCONT);
  }
  const bool filtered = state_->filtered;
  state_.reset();  // no worker can set a partition after this
  if (filtered && local::in_private_network()) {
    local::set_partitions({});
  }
}

std::string fault_injector::obstacle(fault_kind kind) const {
  if (kind == fault_kind::clock && !state_->nodes.clocks_are_steppable()) {
    return "the cluster was not started with clocks that can be stepped";
  }
  if (!is_partition(kind)) {
    return "";
  }
  if (!local::in_private_network()) {
    return "partitions need a network namespace, and this process is not in one of its own";
  }
  if (state_->nodes.file().nodes.front().host == state_->nodes.file().nodes.back().host) {
    return "partitions need every machine to have an address of its own";
  }
  return ctl::find_program("nft") ? "" : "partitions need the program nft; install Debian's nftables";
}

void fault_injector::remember_disks(const std::vector<std::string>& names, const callback& done) {
  state_->remember_disks(names, "", done);
}

fault_injector::fault_id fault_injector::apply(const fault& what, callback done) {
  if (const std::string problem = obstacle(what.kind); !problem.empty()) {
    state_->reply(done, problem);
    return 0;
  }
  const fault_id id = ++state_->last_id;
  active_fault& each = state_->active.try_emplace(id, what, state_->loop).first->second;
  const callback in_force = [&each, limitation = state_->limitation_of(each.what),
                             done = std::move(done)](const auto& problem) {
    each.in_force = true;
    const std::function<void()> undo_now = std::move(each.early_undo);
    done(problem.empty() ? limitation : problem);
    if (undo_now) {
      undo_now();
    }
  };
  if (is_partition(each.what.kind)) {
    state_->filter_packets(in_force);
  } else if (each.what.kind == fault_kind::clock) {
    state_->step_clocks(each.what.nodes, each.what.by_ms);
    state_->reply(in_force, "");
  } else if (is_freeze(each.what.kind)) {
    each.what.kind == fault_kind::slow ? state_->cycle_slowly(each) : state_->set_freezing(each, true);
    state_->reply(in_force, "");
  } else {
    for (const std::string& name : each.what.nodes) {
      ++state_->dead[name];
      state_->nodes.signal(name, SIGKILL);
    }
    state_->damage_once_dead(each, in_force);
  }
  return id;
}

void fault_injector::undo(fault_id id, callback done) {
  const auto found = state_->active.find(id);
  if (found == state_->active.end()) {
    state_->reply(done, "");
    return;
  }
  if (!found->second.in_force) {
    found->second.early_undo = [this, id, done = std::move(done)] { undo(id, done); };
    return;
  }
  state_->set_freezing(found->second, false);
  const fault what = found->second.what;
  state_->active.erase(found);
  if (is_partition(what.kind)) {
    state_->filter_packets(done);
  } else if (what.kind == fault_kind::clock) {
    state_->step_clocks(what.nodes, -what.by_ms);
    state_->reply(done, "");
  } else {
    state_->reply(done, is_freeze(what.kind) ? "" : state_->revive(what.nodes));
  }
}

void fault_injector::find_leader(std::function<void(std::optional<std::size_t>)> done) {
  in_background(
      state_->network_worker, [file = state_->nodes.file()] { return ask_for_etcd_leader(file); },
      std::move(done));
}

}  // namespace touchline::faults
