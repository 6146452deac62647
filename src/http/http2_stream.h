// One stream of an HTTP/2 connection: a request until it is whole, and then the transport of its exchange.
//
// - The piece that is being sent stays here until the socket is ready for it, so it can still be withdrawn,
// and
//   more urgent streams can pass it.
// - It outlives the protocol's stream for as long as its exchange follows bytes that are on their way.
// - What the session calls only takes note. No handler or body's source ever runs inside nghttp2.
#pragma once

#include <string>

#include "http/accepted_connection.h"
#include "http/http_reader.h"
#include "http/refusal.h"

namespace touchline::http {

/// The order in which a connection's responses leave. Among equals, the oldest request's goes first.
enum class urgency : std::uint8_t { short_answer, sound, video, long_answer };

class http2_stream final : public transport {
 public:
  http2_stream(server_context& server, http2_connection& connection, std::int32_t id);
  http2_stream(const http2_stream&) = delete;
  http2_stream& operator=(const http2_stream&) = delete;
  ~http2_stream() override = default;

  [[nodiscard]] std::int32_t id() const { return id_; }

  // For the session.

  void move_to(server_context& server, http2_connection& connection);
  void add_field(std::string_view name, std::string_view value);
  void add_body(std::string_view bytes);
  [[nodiscard]] bool expects_continue() const;
  void end_request();
  /// A head of its response is the next thing in the output.
  void starts_at(std::uint64_t wire_bytes);
  /// Moves that much of the piece to the connection's output.
  void frame(std::size_t bytes, io::stream& into);
  [[nodiscard]] bool sends_last_piece() const { return last_piece_; }
  /// No more frames can be sent.
  void note_closed() { closed_ = true; }
  /// The client drops whatever still reaches it, so none of that is delivered or can be out of date.
  void note_cancelled() { closed_ = cancelled_ = true; }

  // For the connection.

  [[nodiscard]] bool closed() const { return closed_; }
  /// Its request is whole, or has broken a limit.
  [[nodiscard]] bool awaits_handler() const { return !closed_ && !handled() && (whole_ || fault_); }
  /// Until it is handled.
  [[nodiscard]] std::string_view target() const;
  /// Its response is open, or is being followed.
  [[nodiscard]] bool holds_exchange() const {
    return handled() && !(closed_ && exchange_.front().finished());
  }
  [[nodiscard]] bool is_get() const { return is_get_; }
  [[nodiscard]] bool unanswered() const { return !closed_ && (!handled() || exchange_.front().unanswered()); }
  [[nodiscard]] bool wants_to_proceed() const {
    return !closed_ && handled() && exchange_.front().wants_to_proceed();
  }
  [[nodiscard]] bool may_expire() const { return handled() && !cancelled_ && exchange_.front().may_expire(); }
  [[nodiscard]] urgency rank() const { return rank_; }
  [[nodiscard]] const io::write_queue& unframed() const { return unframed_; }
  [[nodiscard]] std::size_t request_bytes() const { return head_.size() + body_.size(); }
  [[nodiscard]] std::size_t whole_head_bytes() const { return whole_ ? head_.size() : 0; }

  void handle(const io::ip_address& peer);
  void proceed();
  /// Answers a standby that is still held.
  void dismiss();
  void check_delivery();
  void sweep(millis now_ms, millis running_ms);
  /// Tells the exchange what has become of the stream. True if it has been given back, and the stream can go.
  bool settle();

  // For its exchange. After a call that sends or resets, the stream may be gone.

  [[nodiscard]] const io::stream& stream() const override;
  [[nodiscard]] std::span<const std::byte> memory() const override {
    return std::as_bytes(std::span(this, 1));
  }
  [[nodiscard]] arrival_tracker& arrival() override { return arrival_; }
  [[nodiscard]] bool client_seen_to_go() const override;
  [[nodiscard]] bool client_gone() override;
  void hold_as_standby() override;
  void hold_as_long_poll() override;
  void send(exchange& from, const response& start) override;
  void send(exchange& from, const body_piece& piece) override;
  void reset(exchange& which) override;
  void reset_connection() override;

 private:
  [[nodiscard]] bool handled() const { return !exchange_.empty(); }
  /// Runs code of the server's user, and turns an exception into a 500.
  template <class Code>
  void guarded(const Code& user_code);
  void refuse(refusal reason);
  void keep(const output& piece);

  server_context* server_;
  http2_connection* connection_;
  std::int32_t id_;
  std::string head_;            // each field's name and value, each ended by a line feed
  std::size_t head_bytes_ = 0;  // as SETTINGS_MAX_HEADER_LIST_SIZE counts them
  std::string body_;
  std::optional<refusal> fault_;
  arrival_tracker arrival_;
  exchange_list exchange_;  // one, from when the request is handled
  io::write_queue unframed_;
  millis waiting_since_ms_;  // on the running clock
  urgency rank_ = urgency::short_answer;
  bool is_get_ = false;
  bool cors_ = true;
  bool whole_ = false;
  bool last_piece_ = false;
  bool closed_ = false;
  bool cancelled_ = false;
};

}  // namespace touchline::http
