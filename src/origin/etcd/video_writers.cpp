#include "origin/etcd/video_writers.h"

#include <algorithm>
#include <cmath>

namespace touchline::origin {
namespace {

constexpr double half_life_ms = 5000;
constexpr double clear_ratio = 2;
/// One stray upload moves nothing.
constexpr double clear_lead = 1.5;

}  // namespace

void video_writers::note(node_id origin) {
  const millis now_ms = clock_.now_ms();
  const double kept =
      std::exp2(static_cast<double>(std::exchange(noted_ms_, now_ms) - now_ms) / half_life_ms);
  for (auto& [writer, writes] : writes_) {
    writes *= kept;
  }
  writes_[origin] += 1;
}

double video_writers::writes_in_region_of(node_id origin) const {
  double sum = 0;
  for (const auto& [writer, writes] : writes_) {
    sum += view_.node(writer).region() == view_.node(origin).region() ? writes : 0;
  }
  return sum;
}

bool video_writers::favour_own_member(std::optional<node_id> beside_leader) const {
  const auto busiest = std::ranges::max_element(writes_, {}, [](const auto& each) { return each.second; });
  const double at_leader = beside_leader ? writes_in_region_of(*beside_leader) : 0;
  return busiest != writes_.end() && busiest->first == view_.self() &&
         writes_in_region_of(view_.self()) > (clear_ratio * at_leader) + clear_lead;
}

}  // namespace touchline::origin
