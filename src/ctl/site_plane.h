// Made-up places for sites, for clusters that have no geography of their own.
#pragma once

#include <cstdint>
#include <vector>

namespace touchline::ctl {

struct point {
  double x = 0;
  double y = 0;
};

/// Random by the seed. The farthest pair is `max_ms` apart, and the nearest about `min_ms` where a plane
/// has room for that.
std::vector<point> scatter_sites(std::size_t count, std::uint64_t seed, double min_ms, double max_ms);

}  // namespace touchline::ctl
