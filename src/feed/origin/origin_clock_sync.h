// Sets an origin's cluster time to the median of the origins' wall clocks.
//
// A silent origin's vote is cluster time as it has run on, so two origins that disagree cannot move it. A
// step moves every date, so it is taken only when every origin, of at least two, has agreed on the
// new time for a while. An origin that starts takes the time from one that has it, or else waits for a second
// clock to agree with its own.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <string>
#include <vector>

#include "cluster/cluster_clock.h"
#include "feed/packets.h"
#include "util/metrics.h"

namespace touchline::feed {

/// Clocks that differ by no more than this agree.
constexpr millis clock_tolerance_ms = 2000;

/// Edges export it too.
prometheus::Gauge& clock_error_gauge();

class origin_clock_sync {
 public:
  origin_clock_sync(util::scheduler& clock, rpc::transport& peers, const cluster::map_view& view,
                    cluster::cluster_clock& time);

  void on_probe(node_id from, const wire::clock_probe& probe);
  void on_reading(node_id from, const wire::clock_reading& reading);
  /// The cluster time that an edge still carries can stand in for the second clock at the start.
  void on_pulse(const wire::pulse& pulse);

  /// What is wrong with this origin's clock, and the mend. Empty if nothing is.
  [[nodiscard]] std::string problem() const;
  /// To the farthest origin that answers, when nothing is queued on the way.
  [[nodiscard]] millis longest_round_trip_ms() const;

 private:
  struct peer_clock {
    cluster::clock_estimate wall;
    millis probed_ms = 0;
  };

  void probe();
  void vote();
  void vote_at_start(const std::vector<millis>& offsets);
  [[nodiscard]] std::vector<millis> wall_offsets() const;

  util::scheduler& clock_;
  rpc::transport& peers_;
  const cluster::map_view& view_;
  cluster::cluster_clock& time_;
  absl::btree_map<node_id, peer_clock> peer_clocks_;
  std::optional<millis> step_seen_ms_;  // since when all have agreed on another time
  bool was_wrong_ = false;
  prometheus::Gauge& error_ = clock_error_gauge();
  util::timer probes_{clock_};
};

}  // namespace touchline::feed
