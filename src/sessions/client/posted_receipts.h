// Receipts that are posted by themselves, and not with a request for a segment.
//
// Written alone, they cost a read and a write at every replica, and a flush at each. So they ride in a round
// of the loop that holds the session's lease. If that is not this one, or its round meets the session's end,
// they go to the control loop (forwarded_receipts.h). Slowness is no reason: the same replicas would answer a
// second round no sooner.
#pragma once

#include <map>

#include "sessions/client/lease_table.h"

namespace touchline::sessions {

class posted_receipts {
 public:
  posted_receipts(util::scheduler& clock, control_link& control, lease_table& leases)
      : clock_(clock), control_(control), leases_(leases) {}

  /// As `session_store::record`.
  void record(const session_claims& session, std::vector<impression> seen, receipts_callback done);

 private:
  struct posting {
    explicit posting(util::scheduler& clock) : timeout(clock) {}

    receipts_post post;
    receipts_callback done;
    util::timer timeout;
  };

  void conclude(std::uint64_t id, bool confirmed);

  util::scheduler& clock_;
  control_link& control_;
  lease_table& leases_;
  std::map<std::uint64_t, posting> open_;
  std::uint64_t last_id_ = 0;
};

}  // namespace touchline::sessions
