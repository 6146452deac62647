#include "io/socket.h"

#include <linux/sockios.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <system_error>

namespace touchline::io {
namespace {

constexpr int ip_local_port_range = 51;  // newer than Debian 12's headers
constexpr int every_port = static_cast<int>(0xffff0000);

std::vector<socket_address> addresses_of(const endpoint& where, int flags) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* first = nullptr;
  if (getaddrinfo(where.host.c_str(), where.port.c_str(), &hints, &first) != 0) {
    return {};
  }
  std::vector<socket_address> found;
  for (const addrinfo* entry = first; entry != nullptr; entry = entry->ai_next) {
    socket_address& address = *found.emplace(entry->ai_family == AF_INET ? found.begin() : found.end());
    std::memcpy(&address.storage, entry->ai_addr, entry->ai_addrlen);
    address.size = entry->ai_addrlen;
  }
  freeaddrinfo(first);

  return found;
}

unique_fd tcp_socket(const socket_address& address) {
  unique_fd fd(socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (fd) {
    set_option(fd.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  }
  return fd;
}

bool bind_source(int fd, const std::string& host, sa_family_t family) {
  const auto source = numeric_address({host, "0"});
  if (!source) {
    errno = EADDRNOTAVAIL;
    return false;
  }
  if (source->storage.ss_family != family) {
    return true;
  }
  // The port is chosen at connect(), so that one port can be used toward many peers.
  set_option(fd, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
  return bind(fd, source->get(), source->size) == 0;
}

unique_fd listening_socket(const socket_address& address, bool shares_port, const std::string& name) {
  unique_fd fd = tcp_socket(address);
  if (fd) {
    set_option(fd.get(), SOL_SOCKET, SO_REUSEADDR, 1);
    set_option(fd.get(), SOL_SOCKET, SO_REUSEPORT, shares_port ? 1 : 0);
    set_option(fd.get(), IPPROTO_IPV6, IPV6_V6ONLY, 0);  // an IPv4 socket ignores it
  }
  if (!fd || bind(fd.get(), address.get(), address.size) != 0 || listen(fd.get(), listen_backlog) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot listen on " + name);
  }
  return fd;
}

}  // namespace

void unique_fd::reset(int fd) {
  if (fd_ >= 0) {
    close(fd_);
  }
  fd_ = fd;
}

unique_fd checked_fd(int fd, const std::string& what) {
  if (fd < 0) {
    throw std::system_error(errno, std::generic_category(), "cannot create " + what);
  }
  return unique_fd(fd);
}

endpoint split_endpoint(std::string_view text, std::string_view default_port) {
  std::string_view port = default_port;
  if (const auto colon = text.rfind(':'); colon != std::string_view::npos && !text.ends_with(']')) {
    port = text.substr(colon + 1);
    text = text.substr(0, colon);
  }
  if (text.starts_with('[') && text.ends_with(']')) {
    text = text.substr(1, text.size() - 2);
  }
  return {std::string(text), std::string(port)};
}

std::uint16_t socket_address::port() const {
  sockaddr_in prefix{};  // the port has the same place in both families
  std::memcpy(&prefix, &storage, sizeof prefix);
  return ntohs(prefix.sin_port);
}

std::string socket_address::host() const {
  std::array<char, NI_MAXHOST> text{};
  getnameinfo(get(), size, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST);
  return text.data();
}

std::optional<socket_address> numeric_address(const endpoint& where) {
  const auto found = addresses_of(where, AI_NUMERICHOST);
  return found.empty() ? std::nullopt : std::optional(found.front());
}

std::vector<socket_address> look_up(const endpoint& where) {
  return addresses_of(where, 0);
}

socket_address local_address(int fd) {
  socket_address address;
  getsockname(fd, reinterpret_cast<sockaddr*>(&address.storage), &address.size);
  return address;
}

unique_fd listen_on(const std::string& host_and_port) {
  const auto found = look_up(split_endpoint(host_and_port));
  if (found.empty()) {
    throw std::runtime_error("cannot listen on '" + host_and_port +
                             "': give an address of this machine, as host:port");
  }
  return listening_socket(found.front(), false, host_and_port);
}

unique_fd listen_beside(const unique_fd& first) {
  set_option(first.get(), SOL_SOCKET, SO_REUSEPORT, 1);
  const socket_address address = local_address(first.get());
  return listening_socket(address, true, "port " + std::to_string(address.port()));
}

unique_fd start_connect(const socket_address& to, const std::string& source_host) {
  unique_fd fd = tcp_socket(to);
  if (fd) {
    // Naming any range, even all ports, stops Linux 6.8 and later from trying every even port before the odd
    // ones, which makes each connect() slow once half of the ports toward one address are taken.
    set_option(fd.get(), IPPROTO_IP, ip_local_port_range, every_port);
  }
  if (!fd || (!source_host.empty() && !bind_source(fd.get(), source_host, to.storage.ss_family)) ||
      (connect(fd.get(), to.get(), to.size) != 0 && errno != EINPROGRESS)) {
    return {};
  }
  return fd;
}

void set_option(int fd, int level, int name, int value) {
  setsockopt(fd, level, name, &value, sizeof value);
}

void reset_at_close(int fd) {
  const linger at_once{.l_onoff = 1, .l_linger = 0};
  setsockopt(fd, SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
}

void acknowledge_now(int fd) {
  set_option(fd, IPPROTO_TCP, TCP_QUICKACK, 1);
}

std::optional<std::size_t> unacknowledged_bytes(int fd) {
  int bytes = 0;
  return ioctl(fd, SIOCOUTQ, &bytes) == 0 ? std::optional<std::size_t>(bytes) : std::nullopt;
}

}  // namespace touchline::io
