// Asks the CDN five times a second for a new segment's head, as a viewer would. That shows a CDN that is
// down, has the wrong secrets or cannot reach the edges, none of which a stock player can report.
// It asks at once after a first failure, or if the CDN closes the connection.
#pragma once

#include "edge/cdn/cdn_overflow.h"
#include "http/http_client.h"

namespace touchline::edge {

class cdn_probe {
 public:
  /// It trusts `ca_file`, if this host has it, and the system's authorities.
  cdn_probe(io::loop& loop, const edge_context& edge, const std::string& url, const std::string& ca_file);

 private:
  void ask();
  void take(const http::client_response& response);

  const edge_context& edge_;
  http::http_connection connection_;
  std::optional<match_id> match_;  // the last to have had a segment
  bool working_ = false;
  int failures_ = 0;  // in a row
  millis asked_ms_ = 0;
  bool left_open_ = false;  // the connection, by the last answer
  util::timer timer_;
  prometheus::Gauge& failing_ = util::gauge(
      "touchline_cdn_failing", "1 while the CDN does not give this edge the segments that it asks for.");
};

}  // namespace touchline::edge
