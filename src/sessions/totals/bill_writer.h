// Writes a match's bill: a copy of every session's runs, as they are read once, kept beside them on the
// replicas under a number that nobody else writes. The final totals are added up from the same reading.
//
// Each shard is closed first, by a record that a majority stores and that goes with every read. So a replica
// that has been read confirms no more receipts, whatever any clock says, and every majority has such a
// replica.
//
// The runs themselves can still grow after that. A replica that was down may come back with a receipt that
// was never confirmed, and repair cannot tell it from one that was. The bill cannot grow, so totals,
// stretches and sessions that are read from it agree for good. Each shard also stores its own total, by which
// a replica knows whether it holds all of the bill.
#pragma once

#include <memory>

#include "sessions/client/quorum_client.h"
#include "sessions/session_store.h"

namespace touchline::sessions {

/// It repeats what fails, and stops when the result is dropped. `done` runs once a majority of each shard has
/// flushed its part. The bill must have a shard. `as_of_ms` is the date of the match's totals.
[[nodiscard]] std::shared_ptr<void> write_bill(quorum_client& quorum, match_id match, bill_id bill,
                                               millis as_of_ms, std::function<void(const totals&)> done);

}  // namespace touchline::sessions
