#include "sessions/model/segment_ranges.h"

#include <algorithm>
#include <limits>

namespace touchline::sessions {
namespace {

segment_number last_after(const run& from, segment_number more) {
  return from.last + std::min(more, std::numeric_limits<segment_number>::max() - from.last);
}

}  // namespace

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

segment_ranges ranges_of(std::span<const run> runs, segment_number before, segment_number after) {
  segment_ranges widened;
  for (const run& each : runs) {
    widened.push_back({each.first - std::min(each.first, before), last_after(each, after)});
  }
  segment_ranges ranges;
  add_ranges(ranges, widened);
  return ranges;
}

bool covers(const segment_ranges& ranges, std::span<const run> runs, segment_number after) {
  return std::ranges::all_of(runs, [&](const run& each) {
    const auto found = std::ranges::lower_bound(ranges, last_after(each, after), {}, &segment_range::last);
    return found != ranges.end() && found->first <= each.first;
  });
}

void write_ranges(const segment_ranges& ranges, google::protobuf::RepeatedField<std::uint32_t>& out) {
  for (const segment_range& each : ranges) {
    out.Add(each.first);
    out.Add(each.last);
  }
}

segment_ranges read_ranges(const google::protobuf::RepeatedField<std::uint32_t>& numbers) {
  segment_ranges given;
  for (int index = 0; index + 1 < numbers.size(); index += 2) {
    given.push_back({numbers[index], std::max(numbers[index], numbers[index + 1])});
  }
  segment_ranges ranges;
  add_ranges(ranges, given);
  return ranges;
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
