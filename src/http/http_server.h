// An HTTP server made for holding many requests and answering them all at once.
// It deals with OPTIONS, HEAD, Expect, chunked and compressed bodies, CORS under /v1, `no-store` on errors,
// `Date` and every limit. A Range gets the whole response, since a viewer's segment can differ from one
// request to the next and parts would not fit together.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "congestion/send_window.h"
#include "http/response_handle.h"
#include "io/certificate_check.h"
#include "io/loop.h"

namespace touchline::http {

/// Takes a request's body as it arrives. It hears no more once the request has been responded to.
class body_sink {
 public:
  virtual ~body_sink() = default;

  /// Pieces have nothing to do with the sender's chunks. A compressed body comes whole, at its end.
  virtual void on_data(std::string_view bytes) = 0;
  /// The body is complete. Respond now or later.
  virtual void on_end() = 0;
  /// The client has gone, or has been refused for breaking a limit, before the end.
  virtual void on_abort() = 0;

  /// Sends 102 to a client that asked with `Prefer: processing`. The server sets it.
  std::function<void()> report_progress = [] {};
};

class server_group;

struct http_server_options {
  std::string listen;  // host:port
  /// In place of that, for a server that shares its port with those of other loops. All have the same limits.
  std::shared_ptr<server_group> group;
  std::size_t max_connections = 19000;
  std::size_t max_body_bytes = std::size_t{16} << 10;  // as sent, and also once decompressed
  /// Unfinished requests and unsent responses of all connections together. Shared buffers do not count.
  std::size_t max_buffered_bytes = std::size_t{256} << 20;
  /// These four leave out the time in which the process is stalled.
  millis idle_timeout_ms = 60'000;     // between requests
  millis request_timeout_ms = 10'000;  // to send a request; a body gets a second more for each 64 KB sent
  millis hold_timeout_ms = 120'000;    // for the handler to respond, or a body's source to go on
  millis write_timeout_ms = 30'000;    // how far a client may fall behind reading 64 KB a second
  /// Above 0, the window's pace never passes this many megabits a second.
  std::uint32_t burst_mbit_s = 0;
  /// HTTPS if both are set. The files are read again when they change.
  std::string certificate_file;
  std::string key_file;
  io::certificate_use certificate_use;
  /// Servers that share one resume each other's TLS sessions. It is asked every second: see
  /// io::ticket_secrets.
  std::function<std::vector<std::string>()> ticket_secrets;
  /// A connection from these may begin with a PROXY header, which says whose it is.
  std::vector<io::ip_network> proxy_protocol_from;
  /// Unix time, for `Date`. It is asked every second. While it has no answer, the host's clock is used.
  std::function<std::optional<millis>()> time_ms;
  /// Offers HTTP/2 to clients of HTTPS. Their requests come whole, so this is not for a server with
  /// on_head().
  bool http2 = false;
};

enum class deferred : std::uint8_t {
  all,
  patient,  // not new connections, nor those that are read promptly
};

class http_server {
 public:
  using handler = std::function<void(const request&, response_handle)>;
  using head_handler = std::function<std::shared_ptr<body_sink>(const request&, response_handle)>;

  using body_limiter = std::function<std::optional<std::size_t>(const request&)>;
  using refusal_handler = std::function<void(const request&, int status, std::string_view detail)>;

  /// Throws if it cannot listen.
  http_server(io::loop& owner, http_server_options options, handler on_request);
  ~http_server();

  /// Shows the handler each request that has a body, before any of the body is kept. It may respond, and the
  /// body is discarded. It may return a sink, which gets the body, and then `on_request` is not called. Or it
  /// may return null, and `on_request` gets the request once it is whole. A client whose body it accepts
  /// has `idle_timeout_ms` in place of `request_timeout_ms`: an encoder opens an upload before it has the
  /// bytes.
  void on_head(head_handler screen);

  /// Gives some requests a limit of their own in place of `max_body_bytes`, for a body that is not
  /// compressed.
  void limit_bodies(body_limiter limit_of);

  /// Tells the handler of each request that the server rejects by itself, if its target is known.
  void on_refusal(refusal_handler observer);

  /// Leaves new requests unread for up to this long, so that a burst of responses goes out first.
  /// 0 reads again at once.
  void defer_reading(millis for_ms, deferred which = deferred::all);
  /// See io::listener.
  void limit_backlog(int connections, millis for_ms);
  /// For these two, see io/syn_filter.h.
  void let_in(double share);
  [[nodiscard]] std::uint64_t callers_ignored() const;

  /// Every response counts against it. It is for the handler to hold back those that can wait.
  congestion::send_window& window();
  [[nodiscard]] std::uint64_t connections_accepted() const;
  /// How long callers have lately had to wait to be accepted, or for their handshakes.
  [[nodiscard]] millis accept_wait_ms() const;

  [[nodiscard]] std::uint16_t port() const;

 private:
  struct state;
  std::unique_ptr<state> state_;
};

}  // namespace touchline::http
