// The form in which a session's segments are counted.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>

#include "model/impression.h"

namespace touchline::sessions {

/// Consecutive segments, all shown under one version of the preferences.
struct run {
  segment_number first = 0;
  segment_number last = 0;
  std::uint64_t version = 0;
  std::uint16_t sponsor = 0;

  static run of(const impression& seen) { return {seen.segment, seen.segment, seen.version, seen.sponsor}; }
  [[nodiscard]] impression start() const { return {first, sponsor, version}; }
  [[nodiscard]] std::uint64_t length() const { return std::uint64_t{last} - first + 1; }
  bool operator==(const run&) const = default;
};

/// In order, without overlaps, and joined wherever they can be: equal sets have equal lists.
using run_list = absl::InlinedVector<run, 1>;

}  // namespace touchline::sessions
