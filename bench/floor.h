// The most viewers that the hardware could carry: the cores do nothing for the whole limit but one composite
// for each distinct combination and one bare write for each viewer.
#pragma once

#include "trial.h"

namespace touchline::bench {

struct floor_figures {
  double composite_us = 0;
  double write_us = 0;
  double viewers = 0;
  /// The run that timed the writes. Its headline shows how much the load generator itself can take.
  trial bare;
};

/// Both costs are measured with all the server's cores at work, the writes with this many viewers.
floor_figures measure_floor(const workload& load, std::size_t viewers);

}  // namespace touchline::bench
