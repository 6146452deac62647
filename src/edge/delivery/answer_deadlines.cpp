#include "edge/delivery/answer_deadlines.h"

#include <algorithm>

namespace touchline::edge {

millis answer_deadlines::answer_from_ms(const waiting& request) const {
  // A 204 may have to be sent twice.
  const millis network_ms = request.behind ? 2 * queue_ms : time_to_carry_ms;
  const millis grace_ms = tune::wait_grace_ms() - std::max(time_to_answer_ms, network_ms);
  return request.wait_ends_ms + (request.segment_exists ? std::max<millis>(grace_ms, 0) : 0);
}

bool answer_deadlines::needs_plain(const waiting& request) const {
  const bool last_chance = request.age_ms >= tune::render_deadline_ms() && request.age_ms <= promised_ms;
  return request.awaits_composite && request.segment_exists && time_to_carry_ms <= time_to_answer_ms &&
         (last_chance || plain_helps);
}

}  // namespace touchline::edge
