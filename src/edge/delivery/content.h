// What one track of one segment shows a viewer.
//
// Invariant: that is a pure function of the seal and the session, so every edge makes the same choice, and a
// cache may hold the result for everyone who shares it. An edge may show less: the match in place of an ad
// that it lacks, or plain in place of an overlay that it has no time for.
#pragma once

#include <optional>

#include "model/ad_window.h"
#include "model/match.pb.h"
#include "model/types.h"
#include "packages/last_turn.h"

namespace touchline::edge {

/// At most one of the first three members is set. With none, it is the plain segment.
struct content {
  std::optional<combination> variant;  // sound has the one variant
  ad_window ads;                       // that take the place of the match
  bool slate = false;                  // likewise, for a viewer who is blacked out
  bool clean = false;                  // the match is shown from its clean base, plain or not

  bool operator==(const content&) const = default;
};

/// All that the choice needs to know of the viewer.
struct viewing {
  const session_claims& session;
  combination chosen;
  country_code country;
  bool blacked_out = false;
  ad_window ads;  // what its pod has in that segment
  /// Set where the picture is no longer a choice: a later part must be of the first one's base, and a clean
  /// base may have been late.
  std::optional<bool> clean;
};

/// Until the segment is sealed, an earlier seal gives the best guess. `turn` only saves work.
content content_of(const model::catalogue& choices, const model::seal& sealed, segment_number number,
                   track_id track, const viewing& viewer, packages::last_turn& turn);

}  // namespace touchline::edge
