// How a viewer reaches edges: over sockets, or in the simulator.
#pragma once

#include <memory>
#include <string>

#include "http/http_client.h"

namespace touchline::player {

/// A viewer's connection to one edge. Destroying it closes it.
class edge_connection {
 public:
  virtual ~edge_connection() = default;

  /// As http_connection::send.
  virtual void send(const http::client_request& request, http::http_connection::callback done) = 0;
  /// The pending callback never runs, and the next request may be pipelined behind that one.
  virtual void ignore_answer() = 0;
  virtual void pause_reading(bool paused) = 0;

  [[nodiscard]] virtual const std::string& origin() const = 0;
  /// Whether a request would need no handshake.
  [[nodiscard]] virtual bool is_open() const = 0;
  [[nodiscard]] virtual bool busy() const = 0;
  /// When the last request was sent, by the wall clock.
  [[nodiscard]] virtual millis sent_wall_ms() const = 0;
  /// When the first and the latest bytes of its answer reached the viewer. 0 if none has.
  [[nodiscard]] virtual millis first_input_ms() const = 0;
  [[nodiscard]] virtual millis last_input_ms() const = 0;
};

class edge_network {
 public:
  virtual ~edge_network() = default;

  /// It dials with its first request, and behaves as if the edge were `round_trip_ms` further away.
  virtual std::unique_ptr<edge_connection> connect(std::string origin,
                                                   const http::http_client_options& options,
                                                   millis round_trip_ms) = 0;
  /// As http_client::send. For requests that cannot wait for a viewer's own connection, on which a segment
  /// request is held.
  virtual void send(std::string_view origin, const http::client_request& request,
                    http::http_connection::callback done) = 0;
};

}  // namespace touchline::player
