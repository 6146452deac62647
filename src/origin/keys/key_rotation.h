// Chooses the content key of each segment. A key is announced before it is used, so that players can ask for
// it at leisure. While no next key can be had, the old one stays in use: sealing never waits for one.
#pragma once

#include "origin/keys/key_supplier.h"
#include "origin/records.pb.h"

namespace touchline::origin {

/// Moves the head's keys on to the segment that is about to begin. It does nothing for a clear match.
void advance_keys(video_head& head, key_supplier* supplier);

}  // namespace touchline::origin
