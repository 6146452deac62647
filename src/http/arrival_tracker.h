// When a connection's current request reached this host, which can be long before the process reads it.
//
// The kernel says how long ago the socket's newest bytes came. That dates a request that was read whole and
// alone, and is only asked if the handler wants to know and the loop did not see it come. For one that was
// not:
// - one that is read in pieces is dated when its first piece is read, or after a stall, just before that;
// - one that has others behind it, or had one in front, is dated by when the socket was last seen empty
//   before its own first byte was read;
// - the first on a TLS connection also waited for as long as the client's hello lay unread.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "io/tcp_info.h"

namespace touchline::http {

class arrival_tracker {
 public:
  void client_hello_read(int fd) { handshake_delay_ms_ = io::ms_since_input(fd); }

  /// A request may begin in what is read next, which came no earlier than `since_ms`. If that has filled the
  /// socket, reading lets more come, and the kernel then knows only of those.
  void before_read(int fd, millis since_ms, millis now_ms) {
    unread_since_ms_ =
        now_ms - since_ms > stall_ms ? std::optional(now_ms - io::ms_since_input(fd)) : std::nullopt;
  }

  /// This many bytes are kept for requests that have not begun. Any that are new came no earlier than this.
  void input_left_over(std::size_t bytes, millis since_ms) {
    if (!left_over_.empty() && (left_over_.back().end >= bytes || left_over_.size() == max_dated_reads)) {
      left_over_.back().end = bytes;
    } else if (bytes > 0) {
      left_over_.push_back({bytes, since_ms});
    }
  }

  /// This many bytes have been parsed.
  void input_used(std::size_t bytes) {
    std::erase_if(left_over_, [bytes](const dated_read& each) { return each.end <= bytes; });
    for (dated_read& each : left_over_) {
      each.end -= bytes;
    }
  }

  /// `earliest_ms` is given if more than this request was read.
  void request_began(std::optional<millis> earliest_ms, millis now_ms) {
    pipelined_ = !left_over_.empty();
    first_bytes_ms_ = pipelined_ ? left_over_.front().since_ms : earliest_ms;
    if (!first_bytes_ms_) {
      first_bytes_ms_ = unread_since_ms_;
    }
    extra_wait_ms_ = std::exchange(handshake_delay_ms_, 0);
    bytes_read(now_ms);
  }

  /// The loop saw the current request come, so the kernel need not be asked.
  void request_seen(millis at_ms) {
    last_bytes_ms_ = at_ms;
    kernel_queried_ = true;
  }

  /// More of the current request has been read.
  void bytes_read(millis now_ms) {
    last_bytes_ms_ = now_ms;
    kernel_queried_ = false;
  }

  [[nodiscard]] millis first_bytes_ms(int fd, millis now_ms) {
    if (!first_bytes_ms_) {
      first_bytes_ms_ = last_bytes_ms(fd, now_ms);
    }
    return *first_bytes_ms_ - extra_wait_ms_;
  }

  [[nodiscard]] millis last_bytes_ms(int fd, millis now_ms) {
    if (!std::exchange(kernel_queried_, true)) {
      last_bytes_ms_ = std::min(last_bytes_ms_, now_ms - io::ms_since_input(fd));
    }
    return last_bytes_ms_;
  }

  [[nodiscard]] millis hello_unread_ms() const { return extra_wait_ms_; }

  /// The current request was read while an earlier one on its connection had yet to be answered.
  [[nodiscard]] bool pipelined() const { return pipelined_; }

 private:
  struct dated_read {
    std::size_t end = 0;  // of its bytes, among those that are kept
    millis since_ms = 0;
  };

  /// A shorter wait is not worth a system call.
  static constexpr millis stall_ms = 100;
  /// Later reads share the date of the last of these, which errs early.
  static constexpr std::size_t max_dated_reads = 32;

  std::optional<millis> first_bytes_ms_;
  std::optional<millis> unread_since_ms_;
  std::vector<dated_read> left_over_;  // oldest first
  millis last_bytes_ms_ = 0;
  millis handshake_delay_ms_ = 0;
  millis extra_wait_ms_ = 0;
  bool kernel_queried_ = false;
  bool pipelined_ = false;
};

}  // namespace touchline::http
