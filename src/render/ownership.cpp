#include "render/ownership.h"

#include "util/bytes.h"

namespace touchline::render {

node_id maker_of(combination choice, const model::catalogue& choices, const deck& machines,
                 const std::function<bool(node_id)>& usable) {
  const std::uint64_t card =
      (std::uint64_t{choice.language} * choices.stats_size() + choice.stats) * choices.sponsors_size() +
      choice.sponsor;
  // Each round starts at its own place, or a deck as long as the sponsor list would deal by sponsor.
  const std::uint64_t start = util::stable_hash(card / machines.size(), 0) % machines.size();
  node_id maker = machines[(card + start) % machines.size()];
  if (usable(maker)) {
    return maker;
  }
  std::uint64_t best = 0;
  for (std::size_t place = 0; place < machines.size(); ++place) {
    const std::uint64_t score = util::stable_hash(card, place + 1);
    if (score >= best && usable(machines[place])) {
      best = score;
      maker = machines[place];
    }
  }
  return maker;
}

}  // namespace touchline::render
