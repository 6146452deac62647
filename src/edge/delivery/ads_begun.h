// Whether a viewer has played an ad from its start, with no gap. It keeps the segments that the viewer has
// asked this machine for, and those of a break that it may have had from another. Those count unless
// something says otherwise, or else every failover would void the rest of an ad.
#pragma once

#include <optional>

#include "model/types.h"

namespace touchline::edge {

class ads_begun {
 public:
  /// A player can have requests for this many segments on their way.
  static constexpr segment_number reordering = 3;

  ads_begun() = default;
  ads_begun(bool just_joined, millis now_ms) : asked_ms_(now_ms), just_joined_(just_joined) {}

  /// For each request for a picture. `break_first` is of the break that the segment is in, if any. Gives the
  /// segments that it has passed over, if they count only because it may have had them elsewhere, and that is
  /// in doubt.
  std::optional<segment_range> note_request(segment_number number, std::optional<segment_number> break_first,
                                            millis now_ms, millis segment_ms);
  /// It has had those from no other machine.
  void note_skip(segment_range passed);

  /// Whether it has had all from `first` up to `end`.
  [[nodiscard]] bool has_had(segment_number first, segment_number end, bool trusts_others) const;

 private:
  segment_ranges here_;
  segment_ranges elsewhere_;
  std::optional<segment_number> last_;
  millis asked_ms_ = 0;
  bool just_joined_ = false;
};

}  // namespace touchline::edge
