// How a partition shows that some edge may have deliveries which it has not stored, or had when it stopped.
#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>

namespace touchline::sessions {

struct delivery_mark {
  std::uint32_t writer = 0;  // each run of an edge has a mark of its own
  std::uint64_t serial = 0;  // from 1, and it rises with each mark that the writer makes
  bool unstored = false;
  std::uint32_t viewers = 0;  // the most that the writer has held leases for under this mark

  [[nodiscard]] delivery_mark with(const delivery_mark& other) const { return std::max(*this, other); }
  auto operator<=>(const delivery_mark&) const = default;
};

/// An edge that stops takes with it the deliveries of no more than its last so many seconds.
constexpr std::uint64_t max_unstored_s = 3;

}  // namespace touchline::sessions
