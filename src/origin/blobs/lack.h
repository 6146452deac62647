// Why an origin lacks a copy that it should have. Health, the status and the gauges that `add` and `remove`
// read all come from counts of these.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace touchline::origin {

/// Repair shares links with live video, which it delays by no more than the time of this many bytes.
constexpr std::size_t repair_window_bytes = std::size_t{4} << 20;

/// Of several, the last in this order stands for them all.
enum class lack : std::uint8_t {
  none,
  lost,          // every origin, and the bucket, has said that it has no intact copy
  out_of_reach,  // only those that cannot supply it just now may have one
  refused,       // the disk or the bucket did not take it
  pending,       // it has yet to be looked for, or an origin in reach has yet to answer
};

class lack_counts {
 public:
  std::size_t& operator[](lack why) { return counts_.at(static_cast<std::size_t>(why)); }
  std::size_t operator[](lack why) const { return counts_.at(static_cast<std::size_t>(why)); }
  /// Those of which another origin may have the last copy. To wait for a lost one would protect nothing.
  [[nodiscard]] std::size_t missing() const {
    return (*this)[lack::out_of_reach] + (*this)[lack::refused] + (*this)[lack::pending];
  }

 private:
  std::array<std::size_t, static_cast<std::size_t>(lack::pending) + 1> counts_{};
};

}  // namespace touchline::origin
