// All that is kept of one session, and how two copies of it become one.
// Merging is commutative, associative and idempotent, so no retry, failover or repair can count twice.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <span>

#include "model/types.h"
#include "sessions/session_store.h"

namespace touchline::sessions {

/// A session's id without its shard.
struct session_key {
  std::uint64_t low = 0;
  std::uint32_t high = 0;

  static session_key of(const session_id& id) { return {id.random_low, id.random_high}; }
  bool operator==(const session_key&) const = default;
  template <class H>
  friend H AbslHashValue(H state, const session_key& key) {
    return H::combine(std::move(state), key.low);
  }
};

/// Consecutive segments, all acknowledged under one version of the preferences.
struct run {
  segment_number first = 0;
  segment_number last = 0;
  std::uint64_t version = 0;
  std::uint16_t sponsor = 0;

  static run of(const impression& seen) { return {seen.segment, seen.segment, seen.version, seen.sponsor}; }
  [[nodiscard]] std::uint64_t length() const { return std::uint64_t{last} - first + 1; }
  bool operator==(const run&) const = default;
};

/// In order, without overlaps, and joined wherever they can be: equal sets have equal lists.
using run_list = absl::InlinedVector<run, 1>;

struct record {
  preferences chosen;  // all zero until the first change: version 0 is in the session's claims
  run_list runs;
  bool operator==(const record&) const = default;
};

/// By version. The choice breaks ties, so that all copies agree whatever they are given.
inline bool outranks(const preferences& a, const preferences& b) {
  return a.version != b.version ? a.version > b.version : a.version != 0 && a.choice > b.choice;
}

/// `next` must start after the list's end.
void append(run_list& runs, const run& next);

/// A segment that both hold counts under the lower version.
run_list united(std::span<const run> a, std::span<const run> b);

}  // namespace touchline::sessions
