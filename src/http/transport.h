// What an exchange needs of what carries it: an HTTP/1.1 connection, or a stream of HTTP/2. Framing, the
// order of bytes on the socket and the send window are the transport's business.
#pragma once

#include <cstddef>
#include <span>

#include "http/arrival_tracker.h"
#include "http/body_source.h"
#include "io/stream.h"

namespace touchline::http {

class exchange;

/// What one write puts on a connection, in this order.
struct output {
  std::string_view prefix;
  std::string_view body;
  buffer_chain tail;
  buffer_chain chain;
  std::string_view suffix;

  [[nodiscard]] std::size_t size() const {
    return prefix.size() + body.size() + size_of(tail) + size_of(chain) + suffix.size();
  }
};

class transport {
 public:
  virtual ~transport() = default;

  [[nodiscard]] virtual const io::stream& stream() const = 0;
  /// What a response will touch, for prefetching.
  [[nodiscard]] virtual std::span<const std::byte> memory() const = 0;

  [[nodiscard]] virtual arrival_tracker& arrival() = 0;
  [[nodiscard]] virtual bool client_seen_to_go() const = 0;
  [[nodiscard]] virtual bool client_gone() = 0;
  virtual void hold_as_standby() = 0;
  virtual void hold_as_long_poll() = 0;

  /// After each of these two, the transport calls the exchange's written() once the stream has the bytes.
  virtual void send(exchange& from, const response& start) = 0;
  virtual void send(exchange& from, const body_piece& piece) = 0;
  /// Withdraws what has not been written() of the response, and tells the client that it has failed.
  virtual void reset(exchange& which) = 0;
  /// Withdraws what the kernel has too, and with it every other response on the connection.
  virtual void reset_connection() = 0;
};

}  // namespace touchline::http
