#include "edge/delivery/answer_deadlines.h"

#include <algorithm>

namespace touchline::edge {

millis answer_deadlines::answer_from_ms(const waiting& request) const {
  // A starved machine's feed runs late too, and it can least afford a round of 204s.
  const bool worth_waiting = request.segment_exists || short_of_processor;
  const millis grace_ms =
      worth_waiting ? tune::wait_grace_ms() - std::max(time_to_answer_ms, time_to_carry_ms) : 0;
  if (!needs_plain(request)) {
    return request.wait_ends_ms + std::max<millis>(grace_ms, 0);
  }
  // However long its wait, a viewer who is kept waiting hedges, and a starved cluster cannot afford that.
  const millis overload_ms = now_ms - request.age_ms + tune::overload_deadline_ms() - time_to_answer_ms;
  return short_of_processor ? std::min(request.wait_ends_ms + grace_ms, overload_ms)
                            : request.wait_ends_ms + grace_ms;
}

bool answer_deadlines::needs_plain(const waiting& request) const {
  return request.awaits_composite && request.segment_exists && time_to_carry_ms <= time_to_answer_ms &&
         (short_of_processor ||
          ((saturated || time_to_answer_ms > tune::retry_round_ms()) && request.age_ms >= on_time_ms));
}

bool answer_deadlines::burst_too_slow() const {
  return short_of_processor || time_to_answer_ms > tune::wait_grace_ms();
}

}  // namespace touchline::edge
