// When each segment was due, how long it took, and on whose account: the fourth promise and all the timings.
// It must see each viewer's answers in order, once the segment and any fault before it are known.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <utility>

#include "model/types.h"
#include "rehearsal/checker/good_share.h"
#include "rehearsal/checker/stall_log.h"
#include "rehearsal/checker/viewer_record.h"

namespace touchline::rehearsal {

constexpr millis on_time_ms = 300;
/// Video may be 2 s later than on time, counted from the start of its PUT.
constexpr millis promised_video_ms = on_time_ms + 2000;

enum class outcome : std::uint8_t { own_overlay, plain, wrong };

/// "segment 7 from s0-m1 at 14.2 s, session 1f...": how every finding starts.
std::string describe(const response_record& response, const name_table& names, const match_facts& facts);

class latency_checker {
 public:
  latency_checker(const name_table& names, const match_facts& facts, counters& results)
      : names_(names), facts_(facts), results_(results) {}

  /// A site first held a base at the earliest moment that any of its machines names.
  void note_arrival(segment_number number, node_index node, millis arrived_ms);
  void time_response(const response_record& response, outcome got);
  /// Counts what the viewer should have had by the time that it left, even if it was never admitted.
  void time_departure(const response_record& departure);

  [[nodiscard]] const absl::flat_hash_map<node_index, std::uint32_t>& viewers_by_node() const {
    return viewers_;
  }
  void note_join(const viewer_record& who) { ++viewers_[who.node]; }
  void note_stall(millis until_ms, millis length_ms) { stalls_.add(until_ms, length_ms); }

 private:
  void follow_moves(const response_record& response, const wire::segment& published);
  /// A viewer who has gone back needs a segment each period, and is promised as little delay as the others.
  void time_rewound(const response_record& response, outcome got);
  void time_due(const response_record& response, const wire::segment& published, outcome got);
  void count_due(const viewer_record& who, segment_number number, millis wait_ms);
  /// Returns what to add to the finding, if the viewer's own process was stalled.
  std::string count_late(millis from_ms, millis until_ms);
  /// Returns whether the promise was kept.
  bool check_delay(const response_record& response, const wire::segment& published);
  /// Counts the segments before `end` that were published after the viewer first asked to join.
  void count_not_admitted(const viewer_record& who, segment_number end);
  void hurt(const response_record& response, const std::string& how);
  /// When a viewer that keeps up would have wanted it. `never` for a stock player that would not yet.
  [[nodiscard]] millis expected_request_ms(const viewer_record& who, const wire::segment& published) const;

  const name_table& names_;
  const match_facts& facts_;
  counters& results_;
  stall_log stalls_;
  absl::flat_hash_map<std::pair<segment_number, site_id>, millis> arrivals_;
  absl::flat_hash_map<node_index, std::uint32_t> viewers_;
};

}  // namespace touchline::rehearsal
