// Tells a real session or member from a mistyped one. A session that has earned and changed nothing is stored
// only in its member's record, so that is where both are looked for.
#pragma once

#include "sessions/client/quorum_client.h"
#include "sessions/session_store.h"

namespace touchline::sessions {

/// As accounts::find_session. An id does not name its member, so this asks every shard that holds members.
void look_up_session(quorum_client& quorum, match_id match, member_layout layout, session_id session,
                     lookup_callback done);
/// As accounts::find_member.
void look_up_member(quorum_client& quorum, match_id match, member_layout layout, member_id member,
                    lookup_callback done);

}  // namespace touchline::sessions
