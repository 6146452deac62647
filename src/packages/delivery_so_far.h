// What an origin knows of a match's audience when it plans a turn. Any of it may be missing or old.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "util/types.h"

namespace touchline::packages {

/// By package and sponsor: the viewers who have chosen the one, and may be shown the other. Under no_sponsor
/// are all who have chosen it.
/// Under `in_ads` are those of them whose last segment had an ad, and so no sponsor.
using goal_audiences = std::map<std::pair<std::uint32_t, std::uint32_t>, std::uint64_t>;
constexpr std::uint32_t in_ads = 1 << 16;

struct delivery_so_far {
  std::vector<std::uint64_t> by_sponsor;  // impressions
  millis as_of_ms = 0;                    // of those, in cluster time
  goal_audiences audiences;
};

}  // namespace touchline::packages
