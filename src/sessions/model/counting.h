// What a session's stored set is worth. Totals, bills, exports and beacons all come from here.
//
// A sponsor's segment is one impression. An ad's event counts once the set holds every segment from the ad's
// first to the event's own. The set only grows, so the counts only grow, in whatever order and at whatever
// edges the segments came. A skip leaves a hole, and going back fills it.
#pragma once

#include <span>

#include "sessions/model/record.h"

namespace touchline::sessions {

/// What the runs from index `from` on count for: each play gives way to a run of one segment for each
/// counter that it has reached. What earlier runs count for never depends on later ones.
run_list counted(std::span<const run> runs, std::size_t from = 0);

/// The segments that were acknowledged or delivered.
inline run_list received_by(const record& session) {
  return united(session.runs, session.control->delivered);
}

struct counted_deliveries {
  run_list delivered;
  run_list redirected;
};

/// What the session's deliveries add to what its acknowledgements count for, now or in that bill. A segment
/// that was both delivered and redirected counts as redirected.
counted_deliveries counted_by_delivery(const record& session, std::uint32_t bill = 0);

}  // namespace touchline::sessions
