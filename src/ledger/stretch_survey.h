// Asks every shard for its counts by stretch of a match, a few at a time, and adds them up.
// They are too many to ride in every row, and are wanted only now and then.
#pragma once

#include "ledger/caller.h"
#include "ledger/origin_ledger.h"

namespace touchline::ledger {

/// There must be at least one shard.
void survey_stretches(caller& keepers, std::size_t shard_count, match_id match,
                      std::function<void(std::optional<stretch_table>)> done);

}  // namespace touchline::ledger
