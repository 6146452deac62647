// What an edge's viewers reserve of its link: each a whole segment of its tracks, at their planned rates.
//
// However long a segment is, it must leave within one period. A plan follows from the catalogue and the seals
// alone, so all edges agree on it, and it does not depend on what viewers have lately been sent.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "edge/delivery/viewer_table.h"

namespace touchline::edge {

class reservations {
 public:
  explicit reservations(const viewer_table& viewers) : viewers_(viewers) {}

  void match_changed(const feed::match& match);

  /// Of all whose video comes from here.
  [[nodiscard]] double bytes() const { return sum().bytes; }
  /// The most that one more viewer reserves: of the matches that are watched here, or else of any that plays.
  [[nodiscard]] double newcomer_bytes() const { return sum().newcomer_bytes; }
  /// The same, without the matches that have yet to begin.
  [[nodiscard]] double playing_bytes() const { return sum().playing_bytes; }
  /// One of those matches comes in parts.
  [[nodiscard]] bool in_parts() const { return sum().in_parts; }

 private:
  struct plan {
    std::vector<double> by_rendition;  // with the dearest sound
    double dearest = 0;
    segment_number made_before = 0;
    bool in_parts = false;
  };
  struct total {
    std::uint64_t version = 0;  // of the viewers' demand
    double bytes = 0;
    double newcomer_bytes = 0;
    double playing_bytes = 0;
    bool in_parts = false;
  };

  static plan plan_of(const feed::match& match);
  const total& sum() const;

  const viewer_table& viewers_;
  absl::flat_hash_map<match_id, plan> plans_;
  mutable std::optional<total> total_;
};

}  // namespace touchline::edge
