// Lower renditions in place of late video. While the machine's link is nearly full, the top rungs of every
// ladder are withdrawn, one at a time, and the highest that remains stands in for them. The lowest never
// goes.
//
// - The player is always told: a playlist names the rendition that stands in, with its init.
// - What stands in for a segment number is fixed when it is first named, so a playlist only ever grows.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>

#include "edge/load/link_estimate.h"
#include "feed/follower.h"
#include "util/metrics.h"

namespace touchline::edge {

/// Of those that can stand in for `wanted` in that segment, which may be the next to come.
track_id lowest_rendition(const feed::match& match, segment_number number, track_id wanted);

class rendition_cap {
 public:
  /// For each match that has had one, how many rungs are withdrawn from each of these numbers on.
  using withdrawals = std::map<match_id, std::map<segment_number, std::size_t>>;

  /// Goes on from what an earlier process listed. `on_change` hears of all that a later one will need.
  void resume(withdrawals saved, std::function<void(const withdrawals&)> on_change);

  /// For viewers of `wanted`, in that segment, which may be the next to come.
  [[nodiscard]] track_id track_for(const feed::match& match, segment_number number, track_id wanted);
  /// For a player that cannot change init within a playlist, and is to be offered only what remains.
  [[nodiscard]] bool is_withdrawn(const feed::match& match, track_id track) const;
  /// A viewer of `wanted` has asked for a segment of `served`, or for one part of it.
  void requested(const feed::match& match, track_id wanted, track_id served, bool part = false);
  void match_changed(const feed::match& match);

  /// Once a segment period. Returns how many times as much the link would have carried with no rung
  /// withdrawn. Joins go by that: or they would use up the room, and the top rung would never come back.
  double observe(link_use link);

 private:
  /// The sizes of a window's requests, summed, as their tracks' peak rates give them.
  struct demand {
    double served = 0;
    double one_rung_higher = 0;
    double wanted = 0;
    std::size_t most_rungs = 0;
    double served_by_length = 0;  // each size times its length in ms
  };

  [[nodiscard]] std::size_t withdrawn_at(match_id match, segment_number number) const;
  void withdraw(std::size_t rungs, double fill);

  std::size_t withdrawn_ = 0;
  withdrawals histories_;
  absl::flat_hash_map<match_id, segment_number> fixed_until_;
  std::function<void(const withdrawals&)> on_change_ = [](const withdrawals&) {};
  demand demand_;
  int windows_since_change_ = 0;
  int windows_with_room_ = 0;
  bool just_raised_ = false;  // too lately to know that it fits
  int backoff_ = 1;           // times the wait before a rung comes back
  prometheus::Gauge& withdrawn_gauge_ = util::highest_gauge(
      "touchline_renditions_withdrawn", "Top rungs that lower ones stand in for, since the link is full.");
};

}  // namespace touchline::edge
