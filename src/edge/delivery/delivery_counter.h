// Tells the session store of segments that reach a player whole with the sponsor in the picture, whether they
// come in one response or in parts.
//
// A player shows the first copy that it gets of each part, unless it starts the segment again. So a segment
// counts if, from some request on, the first copy of every part had the same sponsor, and all have arrived.
// Copies are ordered by when they were sent, since connections report their arrival in any order.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <bitset>
#include <functional>

#include "edge/delivery/segment_request.h"
#include "media/parts.h"

namespace touchline::edge {

class delivery_counter {
 public:
  /// Returns what is to be done once that delivery has been stored, if anything.
  using listener = std::function<std::function<void()>(const session_id&, const impression&)>;

  delivery_counter(util::scheduler& clock, sessions::session_store& sessions, listener on_delivery)
      : clock_(clock), sessions_(sessions), on_delivery_(std::move(on_delivery)), sweep_(clock) {}

  /// For the `on_delivered` of a response that shows a sponsor, and is about to be sent. Empty if it cannot
  /// count. Of a stream, only the last piece has one.
  std::function<void()> callback_for(const segment_request& request, impression shown);

  /// The player was pointed to a CDN for that, and has gone on to the next segment.
  void count_redirect(const feed::match& match, track_id track, const session_id& session,
                      const impression& shown);

 private:
  using part_set = std::bitset<media::max_parts + 1>;
  using segment_key = std::pair<session_id, segment_number>;

  /// Parts that were sent one after another with one sponsor.
  struct run {
    std::uint64_t id = 0;
    impression shown;
    part_set sent;
    part_set arrived;
  };

  /// What one session has been sent of one segment.
  struct segment_in_parts {
    const feed::match* match = nullptr;
    absl::InlinedVector<run, 1> runs;
    std::shared_ptr<void> expected;  // while the segment is open, and these may prove to be all of it
    millis updated_ms = 0;
  };

  void count(match_id match, const session_id& session, const impression& shown);
  /// Returns the id of its run.
  std::uint64_t note_sent(const segment_key& key, const segment_request& request, impression shown);
  void note_arrived(const segment_key& key, std::uint64_t run_id, std::uint16_t part);
  /// The parts whose first copy in those runs has arrived, with the first run's sponsor.
  static part_set shown_from(std::span<const run> runs);
  /// True if it counted the segment, because that has closed and all of its parts were shown.
  bool count_if_whole(const segment_key& key, segment_in_parts& seen);
  void sweep();

  util::scheduler& clock_;
  sessions::session_store& sessions_;
  listener on_delivery_;
  absl::flat_hash_map<segment_key, segment_in_parts> incomplete_;
  std::uint64_t runs_begun_ = 0;
  util::timer sweep_;
};

}  // namespace touchline::edge
