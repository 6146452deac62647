// Drives a loop from a test, and talks to servers on it as a bare TCP client would.
#pragma once

#include <fmt/format.h>
#include <poll.h>

#include <array>
#include <functional>
#include <string>

#include "io/loop.h"
#include "io/socket.h"
#include "util/bytes.h"

namespace touchline::harness {

/// False if it has not come true in time.
inline bool run_until(io::loop& events, const std::function<bool()>& done, millis timeout_ms = 20'000) {
  const millis deadline_ms = events.now_ms() + timeout_ms;
  while (!done()) {
    if (events.now_ms() > deadline_ms) {
      return false;
    }
    events.after(1, [&events] { events.stop(); });
    events.run();
  }
  return true;
}

inline void run_for(io::loop& events, millis duration_ms) {
  events.after(duration_ms, [&events] { events.stop(); });
  events.run();
}

/// A loopback address that no other test is likely to use.
inline std::string private_host() {
  const auto bits = util::random_u64();
  return fmt::format("127.{}.{}.{}", 100 + (bits % 100), (bits >> 8) % 256, 1 + ((bits >> 16) % 250));
}

inline std::size_t count_of(std::string_view part, std::string_view text) {
  std::size_t count = 0;
  for (auto at = text.find(part); at != std::string_view::npos; at = text.find(part, at + 1)) {
    ++count;
  }
  return count;
}

class raw_client {
 public:
  raw_client(io::loop& events, const std::string& host_and_port)
      : loop_(events), socket_(io::start_connect(look_up(io::split_endpoint(host_and_port)).at(0), "")) {
    pollfd connected{.fd = socket_.get(), .events = POLLOUT};
    poll(&connected, 1, 5000);
  }

  /// Stops early if the server resets the connection.
  void send(std::string_view bytes) {
    run_until(loop_, [&] {
      const ssize_t sent = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
      bytes.remove_prefix(sent > 0 ? sent : 0);
      return bytes.empty() || (sent < 0 && errno != EAGAIN);
    });
  }

  /// Each returns everything received so far.
  const std::string& receive_until(std::string_view wanted) {
    run_until(loop_, [&] { return drain() || received_.find(wanted) != std::string::npos; });
    return received_;
  }
  const std::string& receive_all() {
    run_until(loop_, [&] { return drain(); });
    return received_;
  }

  [[nodiscard]] std::size_t unacknowledged_bytes() const {
    return io::unacknowledged_bytes(socket_.get()).value();
  }

  /// True once the server has closed.
  bool drain() {
    std::array<char, 65536> buffer{};
    ssize_t got = 0;
    while ((got = recv(socket_.get(), buffer.data(), buffer.size(), 0)) > 0) {
      received_.append(buffer.data(), got);
    }
    return got == 0 || errno != EAGAIN;
  }

  [[nodiscard]] int fd() const { return socket_.get(); }
  void finish_sending() const { shutdown(socket_.get(), SHUT_WR); }

  /// Closes the sending side, and waits for the server to end the connection.
  bool hang_up_is_met_by_a_reset() {
    finish_sending();
    ssize_t got = 0;
    run_until(loop_, [&, byte = char{}]() mutable {
      got = recv(socket_.get(), &byte, 1, 0);
      return got == 0 || (got < 0 && errno != EAGAIN);
    });
    return got < 0 && errno == ECONNRESET;
  }

  void close() { socket_.reset(); }

 private:
  io::loop& loop_;
  io::unique_fd socket_;
  std::string received_;
};

}  // namespace touchline::harness
