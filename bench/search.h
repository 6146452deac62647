// Finds the largest audience that a server carries within the limit, in few trials, since each takes a while.
#pragma once

#include "trial.h"

namespace touchline::bench {

struct search_plan {
  std::size_t first_viewers = 0;
  std::size_t max_trials = 9;  // after one for each tuning
  double precision = 0.06;     // between the largest audience that passed and the smallest that failed
};

/// Tries every tuning on the first audience and goes on with the quickest, then likewise with its close
/// rivals from the audience that it failed. Returns every trial.
std::vector<trial> search(const workload& load, std::vector<contender> tunings, const search_plan& plan);

/// The trial with the most viewers among those that passed, or null.
const trial* best_of(const std::vector<trial>& trials);

}  // namespace touchline::bench
