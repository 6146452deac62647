// One member's sessions in one match: those that can still earn, and what the ended ones have earned.
//
// Removal leaves no tombstone, so that a member who joins ten thousand times still has a small record. Repair
// can therefore bring back a session that has ended. That is harmless: the next join ends it again.
#pragma once

#include <absl/container/inlined_vector.h>

#include <compare>
#include <span>

#include "model/types.h"

namespace touchline::sessions {

/// Orders a member's joins and erasures: by cluster time within a *generation*. A join that follows an
/// erasure with a later time, as when a clock was ahead, takes the next generation. So it keeps its true
/// time.
struct member_stamp {
  std::uint32_t generation = 0;
  millis time_ms = 0;

  /// In generation 0 this is the time, and it always sorts as the stamp does.
  [[nodiscard]] std::uint64_t packed() const {
    return std::uint64_t{generation} << time_bits | static_cast<std::uint64_t>(time_ms);
  }
  static member_stamp unpack(std::uint64_t packed) {
    return {static_cast<std::uint32_t>(packed >> time_bits),
            static_cast<millis>(packed % (1ULL << time_bits))};
  }
  /// The first in which that time comes after this stamp.
  [[nodiscard]] std::uint32_t generation_after(millis at_ms) const {
    return generation + (at_ms > time_ms ? 0 : 1);
  }
  /// An erasure with this stamp drops that join. The zero stamp stands for no erasure.
  [[nodiscard]] bool covers(const member_stamp& join) const {
    return *this != member_stamp{} && join <= *this;
  }
  auto operator<=>(const member_stamp&) const = default;

  static constexpr int time_bits = 44;  // until the year 2527
};

/// Ordered from oldest to newest. The order decides which session ends, never how many do.
struct member_session {
  segment_number joined_segment = 0;
  millis joined_ms = 0;  // cluster time
  session_id session;
  std::uint32_t generation = 0;

  [[nodiscard]] member_stamp stamp() const { return {generation, joined_ms}; }
  auto operator<=>(const member_session&) const = default;
};

/// Most members have one session, which then needs no allocation.
using member_session_list = absl::InlinedVector<member_session, 1>;

struct member_sessions {
  member_session_list open;  // in order
  /// No session that has left `open` has an impression for this segment or a later one, or can get one,
  /// except in `claimed`.
  segment_number first_unclaimed = 0;
  /// Of the last erasure. Nothing that it covers is kept, so repair cannot bring it back.
  member_stamp erased;
  /// Only in a match with an archive, since releases up to 0.5.0 cannot read it.
  segment_ranges claimed;

  /// Adds what `other` has, and then takes `removed` out of `open`.
  void merge(const member_sessions& other, std::span<const member_session> removed = {});
  [[nodiscard]] bool empty() const {
    return open.empty() && first_unclaimed == 0 && erased == member_stamp{} && claimed.empty();
  }
  bool operator==(const member_sessions&) const = default;
};

/// A member's record as it travels and is logged.
struct member_update {
  member_sessions added;
  member_session_list removed;
};

}  // namespace touchline::sessions
