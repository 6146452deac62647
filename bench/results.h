// The benchmark's findings, as one table and as JSON.
#pragma once

#include "trial.h"

namespace touchline::bench {

struct results {
  std::vector<std::vector<trial>> searches;  // one for each row, and none empty
};

std::string results_table(const workload& load, const results& found);
util::json results_json(const workload& load, const results& found);

}  // namespace touchline::bench
