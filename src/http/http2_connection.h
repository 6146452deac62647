// One client's connection in HTTP/2: when its frames are read and written, and when its requests are handled.
// It takes over from the server_connection that made the handshake. journal/http2.md has the reasons.
//
// - Frames are made a round at a time, and only once the socket has taken the last round.
// - While it has anything to send it runs in the class `writes`, and reads there too, since a body may be
// waiting
//   for the client's WINDOW_UPDATE. Requests that it finds then still wait for their turn among the reads.
// - Streams are removed and the socket is closed only by settle(), which waits while any of the connection's
//   own functions is running. So a handler may answer or reset any stream from anywhere.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "http/accepted_connection.h"
#include "http/http2_session.h"

namespace touchline::http {

class http2_connection final : public accepted_connection {
 public:
  using accepted_connection::accepted_connection;

  static http2_connection& unused_of(server_context& server) {
    return take_unused(server, server.unused_http2);
  }
  /// `input` has been read already.
  void take_over(accepted_connection& from, const arrival_tracker& handshake, std::string_view input);
  void sweep(millis now_ms, millis running_ms) override;
  void give_up_place() override;
  void reset() override;
  void for_each_shared(io::buffer_visitor visit) const override;

  // For its streams.

  [[nodiscard]] http2_session& session() { return *session_; }
  [[nodiscard]] const io::stream& stream() const { return stream_; }
  [[nodiscard]] bool client_seen_to_go() const { return seen_to_close(); }
  /// Reads the frames that the kernel has, out of turn. A client that gives up says so in one of them.
  void read_ahead();
  void hold_as_standby(const http2_stream& held);
  void note_response(const http2_stream& on, const response& start);
  /// The stream has a new piece, after a head of that size.
  void send(const http2_stream& on, const exchange& from, std::size_t head_bytes);
  /// Decides what happens next, after anything has changed.
  void settle();

 private:
  /// A place in the loop's queues for requests that wait, apart from the socket's.
  class request_turn final : public io::watcher {
   public:
    explicit request_turn(http2_connection& owner) : owner_(owner) {}
    void on_ready(std::uint32_t events) override;

   private:
    http2_connection& owner_;
  };

  [[nodiscard]] std::list<http2_stream>& streams() const { return session_->streams(); }
  void begin_serving();
  void on_ready(std::uint32_t events) override;
  void settle_after(absl::FunctionRef<void()> work);

  void read_frames();
  void receive(std::string_view input);
  [[nodiscard]] http2_stream* next_request() const;
  void handle_requests();

  void write_frames();
  [[nodiscard]] std::size_t unframed_bytes() const;
  [[nodiscard]] std::size_t round_bytes();
  [[nodiscard]] bool is_only_use(const http2_stream& which) const;
  [[nodiscard]] std::uint64_t wire_bytes() const override { return newest_start_; }
  void cap_pace(std::optional<double> bytes_per_ms) override;

  void remove_finished();
  /// False if the connection holds more memory than it may.
  bool account_for_buffers();
  [[nodiscard]] bool is_done() const;
  void queue_turns();
  void say_goodbye();
  void close();
  void become_unused();

  // handoff.cpp
  /// False if the request is another server's, and the connection is to go there first.
  bool handles_here(const http2_stream& next);
  [[nodiscard]] bool can_leave() const;
  void leave(std::size_t owner);
  void arrive(parcel moved, std::unique_ptr<http2_session> session);

  std::unique_ptr<http2_session> session_;  // while it is open
  request_turn request_turn_{*this};
  arrival_tracker handshake_;               // for the first request
  millis used_ms_ = 0;                      // when it last had a stream, on the running clock
  std::uint64_t newest_start_ = 0;          // on the wire, of the newest write
  std::optional<std::size_t> leaving_for_;  // until the end of this turn
  util::timer wait_to_leave_{server_.owner};
  bool may_wait_to_leave_ = false;  // only before the first request that has an owner
  bool input_waits_ = false;
  bool busy_ = false;
  bool unsettled_ = false;
  bool closing_ = false;
  bool resetting_ = false;
};

}  // namespace touchline::http
