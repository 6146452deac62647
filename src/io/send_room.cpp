#include "io/send_room.h"

#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstdint>

#include "io/tls_records.h"

namespace touchline::io {
namespace {

std::size_t ask_kernel(int fd) {
  std::array<std::uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof memory;
  getsockopt(fd, SOL_SOCKET, SO_MEMINFO, memory.data(), &size);
  std::int64_t room = std::int64_t{memory[SK_MEMINFO_SNDBUF]} - memory[SK_MEMINFO_WMEM_QUEUED];

  std::uint32_t most_unsent = 0;  // 0 is no limit
  size = sizeof most_unsent;
  getsockopt(fd, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &most_unsent, &size);
  if (int unsent = 0; most_unsent != 0 && ioctl(fd, SIOCOUTQNSD, &unsent) == 0) {
    room = std::min(room, std::int64_t{most_unsent} - unsent);
  }
  return static_cast<std::size_t>(std::max<std::int64_t>(room, 0));
}

}  // namespace

std::size_t send_room::batch_of(int fd, std::size_t bytes) {
  if (bytes <= unasked_bytes) {
    return bytes;
  }
  bytes = std::min(bytes, largest_batch_bytes);
  if (known_bytes_ < bytes && !std::exchange(just_asked_, true)) {
    known_bytes_ = ask_kernel(fd);
  }
  return std::min(
      bytes, std::max<std::size_t>(known_bytes_ / max_record_content_bytes, 1) * max_record_content_bytes);
}

}  // namespace touchline::io
