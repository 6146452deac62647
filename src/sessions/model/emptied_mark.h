// How a shard remembers that it recovered without most of its disks, and so may lack confirmed writes.
//
// The *mark* is one more than the epoch of the recovering replica's map. It is kept as the reserved version
// of a record, so repair spreads the highest. The origins answer it with a newer map, which reports a loss
// for each match that is being played. A mark above that map's epoch is therefore of a later loss.
#pragma once

#include "sessions/model/record.h"

namespace touchline::sessions {

/// No match has this id, and no session this key.
constexpr match_id emptied_mark_match = 0;
constexpr session_key emptied_mark_key{1, 0};

}  // namespace touchline::sessions
