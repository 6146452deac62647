// Asks one CDN five times a second for a new segment's head, as a viewer would. That shows a CDN that is
// down, has the wrong secrets or cannot reach the edges, none of which a stock player can report.
// It asks at once after a first failure, or if the CDN closes the connection.
#pragma once

#include <map>

#include "cluster/cluster_clock.h"
#include "edge/cdn/cdn_signer.h"
#include "feed/follower.h"
#include "http/http_client.h"
#include "util/metrics.h"

namespace touchline::edge {

class cdn_probe {
 public:
  /// It trusts `ca_file`, if this host has it, and the system's authorities. The CDN is not known to work
  /// until `on_change` says so.
  cdn_probe(io::loop& loop, feed::follower& feed, const cluster::cluster_clock& time, cdn_signer cdn,
            const std::string& ca_file, std::function<void(bool working)> on_change);

 private:
  /// The last to have had a segment, or any other once that is deleted.
  const feed::match* match_to_ask_for();
  void ask();
  void take(const http::client_response& response);

  io::loop& loop_;
  feed::follower& feed_;
  const cluster::cluster_clock& time_;
  cdn_signer cdn_;
  std::function<void(bool)> on_change_;
  http::http_connection connection_;
  std::map<match_id, millis> sealed_ms_;  // of each match's newest segment
  bool working_ = false;
  int failures_ = 0;  // in a row
  millis next_ask_ms_ = 0;
  bool left_open_ = false;  // the connection, by the last answer
  util::timer timer_;
  prometheus::Gauge& failing_;
};

}  // namespace touchline::edge
