// Which ads one session gets in one break. The session's replicas agree on it (sessions/client/ad_ballots.h),
// and keep only the latest.
#pragma once

#include <compare>
#include <cstdint>
#include <string>

#include "util/types.h"

namespace touchline {

/// What is decided. Another ad server makes another opportunity of the same break.
struct ad_opportunity {
  std::uint32_t break_number = 0;
  std::uint32_t server_revision = 0;

  /// Neither member ever falls, so this rises from each of a match's opportunities to the next.
  [[nodiscard]] std::uint32_t serial() const { return break_number + server_revision; }
  auto operator<=>(const ad_opportunity&) const = default;
};

/// A ballot is its opportunity's serial times this, plus what makes it unique.
constexpr std::int64_t ballots_a_serial = std::int64_t{1} << 42;

/// Of two copies, the greater is kept.
struct ad_decision {
  std::int64_t ballot = 0;         // 0.6.0 wrote a date here, which is below every ballot
  std::uint32_t break_number = 0;  // 0 if there is none
  millis decided_ms = 0;           // cluster time; a break that has begun by then has the house ads
  std::string ads;                 // an ads.decided_ads; empty for the house ads

  auto operator<=>(const ad_decision&) const = default;
};

/// Names a decision's beacons, which are stored apart from it.
struct beacons_id {
  std::uint32_t break_number = 0;
  std::uint64_t hash = 0;
};

}  // namespace touchline
