// Every wait that depends on how far apart the origins are. Each is what it takes within one region, plus the
// round trips between origins that it must cover.
//
// An etcd write costs one round trip at the leader's machine, and two at any other. Bytes are safe after one.
#pragma once

#include <algorithm>
#include <array>

#include "cluster/map.pb.h"
#include "util/types.h"

namespace touchline::cluster {

/// Beyond this, a read at a follower comes near the 500 ms after which etcd repeats it.
constexpr std::uint32_t max_origin_rtt_ms = 200;
/// Between the leader's heartbeats. etcd refuses an election timeout of under five.
constexpr millis etcd_tick_ms = 50;

struct origin_timings {
  explicit origin_timings(const cluster_map& map) : rtt_ms(map.origin_rtt_ms()) {}
  origin_timings() = default;

  millis rtt_ms = 0;

  /// What distance adds to a write at a member that does not lead.
  millis etcd_write_ms = 2 * rtt_ms;
  /// The same for a read, which may find the member's one question to the leader just asked, and wait for the
  /// next.
  millis etcd_read_ms = 4 * rtt_ms;
  /// What it adds to the first request on a connection: TCP, TLS, and the request itself.
  millis first_request_ms = 3 * rtt_ms;

  /// Long enough for a vote to return, and no longer. More would make split votes rarer, but each one dearer
  /// (journal/regions.md).
  millis election_ms = std::max<millis>(300, 50 + (2 * rtt_ms));
  /// Each region's member has a timeout of its own around that, in whole ticks, so that two whose votes have
  /// split seldom split again.
  [[nodiscard]] millis election_ms_in(std::size_t region) const {
    const millis step_ms = 2 * rtt_ms / 3 / etcd_tick_ms * etcd_tick_ms;
    return election_ms + (std::array{0, -1, 1}.at(region % 3) * step_ms);
  }
  millis etcd_timeout_ms = 2000 + etcd_read_ms;
  /// For a member that is starting, and asks another whether etcd works.
  millis member_probe_ms = 500 + first_request_ms + etcd_read_ms;
  /// A member's metrics fill several windows of a new connection.
  millis member_sample_ms = 700 + (2 * first_request_ms);

  /// How long a read of the heads keeps an origin current, counted from when it was sent. The next read may
  /// have to be made twice.
  millis lease_ms = 1000 + etcd_read_ms + etcd_write_ms;
  /// What distance adds to sealing: bytes to a second region, and a compare-and-set that loses once.
  millis sealing_ms = rtt_ms + (2 * etcd_write_ms);
  /// How long a staged segment is left to the origin that took it in, whose seal must be heard of.
  millis staged_takeover_ms = 200 + etcd_write_ms + rtt_ms;
  /// A connection that has been idle takes this much longer to open its window.
  millis slow_start_ms = 6 * rtt_ms;
};

}  // namespace touchline::cluster
