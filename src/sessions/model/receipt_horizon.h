// Bounds the receipts that a replica can still take for a session whose end it has missed.
//
// A session's receipt is sent to the replicas only after a read quorum has shown that the session goes on,
// and has been told of a *horizon* above the receipt's segment. An end is stored at a majority, which meets
// that quorum. So either the sender hears of the end, or whoever ends the session hears of the horizon.
//
// There is one for each partition. It is kept as the reserved version of a record, so the highest wins.
#pragma once

#include "sessions/model/record_codec.h"

namespace touchline::sessions {

/// No session has it, since their keys are random.
constexpr session_key receipt_horizon_key{2, 0};

/// It also covers the next two segments, so that their receipts need not wait for a read.
inline segment_number horizon_above(segment_number segment) {
  return segment + 3;
}

/// With 0, it only names the record.
inline void pack_horizon(std::string& out, segment_number horizon) {
  pack(out, receipt_horizon_key, record{.control = control_ref({.reserved_version = horizon})});
}

}  // namespace touchline::sessions
