// Makes the scenario's happenings happen, on time. Workers hear of a fault before it is applied, so that they
// can tell whom it displaced. On a cluster that it did not start, it announces each fault ahead for someone
// else to apply, and has it checked all the same.
#pragma once

#include <memory>
#include <set>
#include <string>
#include <vector>

#include "faults/fault_injector.h"
#include "model/types.h"
#include "rehearsal/coordinator/break_operator.h"
#include "rehearsal/coordinator/match_publisher.h"
#include "rehearsal/coordinator/targets.h"

namespace touchline::rehearsal {

/// A happening as it turned out.
struct happening_record {
  action what = action::kill;
  std::string target;
  double at_s = 0;
  std::optional<double> until_s;
  std::vector<node_index> nodes;
  bool from_outside = false;
};

class fault_scheduler {
 public:
  /// Throws if a happening cannot be applied on this host.
  explicit fault_scheduler(coordinator_context& context);

  /// Once the start has been broadcast.
  void begin(match_publisher& feed);
  /// Nothing more happens. What is in force stays, except that someone else's cluster is undrained.
  void end();
  /// Counts a violation for each of the rehearsal's own nodes that has died unbidden. It runs every second.
  void check_for_deaths();
  [[nodiscard]] std::vector<happening_record> history() const;

 private:
  struct progress {
    std::optional<target_nodes> hit;
    wire::fault message;
    faults::fault_injector::fault_id applied = 0;
    std::vector<std::string> drained;  // the routes of the site or machines that it has drained
    bool in_force = false;
    bool begun = false;
    bool stops_nodes = false;  // until they have been started again
  };

  void at(double at_s, std::function<void()> task);
  [[nodiscard]] bool from_outside(const happening& what) const;
  [[nodiscard]] bool running(node_index node) const;
  target_nodes& choose_target(std::uint32_t index, std::optional<std::size_t> leader = std::nullopt);
  void remember_disks(std::uint32_t index);
  void announce(std::uint32_t index);
  void start(std::uint32_t index);
  void fail_cdn(std::uint32_t index);
  void apply(std::uint32_t index);
  void undo(std::uint32_t index);
  void broadcast_fault(std::uint32_t index);
  void broadcast_action(std::uint32_t index, bool undo);
  void set_shared_rate(double at_s);
  void drain(std::uint32_t index);
  void undrain(std::uint32_t index);
  void operate(std::string_view verb, const std::string& target,
               const std::function<void(std::string_view)>& done = {});
  [[nodiscard]] combination unused_combination() const;
  [[nodiscard]] std::vector<std::string> names_of(const std::vector<node_index>& nodes) const;
  [[nodiscard]] std::string label_of(std::uint32_t index) const;
  faults::fault_injector::callback note_problem(std::uint32_t index);

  coordinator_context& context_;
  match_publisher* feed_ = nullptr;
  std::unique_ptr<faults::fault_injector> faults_;  // null on someone else's cluster
  targets targets_;
  break_operator breaks_{context_};
  std::vector<progress> progress_;
  std::set<node_index> died_;
  util::timer deaths_timer_{context_.loop};
  bool ended_ = false;
};

}  // namespace touchline::rehearsal
