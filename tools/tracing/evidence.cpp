#include "tracing/evidence.h"

#include <algorithm>
#include <boost/math/special_functions/beta.hpp>

#include "pixels/mark.h"

namespace touchline::tracing {

evidence::evidence(const readings& read, const mark& window) : key_(window.key) {
  for (segment_number number = window.first; number - window.first < window.segments; ++number) {
    if (const auto found = read.find(number % pixels::mark_numbers); found != read.end()) {
      seen_.emplace_back(number, found->second);
    }
  }
}

std::size_t evidence::agreements(const session_id& session) const {
  return std::ranges::count_if(seen_, [&](const auto& each) {
    return pixels::mark_variant(key_, session, each.first) == each.second;
  });
}

double wrong_chance(std::size_t agreements, std::size_t of_readings, std::uint64_t tries) {
  const double tail =
      boost::math::ibeta(static_cast<double>(agreements), static_cast<double>(of_readings - agreements + 1),
                         1.0 / pixels::mark_variants);
  return tail * static_cast<double>(tries);
}

std::size_t readings_needed(std::uint64_t tries) {
  std::size_t count = 1;
  while (wrong_chance(count, count, std::max<std::uint64_t>(tries, 1)) >= max_wrong_chance) {
    ++count;
  }
  return count;
}

}  // namespace touchline::tracing
