// Asks every shard for its counts by stretch of a match, a few at a time, and adds them up. A shard answers
// in pages, so that no replica's viewers wait for it. They are too many to ride in every row, and are wanted
// only now and then.
#pragma once

#include "model/types.h"
#include "sessions/client/quorum_client.h"
#include "sessions/session_store.h"

namespace touchline::sessions {

/// There must be at least one shard. The counts hold all
/// that was confirmed before `as_of_ms`, a date of the totals. A bill needs none.
void survey_stretches(quorum_client& quorum, std::size_t shard_count, match_id match, std::uint32_t bill,
                      millis as_of_ms, std::function<void(std::optional<stretch_table>)> done);
void survey_deliveries(quorum_client& quorum, std::size_t shard_count, match_id match, bill_id bill,
                       millis as_of_ms, std::function<void(std::optional<delivery_totals>)> done);

}  // namespace touchline::sessions
