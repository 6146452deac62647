// The part of a report that is about the shared queue.
#pragma once

#include <vector>

#include "rehearsal/coordinator/resource_sampler.h"
#include "util/json.h"

namespace touchline::rehearsal {

util::json shared_queue_figures(const scenario& settings, const std::vector<second_sample>& samples,
                                const counters& results);
util::json shared_queue_by_second(const scenario& settings, const std::vector<second_sample>& samples,
                                  const counters& results);

}  // namespace touchline::rehearsal
