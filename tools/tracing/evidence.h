// Decides whether a clip's readings name a session.
//
// An innocent session's variants come from a keyed hash, so each agrees with a reading one time in four,
// whatever the pirate has done to the clip. The chance that any innocent session agrees as well as the one
// that is named is at most the binomial tail times the number of sessions and marks that were tried.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "tracing/clip_reader.h"

namespace touchline::tracing {

constexpr double max_wrong_chance = 1e-9;

struct mark {
  std::string key;
  segment_number first = 0;
  segment_number segments = 0;
};

/// The readings that may be of one mark.
class evidence {
 public:
  evidence(const readings& read, const mark& window);

  [[nodiscard]] std::size_t size() const { return seen_.size(); }
  /// How many of them the session was sent.
  [[nodiscard]] std::size_t agreements(const session_id& session) const;

 private:
  std::string key_;
  std::vector<std::pair<segment_number, std::uint8_t>> seen_;
};

/// That one or more of `tries` innocent sessions agree with at least so many of the readings.
double wrong_chance(std::size_t agreements, std::size_t of_readings, std::uint64_t tries);
/// The fewest readings that can name a session.
std::size_t readings_needed(std::uint64_t tries);

}  // namespace touchline::tracing
