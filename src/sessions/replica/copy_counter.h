// Finds the sessions that are played on several screens, wherever their edges are. Every lease round says
// which segments of video each session has drawn, and a replica adds them up.
//
// It counts copies of one segment, and not bytes. One screen may draw at any rate, to catch up or to rewind,
// and from any number of edges. It may take a segment twice, for a hedge, and now and then more often. A
// session is *suspected* from its first third copy, and edges then report only the copies that reach it
// whole. It is *shared* only once it has gone on taking most of its segments three times or more, and clearly
// more video than two screens would play, while the newest such segment moves on as play does. One player
// that steps back fetches its buffer again each time, but gets no further.
//
// It lives in memory, since a few rounds rebuild it. A round that is lost or late only lowers the count.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <map>

#include "sessions/model/record.h"
#include "sessions/sessions.pb.h"
#include "util/scheduler.h"

namespace touchline::sessions {

class copy_counter {
 public:
  explicit copy_counter(const util::scheduler& clock) : clock_(clock) {}

  /// Counts a lease round's draws, and names its suspected sessions in the answer. Ignores other batches.
  void observe(shard_id shard, const wire::batch& batch, wire::answer& answer);

 private:
  struct drawn_segment {
    segment_number number = 0;
    std::uint16_t copies = 0;
    std::uint16_t last_second = 0;  // in which it is remembered; it wraps round
  };
  /// From a session's first third copy, for as long as more follow.
  struct streak {
    millis since_ms = 0;
    millis until_ms = 0;
    segment_number front = 0;  // the newest segment that reached a third copy
    millis advanced_ms = 0;    // of video, by which that has moved on
    std::uint32_t segments = 0;
    std::uint32_t copied_segments = 0;  // those that reached a third copy
    millis drawn_ms = 0;                // of video, in all copies
    bool shared = false;
    std::map<node_id, millis> edges;  // with when each loses its share
  };
  struct last_report {
    std::uint64_t serial = 0;
    millis heard_ms = 0;
  };

  void count(const session_key& key, const wire::draw_report& report, segment_number number,
             std::uint32_t copies);
  void name_if_suspected(const session_key& key, std::uint32_t index, wire::answer& answer);
  void forget_old();

  const util::scheduler& clock_;
  millis now_ms_ = 0;  // of the batch in hand
  millis swept_ms_ = 0;
  absl::flat_hash_map<session_key, absl::InlinedVector<drawn_segment, 8>> recent_;
  absl::flat_hash_map<session_key, streak> streaks_;
  absl::flat_hash_map<std::pair<node_id, shard_id>, last_report> reports_;
};

}  // namespace touchline::sessions
