// Draws faults at random and undoes them after a while.
//
// *Bounded* injection stays within the fault model, where healthy machines must not notice. *Unbounded*
// injection does anything at any time, where service may stop but no answer may be wrong. Its only limit is
// on lost disks, since data whose every copy is gone cannot be told from data that never was.
#pragma once

#include <map>
#include <set>

#include "sessions/simulated_viewers.h"

namespace touchline::testing {

class fault_injector {
 public:
  fault_injector(sim_cluster& cluster, simulated_viewers& viewers, bool bounded);

  /// Undoes everything, and draws no more.
  void stop();
  /// It has had no fault of its own lately.
  [[nodiscard]] bool untouched(node_id machine) const;
  /// The faults so far, one a line.
  [[nodiscard]] const std::string& trace() const { return trace_; }

 private:
  using nodes = std::vector<node_id>;

  void draw();
  void watch_healing();
  void inject_within_model();
  void inject_anywhere();
  void inject(const nodes& targets);
  void degrade_network();
  void step_clock(node_id target);
  void operate(node_id target);

  void crash(const nodes& targets, std::string_view how);
  void pause(const nodes& targets);
  void cut(const nodes& from, const nodes& to, bool both_ways);
  void degrade_disks(const nodes& targets);
  void corrupt_disks(const nodes& targets);
  bool may_lose_disks(const nodes& targets);

  void hold(const nodes& targets, std::string_view what, std::function<void()> undo);
  [[nodiscard]] nodes everyone() const;
  [[nodiscard]] std::size_t fault_domain(node_id machine) const;
  node_id any_of(const nodes& choices);

  sim_cluster& cluster_;
  fake_world& world_;
  simulated_viewers& viewers_;
  bool bounded_;
  bool stopped_ = false;
  std::size_t tolerated_ = 0;
  std::map<std::uint64_t, std::function<void()>> undos_;
  std::uint64_t faults_ = 0;
  std::multiset<std::pair<node_id, node_id>> cuts_;
  std::multiset<node_id> held_;        // under a fault now
  std::map<node_id, millis> healing_;  // to when it was last seen unwell
  std::set<node_id> lost_disks_;       // its disk lacks what it once promised
  std::string trace_;
};

}  // namespace touchline::testing
