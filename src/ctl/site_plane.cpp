#include "ctl/site_plane.h"

#include <algorithm>
#include <cmath>

#include "util/bytes.h"

namespace touchline::ctl {
namespace {

constexpr int rounds = 200;

struct site_pair {
  point* a;
  point* b;

  [[nodiscard]] double distance() const { return std::hypot(a->x - b->x, a->y - b->y); }

  void set_distance(double wanted) const {
    const double step = (wanted / std::max(distance(), 1e-9) - 1) / 2;
    const point shift{(a->x - b->x) * step, (a->y - b->y) * step};
    *a = {a->x + shift.x, a->y + shift.y};
    *b = {b->x - shift.x, b->y - shift.y};
  }
};

double unit_random(std::uint64_t seed, std::uint64_t index) {
  return std::ldexp(static_cast<double>(util::stable_hash(index, seed) >> 11), -53);
}

}  // namespace

std::vector<point> scatter_sites(std::size_t count, std::uint64_t seed, double min_ms, double max_ms) {
  std::vector<point> points(count);
  std::vector<site_pair> pairs;
  for (std::size_t i = 0; i < count; ++i) {
    points[i] = {unit_random(seed, 2 * i) * max_ms, unit_random(seed, 2 * i + 1) * max_ms};
    for (std::size_t j = 0; j < i; ++j) {
      pairs.push_back({&points[i], &points[j]});
    }
  }
  for (int round = 0; round < rounds && !pairs.empty() && max_ms > 0; ++round) {
    for (const site_pair& pair : pairs) {
      pair.set_distance(std::clamp(pair.distance(), std::min(min_ms, max_ms), max_ms));
    }
    std::ranges::min(pairs, {}, &site_pair::distance).set_distance(min_ms);
    std::ranges::max(pairs, {}, &site_pair::distance).set_distance(max_ms);
  }
  for (point& each : points) {
    each = {std::round(each.x * 100) / 100, std::round(each.y * 100) / 100};
  }
  return points;
}

}  // namespace touchline::ctl
