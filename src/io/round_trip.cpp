#include "io/round_trip.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>

namespace touchline::io {

millis least_round_trip_ms(int fd) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(fd, IPPROTO_TCP, TCP_INFO, &info, &size);
  // Before its first sample the least is the largest number, and the smoothed one is 0.
  return std::min(info.tcpi_min_rtt, info.tcpi_rtt) / 1000;
}

}  // namespace touchline::io
