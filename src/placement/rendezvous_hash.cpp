#include "placement/rendezvous_hash.h"

#include <algorithm>
#include <cmath>

#include "util/bytes.h"

namespace touchline::placement {
namespace {

constexpr double epsilon = 0.02;
constexpr std::uint64_t site_salt = std::uint64_t{1} << 32;

/// Uniform in (0, 1).
double draw(std::uint64_t key, std::uint64_t salt) {
  return (static_cast<double>(util::stable_hash(key, salt) >> 12) + 0.5) * 0x1p-52;
}

}  // namespace

double machine_rank(std::uint64_t key, node_id machine, std::uint32_t weight) {
  return -std::log(draw(key, machine)) / std::max(weight, 1U);
}

double site_rank(std::uint64_t key, site_id site, double round_trip_ms) {
  // The extra millisecond shuffles sites that the map puts in one spot.
  return (round_trip_ms + 1) * (1 + draw(key, site_salt + site));
}

std::uint32_t fair_share(std::uint32_t site_viewers, std::uint32_t weight, std::uint32_t site_weight) {
  const double part = static_cast<double>(weight) / std::max({site_weight, weight, 1U});
  return static_cast<std::uint32_t>(std::ceil((1 + epsilon) * (site_viewers + 1.0) * part));
}

}  // namespace touchline::placement
