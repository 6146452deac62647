// Makes a backup's copy of a ledger forget which sessions its members had open, since a restored store
// refuses every earlier session URL, and whose the sessions of erased members were.
#pragma once

#include <functional>
#include <map>

#include "model/types.h"
#include "store/sqlite_file.h"

namespace touchline::sessions {

/// `next_segments` has each match's first unpublished segment. A member who had sessions earns nothing before
/// that one, which keeps the limit on sessions. Throws.
void forget_members(store::sqlite_file& ledger, const std::map<match_id, segment_number>& next_segments,
                    const std::function<bool(member_id, match_id)>& is_erased);

}  // namespace touchline::sessions
