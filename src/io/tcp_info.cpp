#include "io/tcp_info.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <cmath>

namespace touchline::io {
namespace {

// Values of `tcpi_state`, which only the C library's header names.
constexpr std::uint8_t established = 1;
constexpr std::uint8_t syn_sent = 2;
constexpr std::uint8_t close_wait = 8;

tcp_info info_of(int fd) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(fd, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

bool is_window_closed(const tcp_info& info) {
  return info.tcpi_unacked == 0 && info.tcpi_snd_wnd < info.tcpi_snd_mss;
}

}  // namespace

bool is_connecting(int fd) {
  return info_of(fd).tcpi_state == syn_sent;
}

bool peer_has_closed(int fd) {
  return info_of(fd).tcpi_state != established;
}

bool is_backlogged(int fd) {
  const tcp_info info = info_of(fd);
  return info.tcpi_notsent_bytes > 0 || info.tcpi_lost > 0 || info.tcpi_retransmits > 0;
}

sending_time sending_time_of(int fd) {
  const tcp_info info = info_of(fd);
  return {.busy_us = info.tcpi_busy_time,
          .not_reading_us = info.tcpi_rwnd_limited,
          .not_reading = is_window_closed(info)};
}

millis round_trip_bound_ms(int fd) {
  const tcp_info info = info_of(fd);
  return (millis{info.tcpi_rtt} + 4 * millis{info.tcpi_rttvar}) / 1000 + 1;
}

millis acknowledgement_due_in_ms(int fd) {
  return std::max<millis>(round_trip_bound_ms(fd) - info_of(fd).tcpi_last_data_sent, 0);
}

millis ms_since_input(int fd) {
  constexpr millis longest_kernel_tick_ms = 10;
  return std::max<millis>(info_of(fd).tcpi_last_data_recv - longest_kernel_tick_ms, 0);
}

void cap_pace(int fd, std::optional<double> bytes_per_ms) {
  const std::uint64_t per_second = bytes_per_ms ? std::llround(*bytes_per_ms * 1000) : ~std::uint64_t{0};
  setsockopt(fd, SOL_SOCKET, SO_MAX_PACING_RATE, &per_second, sizeof per_second);
}

std::optional<tcp_progress> progress_of(int fd) {
  const tcp_info info = info_of(fd);
  if (info.tcpi_state != established && info.tcpi_state != close_wait) {
    return std::nullopt;
  }
  const bool window_closed = is_window_closed(info);
  return tcp_progress{.acknowledged_bytes = info.tcpi_bytes_acked,
                      .retransmits = info.tcpi_total_retrans,
                      .packet_bytes = info.tcpi_snd_mss,
                      // Before its first sample the least is the largest number, and the smoothed one is 0.
                      .least_round_trip_ms = std::min(info.tcpi_min_rtt, info.tcpi_rtt) / 1000,
                      .not_reading_ms = window_closed ? info.tcpi_last_data_sent : 0,
                      .stuck = info.tcpi_unacked == 0 && info.tcpi_notsent_bytes > 0 && !window_closed,
                      .packets_sent = info.tcpi_data_segs_out,
                      .out_of_order_bytes = std::size_t{info.tcpi_sacked} * info.tcpi_snd_mss,
                      .window_packets = info.tcpi_snd_cwnd,
                      .round_trip_ms = info.tcpi_rtt / 1000};
}

}  // namespace touchline::io
