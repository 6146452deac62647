#include "edge/delivery/last_part.h"

#include <algorithm>
#include <ranges>

namespace touchline::edge {
namespace {

millis length_ms(const model::seal& sealed, int parts) {
  millis sum_ms = 0;
  for (const model::part& part : sealed.parts() | std::views::take(parts)) {
    sum_ms += part.duration_ms();
  }
  return sum_ms;
}

}  // namespace

bool reaches_usual_length(const feed::match& match, const model::seal& sealed, int parts) {
  if (sealed.number() < match.next() || parts < 1 || parts > sealed.parts_size()) {
    return false;
  }
  // Of two, since one may have closed short.
  millis usual_ms = match.seals.size() < 2 ? segment_period_ms : 0;
  for (const auto& held : match.seals | std::views::reverse | std::views::take(2)) {
    const model::seal& earlier = held->sealed;
    usual_ms = std::max<millis>(
        usual_ms, earlier.parts().empty() ? earlier.duration_ms() : length_ms(earlier, earlier.parts_size()));
  }
  const millis rounding_ms = parts;
  return length_ms(sealed, parts) + rounding_ms >= usual_ms;
}

}  // namespace touchline::edge
