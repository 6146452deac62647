// The frames of one HTTP/2 connection, by nghttp2. It turns input into streams, and their responses into
// output.
//
// - A body's bytes never pass through nghttp2, which writes only the head of each DATA frame.
// - A client has an allowance of frames, which grows with time and with each frame of a response. That one
//   limit stops floods of resets, pings, settings, continuations and empty frames.
#pragma once

#include <list>
#include <memory>

#include "http/http2_stream.h"

struct nghttp2_session;

namespace touchline::http {

class http2_session {
 public:
  static constexpr std::uint32_t max_streams = 100;
  /// A client may send this many frames between two calls of renew_allowance(), apart from those it earns.
  static constexpr std::int64_t free_frames = 1000;

  http2_session(server_context& server, http2_connection& connection, io::stream& output);
  http2_session(const http2_session&) = delete;
  http2_session& operator=(const http2_session&) = delete;
  ~http2_session() = default;

  /// No stream may have been handled yet.
  void move_to(server_context& server, http2_connection& connection, io::stream& output);

  /// Oldest first. The owner removes those that have closed.
  [[nodiscard]] std::list<http2_stream>& streams() { return streams_; }

  /// True if the input was the frames of one new request and nothing else.
  bool receive(std::string_view input);
  /// Adds frames to the output until it has about that many bytes.
  void frame(std::size_t up_to_bytes);
  /// That call stopped for lack of room.
  [[nodiscard]] bool has_more() const { return paused_; }
  /// The client's flow control of that stream would let more of it be sent.
  [[nodiscard]] bool has_window(const http2_stream& which) const;

  /// `fields` are whole lines, as in HTTP/1.1. `Connection: close` announces the goodbye.
  void respond(const http2_stream& on, int status, std::string_view fields, bool has_body);
  /// The stream has another piece.
  void resume(const http2_stream& which);
  void reset(const http2_stream& which);
  /// The first of two GOAWAYs. The client is to send no more requests, but those on their way are handled.
  void announce_goodbye();
  [[nodiscard]] bool has_announced_goodbye() const { return announced_ms_.has_value(); }
  [[nodiscard]] bool goodbye_is_due(millis running_ms) const;
  /// Tells the client that no request after those received will be handled.
  void say_goodbye();
  void renew_allowance();

  /// Either side has ended it, and it has no more frames to send.
  [[nodiscard]] bool over() const;
  /// Why the connection must be reset, if it must.
  [[nodiscard]] std::optional<refusal> fault() const { return fault_; }

 private:
  struct callbacks;

  /// Null if the owner has removed it.
  http2_stream* find(std::int32_t id);
  /// False once the allowance is spent.
  bool spend(std::int64_t frames);
  void check(std::int64_t result);

  server_context* server_;
  http2_connection* connection_;
  io::stream* output_;
  std::list<http2_stream> streams_;
  std::unique_ptr<nghttp2_session, void (*)(nghttp2_session*)> session_;
  std::int64_t allowance_ = free_frames;
  std::optional<refusal> fault_;
  std::optional<millis> announced_ms_;    // the goodbye, by the loop's running time
  std::size_t newest_request_bytes_ = 0;  // of its frames, during receive()
  std::size_t room_bytes_ = 0;            // during frame()
  bool paused_ = false;
};

}  // namespace touchline::http
