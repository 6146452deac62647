// Tells the session store of segments that reach a player whole with the sponsor in the picture, whether they
// come in one response or in parts.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <functional>

#include "edge/delivery/segment_request.h"
#include "media/parts.h"

namespace touchline::edge {

class delivery_counter {
 public:
  delivery_counter(util::scheduler& clock, sessions::session_store& sessions)
      : clock_(clock), sessions_(sessions), sweep_(clock) {}

  /// For the `on_delivered` of a response that shows a sponsor. Empty if it cannot count.
  std::function<void()> callback_for(const segment_request& request, impression shown);

 private:
  /// Those of one segment that reached one session since its sponsor last changed.
  struct parts_delivered {
    const feed::match* match = nullptr;
    impression shown;
    std::bitset<media::max_parts + 1> parts;
    std::shared_ptr<void> expected;  // while the segment is open, and these may prove to be all of it
    millis updated_ms = 0;
  };

  void add_part(session_id session, const parts_delivered& one);
  /// True if it counted the segment, because that has closed and these are all of its parts.
  bool count_if_whole(session_id session, parts_delivered& seen);
  void sweep();

  util::scheduler& clock_;
  sessions::session_store& sessions_;
  absl::flat_hash_map<std::pair<session_id, segment_number>, parts_delivered> incomplete_;
  util::timer sweep_;
};

}  // namespace touchline::edge
