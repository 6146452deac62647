// Checking a proof costs as much as making it, so it is done on a thread of the lowest priority, and within a
// budget: a worker asks the coordinator for only as many proofs as it has time for.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "io/loop.h"
#include "publishing/match_generator.h"
#include "rehearsal/checker/overlay_cache.h"

namespace touchline::rehearsal {

class proof_checker {
 public:
  using batch = std::vector<std::shared_ptr<const cached_overlay>>;

  proof_checker(io::loop& owner, const publishing::match_settings& match, counters& results);

  /// How many it could take now.
  std::uint32_t spare_capacity();
  /// Each must have a verdict.
  void check(batch overlays);
  [[nodiscard]] bool idle() const { return batches_ == 0; }

 private:
  io::loop& loop_;
  counters& results_;
  std::uint32_t cost_;
  std::uint32_t parts_;
  double proof_ms_;
  double allowance_ms_ = 0;
  millis topped_up_ms_ = 0;
  unsigned batches_ = 0;
  io::workers thread_;
};

}  // namespace touchline::rehearsal
