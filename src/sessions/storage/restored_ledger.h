// Makes a backup's copy of a ledger forget whose its sessions were, so that a restore undoes no erasure.
// A restored store refuses every earlier session URL, so nothing needs to know.
#pragma once

#include <map>

#include "model/types.h"
#include "store/sqlite_file.h"

namespace touchline::sessions {

/// `next_segments` has each match's first unpublished segment. A member who had sessions earns nothing before
/// that one, which keeps the limit on sessions. Throws.
void forget_members(store::sqlite_file& ledger, const std::map<match_id, segment_number>& next_segments);

}  // namespace touchline::sessions
