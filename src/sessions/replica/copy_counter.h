// Finds the sessions that are played on several screens, wherever their edges are. Every lease round says
// which segments of video each session has drawn, and a replica adds them up.
//
// One screen may draw at any rate, to catch up or to rewind, and from any number of edges. It may take a
// segment twice, for a hedge, and now and then more often. A session is *suspected* from a third copy, or
// from several screens' worth of draws. Edges then report only the copies that reach it whole, and its draws
// are kept for longer. It is *shared* once those show several screens (play_cursors.h). A hold stalls them,
// so it stays shared for as long as it asks for second copies, retries aside, or for several places in the
// match.
//
// It lives in memory, since a few rounds rebuild it. Until they have, it takes an edge's word that a session
// is shared. A round that is lost or late only lowers the count.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <map>

#include "sessions/model/record.h"
#include "sessions/replica/play_cursors.h"
#include "sessions/sessions.pb.h"
#include "util/scheduler.h"

namespace touchline::sessions {

class copy_counter {
 public:
  explicit copy_counter(const util::scheduler& clock) : clock_(clock) {}

  /// Counts a lease round's draws, and names its suspected sessions in the answer. Ignores other batches.
  void observe(shard_id shard, const wire::batch& batch, wire::answer& answer);

 private:
  struct draw {
    segment_number number = 0;
    std::uint16_t copies = 0;
    std::uint16_t tick = 0;  // it wraps round
  };
  struct history {
    absl::InlinedVector<draw, 8> draws;  // oldest first
    millis until_ms = 0;
  };
  struct suspect {
    millis until_ms = 0;
    millis shared_until_ms = 0;
    millis judged_ms = 0;
    millis segment_ms = 0;
    bool has_drawn = false;  // since it was judged
    std::uint32_t most_copies = 0;
    std::map<node_id, millis> edges;  // with when each loses its share
  };
  struct last_report {
    std::uint64_t serial = 0;
    millis heard_ms = 0;
  };

  void count(const session_key& key, const wire::draw_report& report, segment_number number,
             std::uint32_t copies);
  [[nodiscard]] millis age_of(const draw& one) const;
  [[nodiscard]] std::vector<timed_draw> draws_within(const session_key& key, millis age_ms);
  void adopt(const session_key& key, const wire::draw_report& report);
  void judge(const session_key& key, suspect& watched);
  void name(const suspect& watched, std::uint32_t index, wire::answer& answer) const;
  void forget_old();

  const util::scheduler& clock_;
  millis now_ms_ = 0;  // of the batch in hand
  millis swept_ms_ = 0;
  std::optional<millis> first_round_ms_;
  absl::flat_hash_map<session_key, history> recent_;
  absl::flat_hash_map<session_key, suspect> suspects_;
  absl::flat_hash_map<std::pair<node_id, shard_id>, last_report> reports_;
};

}  // namespace touchline::sessions
