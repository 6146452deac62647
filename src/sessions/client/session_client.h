// Reads and writes of one session that need no lease.
#pragma once

#include "model/types.h"
#include "sessions/client/quorum_client.h"
#include "sessions/model/record.h"
#include "sessions/session_store.h"

namespace touchline::sessions {

/// The methods are those of `session_store` and `accounts`.
class session_client {
 public:
  explicit session_client(quorum_client& quorum) : quorum_(quorum) {}

  void read(const session_claims& session, preferences_callback done);
  /// Reads the session's end first, and sends it with the runs. Otherwise a replica that had missed the end
  /// would take them, and repair would spread what the majority had refused. `was_sent` says that this
  /// request may have put them into a round already.
  void record(const session_claims& session, const viewer_profile& viewer,
              const std::vector<impression>& seen, bool was_sent, receipts_callback done);
  void end(match_id match, session_id session, segment_number from,
           std::function<void(std::optional<end_result>)> done);
  void runs_of(match_id match, bill_id bill, session_id session,
               std::function<void(std::optional<std::vector<impression_run>>)> done);

 private:
  quorum_client& quorum_;
};

}  // namespace touchline::sessions
