// The response to GET {n}.m4s?stream=1, which carries a segment's parts as they are made.
//
// Each part is a segment_request of its own, so it is written under a lease of its own, and waits its turn
// like any other. Once the head has gone, this object stands in for those requests' connection. Whatever
// would have refused or redirected one of them breaks the body off, and the player asks its next URL.
//
// Invariant: the receipt follows the last part, and only if every part has shown that sponsor.
#pragma once

#include <memory>

#include "edge/delivery/parts_sent.h"
#include "http/body_source.h"
#include "http/response_handle.h"
#include "sessions/session_store.h"
#include "util/scheduler.h"
#include "util/wait_list.h"

namespace touchline::edge {

class segment_stream final : public http::body_source, http::responder {
 public:
  class owner {
   public:
    virtual ~owner() = default;
    /// The socket has taken the last piece, and the request that waited for that may go on.
    virtual void stream_drained(util::wait_id request) = 0;
  };

  /// What the parts so far have shown.
  struct progress {
    parts_sent parts;
    std::uint16_t next_part = 1;
    std::optional<sessions::preferences> chosen;  // of the newest
    std::optional<impression> earned;             // if it ends here
    bool had_plain = false;
  };

  segment_stream(util::scheduler& clock, owner& handler, millis wait_ends_ms)
      : clock_(clock), owner_(handler), wait_ends_ms_(wait_ends_ms) {}

  /// Makes the response that has the first part the start of this stream.
  static void begin(const std::shared_ptr<segment_stream>& stream, http::response& start);
  /// For each later piece.
  void write(const http::body_piece& piece);
  /// In place of a 204. It shows the player that this machine is alive.
  void write_filler();
  void resume_with(util::wait_id request) { draining_ = request; }

  /// Of the `wait` that the player asked for.
  [[nodiscard]] millis wait_ends_ms() const { return wait_ends_ms_; }
  [[nodiscard]] bool begun() const { return state_ != state::unanswered; }
  /// Its head has gone, and its end has not.
  [[nodiscard]] bool under_way() const { return state_ == state::under_way; }
  /// For the requests of the later pieces.
  [[nodiscard]] http::response_handle reply() { return {*this, 0}; }

  void proceed(http::body_writer to) override;
  void stop() noexcept override { state_ = state::ended; }

  progress sent;

 private:
  enum class state : std::uint8_t { unanswered, under_way, ended };

  [[nodiscard]] bool serves(std::uint64_t /*serial*/) const override { return under_way(); }
  [[nodiscard]] millis now_ms() const override { return clock_.now_ms(); }
  [[nodiscard]] millis arrived_ms() override { return now_ms(); }
  [[nodiscard]] millis completed_ms() override { return now_ms(); }
  [[nodiscard]] bool client_gone() const override { return !under_way(); }
  [[nodiscard]] millis probe_client() override { return now_ms(); }
  void respond(const http::response& /*refusal*/) override { abort(); }
  void abort() override;

  util::scheduler& clock_;
  owner& owner_;
  millis wait_ends_ms_;
  http::body_writer writer_;
  util::wait_id draining_ = 0;
  state state_ = state::unanswered;
};

}  // namespace touchline::edge
