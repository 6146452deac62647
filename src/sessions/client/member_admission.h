// Keeps a member to a few sessions at a time in a match, across all sites and with no leader.
//
// A join stores its session in the member's record at a majority, and then reads the record. If that shows
// too many, it ends the surplus before it is confirmed, and earns none of the segments that any replica
// may come to hold of the ended sessions (model/receipt_horizon.h), since repair spreads a single copy. Of
// any set of sessions, the last one to be added sees all the others. So no segment is ever confirmed for more
// than `max_sessions` of them, however the joins interleave.
//
// A join that finds no other session skips the read, since two such joins would have met at a replica.
//
// A join never ends a newer one. Where that one would end it, it gives way, so that the two agree.
#pragma once

#include "sessions/client/quorum_client.h"
#include "sessions/client/session_client.h"
#include "sessions/session_store.h"

namespace touchline::sessions {

void admit_member(quorum_client& quorum, session_client& sessions, const admission_request& request,
                  std::function<void(const admission_result&)> done);

/// Tells the session's replicas that its viewer has left, which makes it the first to be ended.
void announce_departure(quorum_caller& quorum, const session_claims& session);

}  // namespace touchline::sessions
