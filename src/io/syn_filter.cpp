#include "io/syn_filter.h"

#include <linux/filter.h>
#include <linux/sock_diag.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>
#include <cstdint>
#include <system_error>

#include "io/socket.h"
#include "util/assert.h"
#include "util/log.h"

namespace touchline::io {

void let_in(int listening, double share) {
  TOUCHLINE_ASSERT(share >= 0 && share <= 1);
  if (share == 1) {
    set_option(listening, SOL_SOCKET, SO_DETACH_FILTER, 0);
    return;
  }
  // A TCP socket's filter sees the packet from its TCP header. Accepted sockets inherit it, and get no SYNs.
  constexpr std::uint32_t flags_offset = 13;
  std::array<sock_filter, 7> program{{
      {BPF_LD | BPF_B | BPF_ABS, 0, 0, flags_offset},
      {BPF_ALU | BPF_AND | BPF_K, 0, 0, TH_SYN | TH_ACK},
      {BPF_JMP | BPF_JEQ | BPF_K, 0, 2, TH_SYN},
      {BPF_LD | BPF_W | BPF_ABS, 0, 0, static_cast<std::uint32_t>(SKF_AD_OFF + SKF_AD_RANDOM)},
      {BPF_JMP | BPF_JGE | BPF_K, 1, 0, static_cast<std::uint32_t>(share * UINT32_MAX)},
      {BPF_RET | BPF_K, 0, 0, UINT32_MAX},  // keep
      {BPF_RET | BPF_K, 0, 0, 0},           // drop
  }};
  const sock_fprog filter{program.size(), program.data()};
  if (setsockopt(listening, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter) != 0) {
    log::warn("cannot limit new connections", {{"cause", std::generic_category().message(errno)}});
  }
}

std::uint64_t callers_ignored(int listening) {
  std::array<std::uint32_t, SK_MEMINFO_VARS> figures{};
  socklen_t size = sizeof figures;
  getsockopt(listening, SOL_SOCKET, SO_MEMINFO, figures.data(), &size);
  return figures[SK_MEMINFO_DROPS];
}

}  // namespace touchline::io
