// An HTTP/1.1 server made for holding many requests and answering them all at once.
// It deals with OPTIONS, HEAD, Expect, chunked bodies, CORS under /v1, and every limit. A Range gets the
// whole answer, since a viewer's segment can differ from one request to the next and parts would not fit
// together.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "http/http_fields.h"
#include "io/loop.h"

namespace touchline::http {

/// HEAD arrives as `get`, with `head_only` set.
enum class method : std::uint8_t { get, put, post, del, other };

/// Its views are valid during the handler's call only.
struct request {
  method verb = method::get;
  bool head_only = false;
  std::string_view path;   // not decoded
  std::string_view query;  // after the '?', not decoded
  std::string_view body;
  http_fields fields;

  /// Empty if absent. Names compare without case.
  [[nodiscard]] std::string_view header(std::string_view name) const;
  /// Percent-decoded.
  [[nodiscard]] std::optional<std::string> parameter(std::string_view name) const;
  /// The token of `Authorization: Bearer`, or empty.
  [[nodiscard]] std::string_view bearer() const;
};

constexpr std::string_view no_store = "Cache-Control: no-store\r\n";

/// The views are copied only if the socket cannot take them at once.
struct response {
  int status = 200;
  std::string_view content_type;
  std::string_view headers;  // whole lines, each ending in CRLF
  std::string_view body;
  shared_bytes tail;  // follows `body`, and is never copied
};

class server_connection;

/// A cheap, copyable handle on one request that has not been answered. It must not outlive its server.
/// Answering twice, or after the client has gone, does nothing.
class response_handle {
 public:
  /// One that is not open.
  response_handle() = default;

  /// Whether an answer would still be sent.
  [[nodiscard]] bool open() const;
  /// A hint that it is about to be answered.
  void prefetch() const;
  /// At least this long ago the request reached this machine, read or not. Costs a system call.
  [[nodiscard]] millis age_ms() const;
  /// Closes the connection if its client closed it too while the request lay unread, and says whether it did.
  /// Working on such requests is what keeps a swamped server from catching up.
  [[nodiscard]] bool drop_if_abandoned() const;
  void respond(const response& answer) const;
  void json(int status, std::string_view body, std::string_view headers = {}) const;
  /// RFC 9457. `detail` names the cause and the mend. `expected`, if given, becomes a member of that name.
  void problem(int status, std::string_view detail, std::string_view headers = {},
               std::optional<std::uint64_t> expected = std::nullopt) const;

  bool operator==(const response_handle&) const = default;

 private:
  friend class server_connection;
  response_handle(server_connection& connection, std::uint64_t serial)
      : connection_(&connection), serial_(serial) {}

  server_connection* connection_ = nullptr;
  std::uint64_t serial_ = 0;
};

struct http_server_options {
  std::string listen;  // host:port
  std::size_t max_connections = 19000;
  std::size_t max_body_bytes = std::size_t{16} << 10;
  /// Unfinished requests and unsent answers of all connections together. Shared tails do not count.
  std::size_t max_buffered_bytes = std::size_t{256} << 20;
  millis idle_timeout_ms = 60'000;     // between requests
  millis request_timeout_ms = 10'000;  // to send a request; a body gets a second more for each 64 KiB sent
  millis hold_timeout_ms = 120'000;    // for the handler to answer
  millis write_timeout_ms = 30'000;    // for a client to take any more of an answer
  /// Above 1, answers that have a `tail` are written by this many threads.
  std::size_t write_threads = 1;
  /// Above 0, saturated() holds a burst to this many megabits a second.
  std::uint32_t burst_mbit_s = 0;
  /// HTTPS if both are set. The files are read again when they change.
  std::string certificate_file;
  std::string key_file;
};

class http_server {
 public:
  using handler = std::function<void(const request&, response_handle)>;

  /// Throws if it cannot listen.
  http_server(io::loop& owner, http_server_options options, handler on_request);
  ~http_server();

  /// Leaves new requests unread for up to this long, so that a burst of answers goes out first.
  /// 0 reads again at once.
  void defer_reading(millis for_ms);

  /// Whether a burst of answers should pause for a millisecond, for the write threads or the link to catch
  /// up.
  [[nodiscard]] bool saturated() const;

  [[nodiscard]] std::uint16_t port() const;

 private:
  struct state;
  std::unique_ptr<state> state_;
};

}  // namespace touchline::http
