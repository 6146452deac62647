// The stretch of a viewer's ads that one segment shows. Viewers with the same window get the same bytes.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <span>

namespace touchline {

/// An index into a match's creatives.
using creative_id = std::uint8_t;

struct ad_window {
  /// No ad is shorter than a segment, so at most one ends in it and one begins.
  std::array<creative_id, 2> creatives{};
  std::uint8_t count = 0;       // 0 if the segment shows the match
  std::uint8_t first_slot = 0;  // of the first creative

  explicit operator bool() const { return count != 0; }
  [[nodiscard]] std::span<const creative_id> shown() const { return std::span(creatives).first(count); }
  auto operator<=>(const ad_window&) const = default;
};

}  // namespace touchline
