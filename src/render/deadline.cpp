#include "render/deadline.h"

#include <algorithm>

#include "model/tunables.h"

namespace touchline::render {

deadline deadline_of(const feed::match& match, segment_number sequence, millis now_ms, millis waited_ms) {
  const auto held = match.find_or_open(sequence);
  if (!held || now_ms - held->arrived_local_ms > promised_ms) {
    return {now_ms + std::max(tune::old_render_ms() - waited_ms, tune::min_render_ms()), urgency::old};
  }
  // A viewer fetches segments in turn, so each that came soon after this one must be left some of the time.
  const millis latest_ms = held->arrived_local_ms + tune::render_deadline_ms();
  millis at_ms = latest_ms;
  for (segment_number later = sequence + 1; later < match.next(); ++later) {
    const millis reserved_ms = millis{later - sequence} * tune::backlog_step_ms();
    at_ms = std::min(at_ms, match.find(later)->arrived_local_ms + tune::render_deadline_ms() - reserved_ms);
  }
  return {std::max(at_ms, now_ms + tune::min_render_ms()), urgency::live};
}

}  // namespace touchline::render
