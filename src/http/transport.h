// What an exchange needs of what carries it: an HTTP/1.1 connection, or a stream of HTTP/2. Framing, the
// order of bytes on the socket, the send window and the write threads are the transport's business.
#pragma once

#include <cstddef>
#include <span>

#include "http/arrival_tracker.h"
#include "http/body_source.h"
#include "io/stream.h"

namespace touchline::http {

class exchange;

class transport {
 public:
  virtual ~transport() = default;

  [[nodiscard]] virtual const io::stream& stream() const = 0;
  /// Another thread has the stream, and only its descriptor may be used.
  [[nodiscard]] virtual bool lent() const = 0;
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
