// One contender, one audience: `touchline rehearse` plays the viewers and checks every answer.
#pragma once

#include <optional>

#include "contenders.h"
#include "lean/burst_figures.h"
#include "server_meter.h"
#include "util/json.h"

namespace touchline::bench {

struct trial {
  std::string name;
  std::string tuning;
  std::size_t viewers = 0;
  bool https = false;
  std::optional<double> headline_ms;  // nothing if over 1% never arrived
  double limit_ms = 0;
  std::string fault;  // why the run does not count, whatever its speed
  util::json report;
  burst_figures cost;  // the lean server's, summed over its threads and the segments after the joins
  server_use use;      // over those segments

  [[nodiscard]] bool passed() const { return fault.empty() && headline_ms && *headline_ms < limit_ms; }
};

/// Prints one line. The trial's files stay in the scratch folder until the next.
trial run_trial(const workload& load, const contender& server, std::size_t viewers);

}  // namespace touchline::bench
