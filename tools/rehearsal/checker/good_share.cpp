#include "rehearsal/checker/good_share.h"

#include <algorithm>

namespace touchline::rehearsal {

void count_wanted(counters& results, segment_number number, std::optional<shortfall> lack) {
  results.add(count::wanted, number);
  if (lack) {
    results.add(count::shortfalls, static_cast<std::uint32_t>(*lack));
  } else {
    results.add(count::good, number);
  }
}

std::optional<double> good_share(const counters& results, segment_number first, segment_number end) {
  std::uint64_t wanted = 0;
  std::uint64_t good = 0;
  for (segment_number number = first; number < end; ++number) {
    wanted += results.at(count::wanted, number);
    good += results.at(count::good, number);
  }
  return wanted == 0 ? std::nullopt : std::optional(static_cast<double>(good) / static_cast<double>(wanted));
}

std::optional<double> worst_window_good_share(const counters& results, segment_number segments) {
  std::optional<double> worst;
  for (segment_number first = 0; first == 0 || first + window_segments <= segments; ++first) {
    if (const std::optional<double> share = good_share(results, first, first + window_segments)) {
      worst = std::min(worst.value_or(1), *share);
    }
  }
  return worst;
}

}  // namespace touchline::rehearsal
