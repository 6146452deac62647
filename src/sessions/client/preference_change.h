// Changes a session's preferences in two steps, so that a request which runs late cannot undo a later one.
//
// First it *reserves* a version. A replica grants a version once, and only above all that it has granted, so
// a version that a majority has flushed belongs to one change for good. Then it writes the choice under that
// version. The write may land at any time, because every change that starts later reserves a higher one.
//
// So only the reservation has to be timely. It counts if the client is still waiting when it is granted, and
// replicas refuse it once they have seen a later attempt by the same sender. No wall clock plays a part.
//
// A proxy can hide that its client has gone. So an unnumbered request that is not the session's first only
// reserves, and the write is left to a second request, which only a client that is still waiting makes.
#pragma once

#include <random>

#include "sessions/client/quorum_client.h"
#include "sessions/session_store.h"

namespace touchline::sessions {

struct change_context {
  util::scheduler& clock;
  quorum_caller& quorum;
  std::mt19937_64& random;
};

/// `known_version` is a guess at the highest reserved so far. A wrong one costs a round trip.
void change_preferences(const change_context& context, const session_claims& session, change_request request,
                        std::uint64_t known_version, preferences_callback done);

}  // namespace touchline::sessions
