#include "io/port_probe.h"

#include <poll.h>

#include <cerrno>

#include "io/name_cache.h"

namespace touchline::io {

bool refuses_connections(const endpoint& where, std::chrono::milliseconds timeout) {
  const auto addresses = name_cache::shared().find(where);
  if (addresses.empty()) {
    return false;
  }
  const unique_fd socket = start_connect(addresses.front(), {});
  int error = socket ? 0 : errno;
  socklen_t size = sizeof error;
  if (pollfd connected{.fd = socket.get(), .events = POLLOUT};
      socket && ::poll(&connected, 1, static_cast<int>(timeout.count())) == 1) {
    ::getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error, &size);
  }
  return error == ECONNREFUSED;
}

}  // namespace touchline::io
