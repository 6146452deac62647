// One keep-alive HTTP connection, lean enough to have one for each of a million viewers.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "http/http_fields.h"
#include "io/loop.h"
#include "io/socket.h"

namespace touchline::io {
class tls_client;
class tls_session_cache;
}  // namespace touchline::io

namespace touchline::http {

/// What a client trusts and presents. One can serve any number of connections.
/// An empty `ca_file` trusts the system's authorities. The other two are for mutual TLS.
std::shared_ptr<io::tls_client> make_tls_client(const std::string& ca_file,
                                                const std::string& certificate_file = {},
                                                const std::string& key_file = {});

std::shared_ptr<io::tls_session_cache> make_tls_session_cache();

struct url_parts {
  std::string origin;  // http://host:port
  std::string target;  // /path?query
};
/// Both are empty if it is not an http or https URL.
url_parts split_url(std::string_view url);
/// Where a connection for that URL goes.
io::endpoint endpoint_of(std::string_view url);

/// Its views need last only until send() returns.
struct client_request {
  std::string_view verb = "GET";
  std::string_view target;
  std::string_view headers;  // whole lines, each ending in CRLF
  std::string_view body;
  millis timeout_ms = 5000;  // for connecting, sending and the whole response
  bool chunked = false;      // `body` is empty, and send_chunk() gives it
  std::string_view host;  // for `Host`, if the server is being reached under another name than its origin's
  /// If an answer is still awaited, this follows on the same connection, and that answer is dropped.
  bool pipelined = false;
  bool http2 = false;  // the server is known to speak it, as one of gRPC does
};

/// Its views are valid during the callback only.
struct client_response {
  int status = 0;          // 0: there was no response, and the connection has been dropped
  std::string_view error;  // why not
  std::string_view body;
  http_fields fields;

  /// Empty if absent. Names compare without case.
  [[nodiscard]] std::string_view header(std::string_view name) const;
};

struct http_client_options {
  std::shared_ptr<io::tls_client> tls;  // for https; the system's authorities if null
  std::string source_address;           // optional: the local IP address to connect from
  /// Connections that share one resume each other's TLS sessions, as one browser's do. If null, each
  /// http_connection or http_client has its own.
  std::shared_ptr<io::tls_session_cache> tls_sessions;
  std::size_t max_response_bytes = std::size_t{256} << 20;
};

/// One request at a time. It connects when it needs to. The callback never runs before send() returns, and
/// may send again or destroy the connection.
class http_connection {
 public:
  using callback = std::function<void(const client_response&)>;

  http_connection(io::loop& owner, std::string_view origin, const http_client_options& options = {});
  ~http_connection();

  /// With `on_piece`, the body is not gathered. That gets the head, and then the body as it comes, cut
  /// anywhere, and `done` gets only what came with the end. It has the same freedom as `done`.
  void send(const client_request& request, callback done, callback on_piece = nullptr);
  /// More of a chunked request's body. It does nothing once the callback has run.
  void send_chunk(std::string_view bytes, bool last);
  /// Drops the connection. A pending callback never runs.
  void close();
  /// As close(), but what the kernel has yet to send is dropped too.
  void abort();
  /// Stops or resumes reading from the socket, as a stalled player does.
  void pause_reading(bool paused);
  /// Whether a callback is pending.
  [[nodiscard]] bool busy() const;
  /// Whether it has a socket, so that a request would need no new handshake.
  [[nodiscard]] bool is_open() const;
  /// When the first and the latest bytes of the response were read, on now_ms(). 0 if none since send().
  [[nodiscard]] millis first_input_ms() const;
  [[nodiscard]] millis last_input_ms() const;
  /// How much of all that its socket has sent has reached the peer's kernel. 0 if it has none.
  [[nodiscard]] std::uint64_t acknowledged_bytes() const;

 private:
  class state;
  std::unique_ptr<state> state_;
};

/// Any number of requests at once to any origins, over pooled connections. Destroying it drops the callbacks.
class http_client {
 public:
  explicit http_client(io::loop& owner, http_client_options options = {});
  ~http_client();

  void send(std::string_view origin, const client_request& request, http_connection::callback done,
            http_connection::callback on_piece = nullptr);

 private:
  class pool;
  std::unique_ptr<pool> pool_;
};

struct fetched {
  int status = 0;
  std::string body;  // or the error, if status is 0
};
/// One blocking request, for commands and tests.
fetched fetch(std::string_view origin, const client_request& request,
              const http_client_options& options = {});

}  // namespace touchline::http
