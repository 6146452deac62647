#include "rehearsal/checker/proof_checker.h"

#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>

namespace touchline::rehearsal {
namespace {

constexpr double share_of_a_core = 0.05;
constexpr double ms_per_round = 0.0003;
constexpr double ms_per_byte = 1e-6;
constexpr unsigned max_batches = 4;
constexpr int lowest_priority = 19;

}  // namespace

proof_checker::proof_checker(io::loop& owner, const publishing::match_settings& match, counters& results)
    : loop_(owner),
      results_(results),
      cost_(match.cost),
      parts_(match.parts),
      proof_ms_(match.cost * ms_per_round + static_cast<double>(match.max_segment_bytes) * ms_per_byte),
      thread_(owner, 1, "proofs") {
  thread_.run([] { setpriority(PRIO_PROCESS, static_cast<id_t>(gettid()), lowest_priority); }, [] {});
}

std::uint32_t proof_checker::spare_capacity() {
  const millis elapsed_ms = loop_.now_ms() - std::exchange(topped_up_ms_, loop_.now_ms());
  allowance_ms_ = std::min(allowance_ms_ + share_of_a_core * static_cast<double>(elapsed_ms),
                           share_of_a_core * segment_period_ms);
  return batches_ < max_batches
             ? static_cast<std::uint32_t>(std::ceil(std::max(allowance_ms_, 0.0) / proof_ms_))
             : 0;
}

void proof_checker::check(batch overlays) {
  if (overlays.empty()) {
    return;
  }
  ++batches_;
  const std::size_t checked = overlays.size();
  allowance_ms_ -= static_cast<double>(checked) * proof_ms_;
  const auto failed = std::make_shared<batch>(std::move(overlays));
  thread_.run(
      [failed, cost = cost_, parts = parts_] {
        std::erase_if(*failed, [&](const auto& each) {
          if (parts > 1 && each->verdict->choice) {
            return part_proofs_hold(*each->base, each->descriptor, cost, parts, each->proof);
          }
          return proof_holds(*each->base, each->descriptor, each->verdict->choice ? cost : 1, each->proof);
        });
      },
      [this, failed, checked] {
        --batches_;
        results_.add(count::proofs_checked, 0, checked);
        for (const auto& each : *failed) {
          results_.find(topic::bytes, [&] {
            return fmt::format("the proof {:?} is wrong for {}", each->proof, each->descriptor);
          });
        }
      });
}

}  // namespace touchline::rehearsal
