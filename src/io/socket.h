// File descriptors and TCP sockets: the few system calls that the rest of the layer builds on.
// Every descriptor is non-blocking and closed on exec.
#pragma once

#include <sys/socket.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "util/types.h"

namespace touchline::io {

constexpr int listen_backlog = 65535;  // the kernel lowers it to net.core.somaxconn

class unique_fd {
 public:
  unique_fd() = default;
  explicit unique_fd(int fd) : fd_(fd) {}
  unique_fd(unique_fd&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  unique_fd& operator=(unique_fd&& other) noexcept {
    reset(std::exchange(other.fd_, -1));
    return *this;
  }
  ~unique_fd() { reset(); }

  [[nodiscard]] int get() const { return fd_; }
  explicit operator bool() const { return fd_ >= 0; }
  void reset(int fd = -1);

 private:
  int fd_ = -1;
};

/// Takes the result of a call that makes a descriptor. Throws if it failed.
unique_fd checked_fd(int fd, const std::string& what);

struct endpoint {
  std::string host;  // an IPv6 address has no brackets
  std::string port;
};
/// Splits `host:port`, `[v6]:port`, or either without its port.
endpoint split_endpoint(std::string_view text, std::string_view default_port = "0");

struct socket_address {
  sockaddr_storage storage{};
  socklen_t size = sizeof storage;

  [[nodiscard]] const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
  [[nodiscard]] std::uint16_t port() const;
  [[nodiscard]] std::string host() const;
};

/// Nothing if the host is a name.
std::optional<socket_address> numeric_address(const endpoint& where);
/// IPv4 first. It blocks while a name is looked up.
std::vector<socket_address> look_up(const endpoint& where);
socket_address local_address(int fd);

/// `[::]` takes IPv4 too. Throws if it cannot listen. Accepted sockets inherit TCP_NODELAY.
unique_fd listen_on(const std::string& host_and_port);
/// Another socket on the same address. The kernel deals callers out among them. The first was bound alone, so
/// this cannot join another process's sockets, and no listen_on() can join these.
unique_fd listen_beside(const unique_fd& first);
/// Starts to connect, from `source_host` unless that is empty. On failure, errno says why.
unique_fd start_connect(const socket_address& to, const std::string& source_host);

void set_option(int fd, int level, int name, int value);
/// Closing will drop what is unsent and reset the connection, which leaves no TIME_WAIT behind.
void reset_at_close(int fd);

/// Sends the acknowledgement that the kernel is delaying, if there is one.
void acknowledge_now(int fd);
/// What the kernel has taken for sending, and the peer has not acknowledged. Nothing if it cannot say.
std::optional<std::size_t> unacknowledged_bytes(int fd);

}  // namespace touchline::io
