// A rehearsal's results, as JSON.
#pragma once

#include <string>

#include "base/json.h"
#include "rehearsal/impression_audit.h"
#include "rehearsal/meters.h"
#include "rehearsal/stage_manager.h"

namespace touchline::rehearsal {

struct evidence {
  const production& show;
  const meters& sampled;
  const impression_audit& audit;
  std::vector<happened> history;
  std::size_t workers = 0;
  bool complete = true;  // false if it was cut short, or a worker's records are missing
};

/// The wait of the slowest 1% in the worst five consecutive segments. Nothing if over 1% of some never
/// arrived.
std::optional<millis> worst_window_p99_ms(const tally& results, segment_number segments);

base::json make_report(const evidence& from);

}  // namespace touchline::rehearsal
