// Real faults, done to the nodes of a local cluster and undone again. Nothing here blocks the loop.
// Faults may overlap: a node comes back when the last one that holds it is undone.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/loop.h"
#include "local/local_cluster.h"
#include "local/private_network.h"

namespace touchline::faults {

enum class fault_kind : std::uint8_t { kill, wipe, rollback, pause, slow, isolate, cut, clock };

struct fault {
  fault_kind kind = fault_kind::kill;
  std::vector<std::string> nodes;  // in a partition they still reach each other
  double share = 1;                // of the time that a slow node runs
  millis by_ms = 0;                // how far a clock steps
};

class fault_injector {
 public:
  using fault_id = std::uint64_t;
  /// Runs on the loop, once the step is in force. `problem` says what could not be done, or is empty.
  using callback = std::function<void(const std::string& problem)>;

  fault_injector(io::loop& owner, local::local_cluster& nodes);
  /// Wakes frozen nodes and heals partitions. Dead nodes stay dead, and stepped clocks stepped.
  ~fault_injector();

  /// Why this cannot be applied here, or empty text. Partitions need enter_private_network(), the option
  /// `own_addresses` and the nft program. Clocks need the option `steppable_clocks`.
  [[nodiscard]] std::string obstacle(fault_kind kind) const;

  /// Copies these nodes' disks, freezing each for the moment of its own copy. A rollback goes back to the
  /// newest copy, so call this 20 s ahead with every node that it might hit.
  void remember_disks(const std::vector<std::string>& names, const callback& done);

  fault_id apply(const fault& what, callback done);
  void undo(fault_id id, callback done);

  /// The index of the origin machine with etcd's leader (see cluster_file::origin_machine), if there is one.
  void find_leader(std::function<void(std::optional<std::size_t>)> done);

 private:
  struct state;
  std::unique_ptr<state> state_;
};

}  // namespace touchline::faults
