// What an origin knows of a match's audience when it plans a turn. Any of it may be missing or old.
#pragma once

#include <cstdint>
#include <vector>

#include "util/types.h"

namespace touchline::packages {

struct delivery_so_far {
  std::vector<std::uint64_t> by_sponsor;  // impressions
  millis as_of_ms = 0;                    // of those, in cluster time
  std::uint64_t viewers = 0;              // of the match, whatever they have chosen
};

}  // namespace touchline::packages
