// The latest ad that each session did not play from its start, for the edge that it comes to next. Lease
// rounds bring the news and take it on. It lives in memory, for as long as an ad can last.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "sessions/model/record.h"
#include "sessions/sessions.pb.h"
#include "util/scheduler.h"

namespace touchline::sessions {

class missed_ads {
 public:
  explicit missed_ads(const util::scheduler& clock) : clock_(clock) {}

  /// Ignores any batch but a lease round.
  void observe(const wire::batch& batch, wire::answer& answer);

 private:
  struct entry {
    segment_number first_segment = 0;
    millis heard_ms = 0;
  };

  const util::scheduler& clock_;
  millis swept_ms_ = 0;
  absl::flat_hash_map<session_key, entry> missed_;
};

}  // namespace touchline::sessions
