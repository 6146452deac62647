// What edges have said of the pictures that they have sent each session: see model/pictures_sent.h.
// It lives in memory. An edge that finds no history here takes its viewer's word.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "sessions/model/pictures_sent.h"
#include "sessions/model/record.h"
#include "util/scheduler.h"

namespace touchline::sessions {

class picture_log {
 public:
  explicit picture_log(const util::scheduler& clock) : clock_(clock) {}

  /// Takes a lease round's reports, and answers those of sessions that another edge has reported too.
  void observe(const wire::batch& batch, wire::answer& answer);

 private:
  /// The last word of an edge, in one spell of serving the session.
  struct claim {
    node_id edge = 0;
    millis since_ms = 0;
    std::uint64_t serial = 0;
    millis heard_ms = 0;
    segment_ranges segments;
  };
  struct history {
    picture_report sent;                   // with no claims
    absl::InlinedVector<claim, 1> claims;  // the most recently heard is last
    millis heard_ms = 0;
  };

  void take(const wire::draw_report& round, const wire::picture_report& told, history& past,
            wire::answer& answer) const;

  const util::scheduler& clock_;
  millis swept_ms_ = 0;
  absl::flat_hash_map<session_key, history> sessions_;
};

}  // namespace touchline::sessions
