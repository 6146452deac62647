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

  /// For the `on_delivered` of a response that is not plain. Empty if it cannot count. `completes` says that
  /// it is the whole segment or its last part.
  std::function<void()> callback_for(const segment_request& request, impression shown, bool completes);

 private:
  struct parts_delivered {
    std::bitset<media::max_parts + 1> parts;
    std::size_t part_count = 0;  // 0 until the last has been delivered
    millis updated_ms = 0;
  };

  /// True once all of the segment's parts have been delivered with that sponsor.
  bool add_part(session_id session, impression shown, std::uint16_t part, bool last);
  void forget_abandoned();

  util::scheduler& clock_;
  sessions::session_store& sessions_;
  absl::flat_hash_map<std::tuple<session_id, segment_number, std::uint16_t>, parts_delivered> incomplete_;
  util::timer sweep_;
};

}  // namespace touchline::edge
