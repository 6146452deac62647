// One client's connection to the HTTP server, and the transport of its exchanges in HTTP/1.1.
// server_connection.cpp has its life and its time limits, server_input.cpp how it reads requests, and
// server_output.cpp how it writes responses.
//
// - Requests reach the handler one at a time and in order: the next waits until the last has been responded
//   to and the socket has taken the response, so a client that does not read can queue only one.
//   A standby is answered as soon as another request follows it, since its client now needs the connection.
// - The object is reused but never freed while its server lives.
// - The socket stays open while a response may still expire, since nothing can stop the kernel from sending
//   what a closed one holds.
// - A client that has left abandons a held GET, but one that has only finished sending does not. Every other
//   whole request that it sent is still handled.
// - It runs in the class `handshakes` until the client's hello is answered, in `writes` while it has output
//   queued or a source to ask, in `prompt_reads` for its first request and after a write that succeeded, and
//   otherwise in `reads`.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "http/accepted_connection.h"
#include "http/arrival_tracker.h"
#include "http/content_coding.h"
#include "http/exchange.h"
#include "http/http_reader.h"
#include "http/response_head.h"
#include "io/stream.h"

namespace touchline::http {

class server_connection final : public accepted_connection, public transport {
 public:
  using accepted_connection::accepted_connection;

  static server_connection& unused_of(server_context& server) { return take_unused(server, server.unused); }
  /// The client connected no earlier than `connected_after_ms`.
  void open(io::unique_fd socket, io::tls_session session, millis connected_after_ms,
            const io::ip_address& peer);
  void sweep(millis now_ms, millis running_ms) override;
  void reset() override;
  void give_up_place() override;

  [[nodiscard]] const io::stream& stream() const override { return stream_; }
  [[nodiscard]] std::span<const std::byte> memory() const override {
    return std::as_bytes(std::span(this, 1));
  }
  [[nodiscard]] arrival_tracker& arrival() override { return arrival_; }
  [[nodiscard]] bool client_seen_to_go() const override { return seen_to_close(); }
  [[nodiscard]] bool client_gone() override { return seen_to_close() || io::peer_has_closed(stream_.fd()); }
  void hold_as_standby() override;
  void hold_as_long_poll() override;
  void send(exchange& from, const response& start) override;
  void send(exchange& from, const body_piece& piece) override;
  /// HTTP/1.1 can withdraw one response only with the whole connection.
  void reset(exchange& /*which*/) override { reset(); }
  void reset_connection() override { reset(); }

 private:
  enum class phase : std::uint8_t {
    unused,
    idle,        // until a request's head is whole
    receiving,   // its body
    held,        // by the handler
    responding,  // until the stream has the response's last piece
    closing,
  };
  /// Whom or what the connection is waiting for. Each has its own time limit.
  enum class wait : std::uint8_t { first_request, next_request, rest_of_request, handler, reader, hang_up };

  /// There is one while it has a request, or is responding.
  [[nodiscard]] exchange& current() { return exchanges_.back(); }
  [[nodiscard]] bool has_request() const { return phase_ == phase::receiving || phase_ == phase::held; }

  // server_connection.cpp
  void begin_serving();
  void on_ready(std::uint32_t events) override;
  /// Runs code of the server's user, and turns an exception into a 500.
  void guarded(absl::FunctionRef<void()> user_code);
  /// `head` is that of the request at fault, in case the reader does not have it.
  void refuse(refusal reason, const http_message* head = nullptr);
  void discard_input();
  /// Sends nothing more but what the stream has already.
  void stop_serving();
  void check_deliveries();
  void release_finished();
  void close_once_nothing_may_expire();
  void close();
  /// Decides what happens next, after anything has changed. It waits for the end of on_ready().
  void settle();
  void settle_reading();
  void settle_responding();
  void settle_closing();
  /// False if the server's buffers are full and this connection has just added to them.
  bool account_for_buffers();
  void wait_for(wait what);
  [[nodiscard]] millis time_limit_ms() const;

  // server_input.cpp
  void read_requests();
  void hand_over_to_http2(std::string_view input);
  bool read_next(std::string_view& input);
  void date_request(const http_message& head, bool whole, bool more_follows);
  void begin_request(const http_message& head, bool whole);
  void screen_body(const http_message& head);
  void report_refusal(refusal reason, const http_message& head) const;
  void complete_request(const http_message& message);
  [[nodiscard]] std::size_t max_body_bytes_for(const http_message& head) const;
  [[nodiscard]] std::size_t max_input_bytes() const;
  [[nodiscard]] bool can_read() const;

  // handoff.cpp
  /// True if the connection has gone to the server that owns the request. `unparsed` begins with that.
  bool leave_for_owner(const http_message& head, std::string_view unparsed);
  void arrive(parcel moved, arrival_tracker arrival, std::string input);

  // server_output.cpp
  [[nodiscard]] std::uint64_t wire_bytes() const override { return stream_.wire_bytes(); }
  /// For a client that has finished sending. One that has left answers the response's first byte with a
  /// reset.
  bool client_has_left();
  /// Of a response that is about to be written, the part that has not been.
  std::string_view rest_of(std::string_view head);
  void send(const output& message);
  void write(const output& message);
  void note_written();

  http_reader<true> reader_;
  std::string input_;  // received, and not yet parsed
  arrival_tracker arrival_;
  std::shared_ptr<body_sink> sink_;
  exchange_list exchanges_;      // oldest first
  millis waiting_since_ms_ = 0;  // on the running clock
  std::size_t accounted_queued_bytes_ = 0;
  phase phase_ = phase::unused;
  wait waiting_for_ = wait::first_request;
  response_style style_;
  content_coding coding_ = content_coding::identity;
  bool is_get_ = false;
  bool is_new_ = false;       // it has had no event yet
  bool is_uploader_ = false;  // the handler has accepted a body from it
  bool last_was_503_ = false;
  bool input_is_partial_ = false;  // input_ holds no whole request
  bool moved_here_ = false;        // input_ begins with a request that another server has dated
  bool in_on_ready_ = false;
  bool first_byte_sent_ = false;
};

}  // namespace touchline::http
