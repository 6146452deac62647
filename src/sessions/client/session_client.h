// Reads and writes of one session that need no lease. Each takes one round trip to the session's replicas.
#pragma once

#include "model/types.h"
#include "sessions/client/quorum_client.h"
#include "sessions/session_store.h"

namespace touchline::sessions {

/// The methods are those of `session_store` and `accounts`.
class session_client {
 public:
  explicit session_client(quorum_client& quorum) : quorum_(quorum) {}

  void read(const session_claims& session, preferences_callback done);
  void record(const session_claims& session, const std::vector<impression>& seen,
              std::function<void(outcome)> done);
  void end(match_id match, session_id session, segment_number from,
           std::function<void(std::optional<end_result>)> done);
  void runs_of(match_id match, session_id session,
               std::function<void(std::optional<std::vector<impression_run>>)> done);

 private:
  quorum_client& quorum_;
};

}  // namespace touchline::sessions
