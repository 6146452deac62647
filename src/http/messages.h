// A request and a response, as a server's handlers see them.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "congestion/traffic_class.h"
#include "http/http_fields.h"
#include "io/ip_address.h"
#include "util/types.h"

namespace touchline::http {

using congestion::traffic_class;

/// HEAD arrives as `get`, with `head_only` set.
enum class method : std::uint8_t { get, put, post, del, other };

constexpr std::string_view name_of(method verb) {
  return std::array{"GET", "PUT", "POST", "DELETE", "OTHER"}.at(static_cast<std::size_t>(verb));
}

/// Its views are valid during the handler's call only.
struct request {
  method verb = method::get;
  bool head_only = false;
  std::string_view path;   // not decoded
  std::string_view query;  // after the '?', not decoded
  std::string_view body;   // with any Content-Encoding undone
  http_fields fields;
  io::ip_address peer;  // of the connection, or as its PROXY header says
  /// In HTTP/2, the name that the connection was made for. A browser may use it for other names too.
  std::string_view server_name;

  /// Empty if absent. Names compare without case.
  [[nodiscard]] std::string_view header(std::string_view name) const;
  /// Percent-decoded.
  [[nodiscard]] std::optional<std::string> parameter(std::string_view name) const;
  /// The token of `Authorization: Bearer`, or empty.
  [[nodiscard]] std::string_view bearer() const;
};

/// A '%' that starts no escape stands for itself, as in browsers.
std::string percent_decoded(std::string_view text);

constexpr std::string_view no_store = "Cache-Control: no-store\r\n";

/// Buffers that many responses hold at once. Their bytes are never copied, except to encrypt them.
using buffer_chain = std::span<const shared_bytes>;

inline std::size_t size_of(buffer_chain buffers) {
  std::size_t total = 0;
  for (const shared_bytes& buffer : buffers) {
    total += buffer->size();
  }
  return total;
}

class body_source;

/// The body is `body`, then `tail`, then `chain`, then whatever `source` gives. The views need last only for
/// the call that sends them.
struct response {
  int status = 200;
  std::string_view content_type;
  std::string_view headers;  // whole lines, each ending in CRLF
  std::string_view body;     // copied if the socket cannot take it at once
  shared_bytes tail;
  buffer_chain chain;
  /// For a body whose length is not known yet: see body_source.h. `on_delivered` and `expires_ms` are then
  /// those of the bytes above, and each later piece has its own.
  std::shared_ptr<body_source> source;
  /// The client only keeps this connection in reserve, so it is closed if another caller needs its place.
  bool standby = false;
  /// For respond(): runs some time after the client's host has acknowledged the last byte of the body. It
  /// never runs for HEAD, or if the connection ends before that is known. It must not use the connection.
  std::function<void()> on_delivered;
  /// Gives the monotonic time at which the body goes out of date. If the network is still holding the body up
  /// then, the connection is reset. It is asked at the start. If the body has not arrived, it is asked again
  /// 0.5 to 1.5 s before that time, and at it, and may put it off.
  std::function<millis()> expires_ms;
  /// The client cannot survive half a body, so this one no longer expires once its first byte has arrived.
  bool finish_once_begun = false;
  /// The client's next request is read before others, most of which will only be held.
  bool read_next_promptly = false;
  traffic_class traffic = traffic_class::other;
  /// Segments with the same number here share a line, though they may have a connection each.
  std::uint32_t viewer = 0;

  [[nodiscard]] std::size_t body_bytes() const;
};

}  // namespace touchline::http
