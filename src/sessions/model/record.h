// All that is kept of one session, and how two copies of it become one.
// A record is a CRDT: merging is commutative, associative and idempotent, so no retry, failover or repair can
// count twice.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "model/types.h"
#include "sessions/model/run.h"
#include "sessions/model/session_control.h"
#include "sessions/session_store.h"

namespace touchline::sessions {

/// Names a record within a partition. A session's is its id without the shard.
struct session_key {
  std::uint64_t low = 0;
  std::uint32_t high = 0;

  static session_key of(const session_id& id) { return {id.random, id.join_epoch}; }
  /// Of a session's key.
  [[nodiscard]] std::uint32_t join_epoch() const { return high; }
  /// Such keys hold a partition's marks (partition_mark.h). No session has one, since theirs are random.
  [[nodiscard]] constexpr bool is_reserved() const { return low < 256; }
  bool operator==(const session_key&) const = default;
  template <class H>
  friend H AbslHashValue(H state, const session_key& key) {
    return H::combine(std::move(state), key.low + key.high);
  }
};

struct record {
  preferences chosen;  // all zero until the first change: version 0 is in the session's claims
  run_list runs;
  control_ref control;

  [[nodiscard]] bool empty() const { return chosen.version == 0 && runs.empty() && control.empty(); }
  [[nodiscard]] std::uint64_t highest_version() const {
    return std::max(chosen.version, control->reserved_version);
  }
  /// With 0, the runs as they are now.
  [[nodiscard]] std::span<const run> runs_in(std::uint32_t bill) const {
    if (bill == 0) {
      return runs;
    }
    return control->billed.bill == bill ? std::span(control->billed.runs) : std::span<const run>();
  }
  bool operator==(const record&) const = default;
};

/// By version. Two choices never get the same one, but data from format 1 may hold such a pair, so the choice
/// breaks ties.
inline bool outranks(const preferences& a, const preferences& b) {
  return a.version != b.version ? a.version > b.version : a.version != 0 && a.choice > b.choice;
}

/// Whether the runs keep the rules of a run_list.
bool is_canonical(std::span<const run> runs);
/// `next` must start after the list's end.
void append(run_list& runs, const run& next);

/// A segment that both hold counts under the lower version, and then the earlier date.
run_list united(std::span<const run> a, std::span<const run> b);
void insert(run_list& runs, const impression& seen);
/// The part of the list before segment `end`.
run_list runs_before(std::span<const run> runs, segment_number end);
/// The part of the list that `others` does not cover.
run_list runs_without(std::span<const run> runs, std::span<const run> others);
/// The segments that were acknowledged or delivered.
segment_ranges earned_by(const record& session);
/// What the runs count for (counting.h), joined where they differ only in version.
std::vector<impression_run> runs_by_sponsor(std::span<const run> runs);

}  // namespace touchline::sessions
