// Finds the ad events whose beacons are due: those that a session's stored set counts, by receipt or by
// delivery, and that no edge has reported yet.
//
// The edge that takes them writes that to the record. Two edges that read within one round trip both take
// them, and one that dies before it has read leaves them to the session's next edge.
#pragma once

#include <map>
#include <vector>

#include "sessions/client/quorum_client.h"
#include "sessions/session_store.h"

namespace touchline::sessions {

class beacon_turns {
 public:
  beacon_turns(util::scheduler& clock, quorum_caller& quorum) : quorum_(quorum), send_timer_(clock) {}

  /// As session_store::take_ad_events. Those that are asked for together share their calls.
  void take(match_id match, session_id session, segment_range of_break, ad_events_callback done);

 private:
  struct asker {
    session_id session;
    ad_events_callback done;
  };
  struct destination {
    shard_id shard = 0;
    match_id match = 0;
    segment_number first = 0;
    segment_number last = 0;
    auto operator<=>(const destination&) const = default;
  };

  void read(const destination& from, std::vector<asker> askers);

  quorum_caller& quorum_;
  std::map<destination, std::vector<asker>> gathered_;
  util::timer send_timer_;
};

}  // namespace touchline::sessions
