// A viewer's connection to one edge, which can behave as if the edge were far away. A request then leaves
// half a round trip late, after a whole one for each handshake, and its answer is seen half a round trip
// late.
#pragma once

#include <string>

#include "http/http_client.h"

namespace touchline::player {

class edge_connection {
 public:
  edge_connection(io::loop& owner, std::string origin, const http::http_client_options& options,
                  millis round_trip_ms);

  /// As http_connection::send.
  void send(const http::client_request& request, http::http_connection::callback done);
  /// The pending callback never runs, but the connection stays open for the next request.
  void ignore_answer() { done_ = nullptr; }
  void pause_reading(bool paused) { connection_.pause_reading(paused); }

  [[nodiscard]] const std::string& origin() const { return origin_; }
  /// Whether a request would need no handshake.
  [[nodiscard]] bool is_open() const { return connection_.is_open(); }
  [[nodiscard]] bool busy() const { return connection_.busy() || delay_.pending(); }
  /// When the last request was sent, by the wall clock.
  [[nodiscard]] millis sent_wall_ms() const { return sent_wall_ms_; }
  /// When the first and the latest bytes of its answer reached the viewer. 0 if none has.
  [[nodiscard]] millis first_input_ms() const;
  [[nodiscard]] millis last_input_ms() const;

 private:
  void deliver_later(const http::client_response& response);
  void deliver(const http::client_response& response);

  io::loop& loop_;
  std::string origin_;
  http::http_connection connection_;
  util::timer delay_;
  http::http_connection::callback done_;
  millis round_trip_ms_;
  millis sent_wall_ms_ = 0;
  bool outbound_ = false;  // the request has not reached the socket yet
};

}  // namespace touchline::player
