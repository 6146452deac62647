#include "render/ownership.h"

#include "util/bytes.h"

namespace touchline::render {

node_id owner_of(combination variant, const model::catalogue& choices, const roster& machines,
                 absl::FunctionRef<bool(node_id)> usable) {
  // Sponsors that are added in mid-match are left out of the count, so that no other variant moves.
  const std::uint64_t index = (std::uint64_t{variant.language} * choices.stats_size() + variant.stats) *
                                  (choices.sponsors_size() - choices.added_sponsors()) +
                              variant.sponsor;
  // Each round starts at its own place, or a roster as long as the sponsor list would assign by sponsor.
  const std::uint64_t start = util::stable_hash(index / machines.size(), 0) % machines.size();
  node_id owner = machines[(index + start) % machines.size()];
  if (usable(owner)) {
    return owner;
  }
  std::uint64_t best = 0;
  for (std::size_t place = 0; place < machines.size(); ++place) {
    const std::uint64_t score = util::stable_hash(index, place + 1);
    if (score >= best && usable(machines[place])) {
      best = score;
      owner = machines[place];
    }
  }
  return owner;
}

}  // namespace touchline::render
