#include "io/tcp_info.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>

namespace touchline::io {
namespace {

tcp_info info_of(int fd) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(fd, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

millis window_closed_ms(int fd) {
  const tcp_info info = info_of(fd);
  return info.tcpi_unacked == 0 && info.tcpi_snd_wnd < info.tcpi_snd_mss ? info.tcpi_last_data_sent : 0;
}

millis least_round_trip_ms(int fd) {
  const tcp_info info = info_of(fd);
  // Before its first sample the least is the largest number, and the smoothed one is 0.
  return std::min(info.tcpi_min_rtt, info.tcpi_rtt) / 1000;
}

}  // namespace touchline::io
