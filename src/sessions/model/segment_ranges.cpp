#include "sessions/model/segment_ranges.h"

#include <algorithm>

namespace touchline::sessions {

void add_ranges(segment_ranges& ranges, const segment_ranges& more) {
  segment_ranges all = more;
  all.insert(all.end(), ranges.begin(), ranges.end());
  std::ranges::sort(all, {}, &segment_range::first);
  ranges.clear();
  for (const segment_range& each : all) {
    if (!ranges.empty() && each.first <= std::uint64_t{ranges.back().last} + 1) {
      ranges.back().last = std::max(ranges.back().last, each.last);
    } else {
      ranges.push_back(each);
    }
  }
}

segment_ranges coarsened(segment_ranges ranges, std::size_t most) {
  if (ranges.size() <= most) {
    return ranges;
  }
  segment_ranges gaps;
  for (std::size_t next = 1; next < ranges.size(); ++next) {
    gaps.push_back({ranges[next - 1].last + 1, ranges[next].first - 1});
  }
  std::ranges::stable_sort(gaps, {}, [](const segment_range& each) { return each.last - each.first; });
  gaps.resize(ranges.size() - most);
  add_ranges(ranges, gaps);
  return ranges;
}

}  // namespace touchline::sessions
