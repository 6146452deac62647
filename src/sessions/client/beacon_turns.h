// Finds the ad events whose beacons are due: those that a session's stored set counts, by receipt or by
// delivery, and that no edge has reported yet.
//
// An edge reads which are due, and then *claims* them by writing that they are reported. Each replica says
// whether it had that already, and the edge leaves to its rival any that most of them had. Two edges both
// take one only if silent replicas leave the vote open. One that dies before its claim leaves them to the
// session's next edge.
#pragma once

#include <map>
#include <vector>

#include "sessions/client/control_link.h"
#include "sessions/session_store.h"

namespace touchline::sessions {

class beacon_turns {
 public:
  beacon_turns(util::scheduler& clock, control_link& control) : control_(control), send_timer_(clock) {}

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

  struct due_event {
    impression event;
    segment_range claimed;
    std::size_t rival_votes = 0;
  };
  struct claimant {
    asker of;
    std::vector<due_event> due;
  };
  struct break_so_far;

  void read(const destination& from, std::vector<asker> askers);
  void claim(const destination& from, std::vector<claimant> claimants);

  control_link& control_;
  std::map<destination, std::vector<asker>> gathered_;
  util::timer send_timer_;
};

}  // namespace touchline::sessions
