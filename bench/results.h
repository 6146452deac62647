// The benchmark's findings, as one table and as JSON.
#pragma once

#include "floor.h"

namespace touchline::bench {

struct results {
  std::vector<std::vector<trial>> searches;  // one for each server, and none empty
  std::vector<floor_figures> floors;         // measured at different times, since the machine's speed drifts
};

std::string results_table(const workload& load, const results& found);
util::json results_json(const workload& load, const results& found);

}  // namespace touchline::bench
