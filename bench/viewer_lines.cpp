// Gives each viewer a line of its own, whichever server it watches. The kernel paces every connection that
// the server accepts, so its sockets fill and it sends a little at a time, as it does to a distant viewer.
// There is no delay and no loss.
//
// It is loaded with LD_PRELOAD. TOUCHLINE_BENCH_LINE holds the rate in bytes a second, and then a core of the
// viewers': a process that may run there is not the server, and is left alone.
#include <sched.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <cstdlib>
#include <cstring>

namespace {

constexpr std::uint64_t unlimited = ~std::uint64_t{0};

const std::uint64_t line_rate = [] {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no thread has started yet
  const char* setting = std::getenv("TOUCHLINE_BENCH_LINE");
  cpu_set_t allowed{};
  if (setting == nullptr || sched_getaffinity(0, sizeof allowed, &allowed) != 0) {
    return unlimited;
  }
  char* core = nullptr;
  const std::uint64_t rate = std::strtoull(setting, &core, 10);
  return CPU_ISSET(std::strtol(core, nullptr, 10), &allowed) ? unlimited : rate;
}();

int pace(int fd, std::uint64_t rate) {
  rate = std::min(rate, line_rate);
  return static_cast<int>(syscall(SYS_setsockopt, fd, SOL_SOCKET, SO_MAX_PACING_RATE, &rate, sizeof rate));
}

}  // namespace

/// Connections inherit their listener's pace.
extern "C" int listen(int fd, int n) {
  pace(fd, unlimited);
  return static_cast<int>(syscall(SYS_listen, fd, n));
}

/// A server that paces by itself cannot exceed the line.
extern "C" int setsockopt(int fd, int level, int optname, const void* optval, socklen_t optlen) {
  if (level == SOL_SOCKET && optname == SO_MAX_PACING_RATE && optlen == sizeof(std::uint64_t)) {
    std::uint64_t rate = 0;
    std::memcpy(&rate, optval, sizeof rate);
    return pace(fd, rate);
  }
  return static_cast<int>(syscall(SYS_setsockopt, fd, level, optname, optval, optlen));
}
