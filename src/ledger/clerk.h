// Errands to the keepers that need no lease: one session, one or two round trips.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "ledger/caller.h"
#include "ledger/environment.h"
#include "ledger/record.h"

namespace touchline::ledger {

/// The methods are those of `sessions` and `accounts`.
class clerk {
 public:
  clerk(const environment& world, caller& keepers);

  void read(const ticket& session, std::function<void(std::optional<preferences>)> done);
  void change(const ticket& session, combination choice,
              std::function<void(std::optional<preferences>)> done);
  void record(const ticket& session, const std::vector<impression>& seen, std::function<void(bool)> done);
  void runs_of(match_id match, session_id session,
               std::function<void(std::optional<std::vector<impression_run>>)> done);

 private:
  void write(const ticket& session, const ledger::record& facts, std::function<void(bool)> done);
  std::uint64_t next_version(const session_id& session, std::uint64_t highest_read);

  base::scheduler& clock_;
  caller& keepers_;
  node_id self_;
  std::uint64_t random_;
  /// The last tick given to each session lately, so that this node never gives one twice.
  absl::flat_hash_map<session_id, std::uint64_t> issued_;
  std::uint64_t pruned_tick_ = 0;
};

}  // namespace touchline::ledger
