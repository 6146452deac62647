#include "cluster/cluster_clock.h"

#include <algorithm>

#include "model/tunables.h"

namespace touchline::cluster {

void cluster_clock::add_sample(offset_bounds sample) {
  const millis now_ms = local_.now_ms();
  const std::optional<offset_bounds> before = offset();
  known_.estimate.add(sample, now_ms);
  const std::optional<offset_bounds> after = offset();
  if (before && after && after->min_ms - before->max_ms > clock_estimate::max_width_ms) {
    known_.held_offset_ms =
        now_ms < known_.held_until_ms ? std::min(known_.held_offset_ms, before->min_ms) : before->min_ms;
    known_.held_until_ms = now_ms + tune::clock_step_hold_ms();
  }
}

millis cluster_clock::unproven_ms() const {
  const std::optional<offset_bounds> known = offset();
  return known && local_.now_ms() < known_.held_until_ms
             ? std::max<millis>(known->min_ms - known_.held_offset_ms, 0)
             : 0;
}

std::optional<held_step> cluster_clock::held() const {
  const millis now_ms = local_.now_ms();
  return now_ms < known_.held_until_ms
             ? std::optional(held_step{now_ms + known_.held_offset_ms, known_.held_until_ms - now_ms})
             : std::nullopt;
}

void cluster_clock::learn_of(held_step step) {
  if (const millis now_ms = local_.now_ms(); now_ms >= known_.held_until_ms) {
    known_.held_offset_ms = step.unstepped_ms - now_ms;
    known_.held_until_ms = now_ms + step.left_ms;
  }
}

void cluster_clock::hold_all() {
  learn_of({.unstepped_ms = 0, .left_ms = tune::clock_step_hold_ms()});
}

}  // namespace touchline::cluster
