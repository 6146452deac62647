#include "edge/delivery/last_part.h"

#include <ranges>
#include <utility>

namespace touchline::edge {
namespace {

constexpr int recent_segments = 30;

}  // namespace

bool reaches_usual_length(const feed::match& match, const model::seal& sealed, int parts) {
  if (sealed.number() < match.next() || parts < 1 || parts > sealed.parts_size()) {
    return false;
  }
  // Segments weigh as many parts as they have, so a few short ones change nothing. The open one is taken to
  // be as long as was declared.
  std::int64_t in_no_longer = 0;
  std::int64_t in_longer = sealed.planned_parts();
  const model::seal* later = &sealed;
  for (const auto& held : match.seals | std::views::reverse | std::views::take(recent_segments)) {
    const model::seal& earlier = held->sealed;
    if (earlier.planned_parts() != sealed.planned_parts()) {
      break;
    }
    // One that closed short, or that a discontinuity follows, says nothing of where the encoder ends them.
    if (!earlier.closed_short() && earlier.source_discontinuities() == later->source_discontinuities()) {
      (earlier.parts_size() <= parts ? in_no_longer : in_longer) += earlier.parts_size();
    }
    later = &earlier;
  }
  return std::cmp_greater_equal(parts, sealed.planned_parts()) || in_no_longer > in_longer;
}

}  // namespace touchline::edge
