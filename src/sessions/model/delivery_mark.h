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

  [[nodiscard]] delivery_mark with(const delivery_mark& other) const { return std::max(*this, other); }
  auto operator<=>(const delivery_mark&) const = default;
};

/// A replica's own mark, once it has refused an ended session's deliveries. No writer's serial reaches this
/// one, so nothing clears it.
constexpr delivery_mark refused_deliveries{.writer = 0, .serial = std::uint64_t{1} << 62, .unstored = true};

}  // namespace touchline::sessions
