// Stores a session's ad decision with its replicas, and reads theirs, in one call.
#pragma once

#include "sessions/client/quorum_client.h"
#include "sessions/session_store.h"

namespace touchline::sessions {

/// As session_store::exchange_ads.
void exchange_ad_decision(quorum_client& quorum, const session_claims& session, const ad_decision& known,
                          ads_callback done);

}  // namespace touchline::sessions
