// A response body that is made while it is sent, so that its length is not known at the start.
//
// The server pulls. It asks for a piece only once the socket has taken the last, so a client that does not
// read holds one piece at most. A body ends in exactly one way: by the source's last piece, by the source's
// abort(), or by the server's stop().
#pragma once

#include "http/messages.h"

namespace touchline::http {

/// Its bytes are `body`, `chain` and `after`, and there may be none. The other members are those of
/// `response`.
struct body_piece {
  std::string_view body;
  buffer_chain chain;
  std::string_view after;  // copied, as `body` is
  bool last = false;
  std::function<void()> on_delivered;  // of this piece, and so of all before it
  std::function<millis()> expires_ms;
};

/// A cheap, copyable handle on a body that is being sent. It must not outlive its server. Once the body has
/// ended, its calls do nothing.
class body_writer {
 public:
  /// What stands behind it: an exchange, or a simulated client.
  class target {
   public:
    virtual ~target() = default;

    [[nodiscard]] virtual bool streams(std::uint64_t serial) const = 0;
    virtual void write(const body_piece& piece) = 0;
    virtual void abort() = 0;
  };

  body_writer() = default;
  body_writer(target& to, std::uint64_t serial) : target_(&to), serial_(serial) {}

  [[nodiscard]] bool open() const { return target_ != nullptr && target_->streams(serial_); }
  /// Once for each proceed(). The piece counts against the send window, but does not wait for it.
  void write(const body_piece& piece) const {
    if (open()) {
      target_->write(piece);
    }
  }
  /// At any time. The client is made to see that the body is incomplete.
  void abort() const {
    if (open()) {
      target_->abort();
    }
  }

 private:
  target* target_ = nullptr;
  std::uint64_t serial_ = 0;
};

class body_source {
 public:
  virtual ~body_source() = default;

  /// Write the next piece, now or within `hold_timeout_ms`. It is never called from inside respond() or
  /// write().
  virtual void proceed(body_writer to) = 0;
  /// No more is wanted: the client has gone, has broken a limit or asked with HEAD, or a piece has expired.
  /// It can be called from inside respond() or write().
  virtual void stop() noexcept = 0;
};

}  // namespace touchline::http
