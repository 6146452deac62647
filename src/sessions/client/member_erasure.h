// Ends a member's sessions in one match, and then empties the record that lists them. In that order, an
// erasure that fails part of the way can be repeated.
#pragma once

#include "sessions/client/quorum_client.h"
#include "sessions/session_store.h"

namespace touchline::sessions {

/// `address` is that of the member's record, and `now_ms` is cluster time. `on_ended` gets each session
/// once its end is stored.
void erase_member_record(quorum_client& quorum, match_id match, session_id address, millis now_ms,
                         std::function<void(session_id)> on_ended, erasure_callback done);

}  // namespace touchline::sessions
