// Folds a match's events, in feed order, into its score, incidents, clock and running figures.
// The state is a pure function of the events, held in integers, so every origin arrives at the same bytes,
// whether it folded them all or resumed from a snapshot.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "overlay/input/events.h"
#include "overlay/state.pb.h"

namespace touchline::overlay {

/// Copyable, so that a seal can be tried on a copy.
class match_tracker {
 public:
  match_tracker();
  /// Nothing if the bytes are not a snapshot of this format.
  static std::optional<match_tracker> restore(std::string_view snapshot);

  /// `next.seq` must be feed_seq() + 1. Which events a segment may show is for the caller to decide.
  void apply(const event& next);
  /// How many events have been folded.
  [[nodiscard]] std::uint64_t feed_seq() const { return state_.feed_seq(); }

  /// A seal's `figures`, about 1 KB. Incidents after `previous_feed_seq` (0 for segment 0) are new in it.
  [[nodiscard]] std::string figures(std::uint64_t previous_feed_seq) const;
  /// Figures with only the score and the shoot-out, which outlast the match's seals. They are never empty.
  [[nodiscard]] std::string result() const;
  /// About 1.5 KB, and 40 bytes for each incident so far. It has what is derived too, since an origin of an
  /// earlier release may go on from it.
  [[nodiscard]] std::string snapshot() const;

 private:
  match_state state_;  // with nothing derived from its incidents
};

}  // namespace touchline::overlay
