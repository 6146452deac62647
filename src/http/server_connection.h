// One client's connection to the HTTP server.
//
// - Requests reach the handler one at a time and in order: the next waits until the last has been answered
//   and its answer has left, so a client that does not read can queue only one.
// - The object is reused but never freed while its server lives, and each request has a new serial number,
//   so a stale exchange is harmless.
// - A client that hangs up abandons a held GET. Every other whole request that it sent is still handled.
#pragma once

#include <string>
#include <vector>

#include "http/http_reader.h"
#include "http/http_server.h"
#include "http/response_head.h"
#include "http/write_threads.h"
#include "io/pacer.h"
#include "io/stream.h"

namespace touchline::http {

/// What the connections of one server share.
struct server_context {
  io::loop& owner;
  http_server_options options;
  http_server::handler on_request;
  io::pacer link{options.burst_mbit_s};
  write_threads* writers = nullptr;
  std::size_t buffered_bytes = 0;
  std::vector<server_connection*> unused;
  millis last_blocked_ms = 0;  // when an answer last had to wait for its client
  bool reading_deferred = false;
  std::vector<server_connection*> deferred;
};

class server_connection final : public io::watcher {
 public:
  explicit server_connection(server_context& server);

  void open(io::unique_fd socket, io::tls_session session);
  [[nodiscard]] bool holds(std::uint64_t serial) const { return phase_ == phase::held && serial == serial_; }
  /// Only while it holds a request.
  void respond(const response& answer);
  [[nodiscard]] millis ms_since_input() const { return io::ms_since_input(stream_.fd()); }
  [[nodiscard]] bool hung_up() const { return stream_.hung_up(); }
  /// Leaves the request that it holds unanswered, and closes.
  void drop();
  void resume_reading();
  void enforce_deadline(millis now_ms);

  /// For write_threads. The first runs on one of them, and the second on the loop.
  void write_submitted(std::string_view bytes, const shared_bytes& tail) { stream_.write({bytes}, tail); }
  void written(bool sent);

 private:
  enum class phase : std::uint8_t { unused, reading, held, submitted, closing };
  /// Whom or what the connection is waiting for. Each has its own time limit.
  enum class wait : std::uint8_t { first_request, next_request, rest_of_request, handler, reader, hang_up };

  void on_ready(std::uint32_t events) override;
  void read_requests();
  bool serve_next(std::string_view& input);
  void dispatch(const http_message& message);
  void ask_for_body();
  void answered();
  void refuse(refusal reason);
  void close();

  /// Decides what happens next, after anything has changed.
  void settle();
  void settle_reading();
  void settle_closing();
  /// False if the server's buffers are full and this connection has just added to them.
  bool account_for_buffers();
  void wait_for(wait what);
  [[nodiscard]] millis time_limit_ms() const;
  [[nodiscard]] std::size_t max_input_bytes() const;
  [[nodiscard]] bool can_read() const;

  server_context& server_;
  io::stream stream_;
  http_reader<true> reader_;
  std::string input_;  // received, and not yet parsed
  std::uint64_t serial_ = 0;
  millis waiting_since_ms_ = 0;
  std::size_t accounted_bytes_ = 0;
  std::uint32_t missed_events_ = 0;  // while a write thread has the stream
  phase phase_ = phase::unused;
  wait waiting_for_ = wait::first_request;
  answer_style style_;
  bool held_is_get_ = false;
  bool sent_away_ = false;         // its last answer was 503
  bool input_is_partial_ = false;  // input_ holds no whole request
  bool asked_for_body_ = false;
  bool in_read_ = false;
  bool deferred_ = false;
};

}  // namespace touchline::http
