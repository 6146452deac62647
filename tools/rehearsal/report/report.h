// A rehearsal's results, as JSON.
#pragma once

#include <deque>
#include <string>

#include "model/types.h"
#include "rehearsal/coordinator/fault_scheduler.h"
#include "rehearsal/coordinator/match_run.h"
#include "rehearsal/coordinator/resource_sampler.h"
#include "util/json.h"

namespace touchline::rehearsal {

struct report_inputs {
  const coordinator_context& context;  // the first match's, with the others' counts merged into it
  const resource_sampler& sampled;
  const std::deque<match_run>& matches;
  std::vector<happening_record> history;
  std::size_t workers = 0;
  std::string failure;  // why it proves nothing, such as that it was cut short; empty if it is complete
  double played_s = 0;
};

/// The wait of the slowest 1% in the worst five consecutive segments. Nothing if over 1% of some never
/// arrived.
std::optional<millis> worst_window_p99_ms(const counters& results, segment_number segments);

util::json make_report(const report_inputs& from);

}  // namespace touchline::rehearsal
