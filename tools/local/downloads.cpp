#include "local/downloads.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <string>
#include <system_error>
#include <utility>

namespace touchline::local {
namespace {

int checked(int result) {
  if (result < 0) {
    throw std::system_error(errno, std::generic_category(), "a download could not be started");
  }
  return result;
}

}  // namespace

downloads::tcp_socket::tcp_socket(int fd) : fd_(checked(fd)) {}

downloads::tcp_socket::tcp_socket(tcp_socket&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}

downloads::tcp_socket::~tcp_socket() {
  close(fd_);
}

downloads::tcp_socket downloads::bound_to(ipv4_address address) {
  tcp_socket made(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const sockaddr_in own{.sin_family = AF_INET, .sin_addr = {htonl(address)}};
  checked(bind(made.fd(), reinterpret_cast<const sockaddr*>(&own), sizeof own));
  return made;
}

downloads::downloads(std::size_t count, ipv4_address server, ipv4_address client) {
  const tcp_socket listener = bound_to(server);
  sockaddr listening{};
  socklen_t size = sizeof listening;
  checked(listen(listener.fd(), 1));
  checked(getsockname(listener.fd(), &listening, &size));
  while (senders_.size() < count) {
    checked(connect(receivers_.emplace_back(bound_to(client)).fd(), &listening, size));
    senders_.emplace_back(accept4(listener.fd(), nullptr, nullptr, SOCK_CLOEXEC));
  }
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

void downloads::run(const std::stop_token& stop) {
  constexpr std::chrono::milliseconds period(2);  // the sockets' buffers last far longer
  std::string block(1 << 20, '\0');
  while (!stop.stop_requested()) {
    for (std::size_t index = 0; index < senders_.size(); ++index) {
      send(senders_[index].fd(), block.data(), block.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
      const ssize_t got = recv(receivers_[index].fd(), block.data(), block.size(), MSG_DONTWAIT | MSG_TRUNC);
      bytes_ += static_cast<std::uint64_t>(std::max<ssize_t>(got, 0));
    }
    std::this_thread::sleep_for(period);
  }
}

}  // namespace touchline::local
