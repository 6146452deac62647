// What the kernel knows of a TCP connection. Apart from socket.h, since it needs the kernel's own TCP header,
// which clashes with the C library's.
#pragma once

#include <cstdint>
#include <optional>

#include "util/types.h"

namespace touchline::io {

/// Its SYN has had no answer yet.
bool is_connecting(int fd);
/// The kernel has had the peer's FIN or reset, whether or not what came before it has been read.
bool peer_has_closed(int fd);
/// It holds bytes that it could not send yet, or that it is sending again.
bool is_backlogged(int fd);
/// The times are since the connection began.
struct sending_time {
  std::uint64_t busy_us = 0;         // it had bytes to send
  std::uint64_t not_reading_us = 0;  // and the peer's program was not taking them
  bool not_reading = false;          // at this moment

  /// For most of the time since then, or now if the kernel has counted no time in between.
  [[nodiscard]] bool reader_set_pace_since(const sending_time& start) const {
    return busy_us == start.busy_us ? not_reading
                                    : 2 * (not_reading_us - start.not_reading_us) > busy_us - start.busy_us;
  }
};
sending_time sending_time_of(int fd);
/// The kernel's estimate of the round trip, and four times its variation (RFC 6298), rounded up.
millis round_trip_bound_ms(int fd);
/// What is left of that since the kernel last sent data, whether new or repeated.
millis acknowledgement_due_in_ms(int fd);
/// At least this long ago the kernel last got data from the peer, whether or not it has been read, or the
/// connection accepted. The kernel counts it in ticks, so the wall clock plays no part.
millis ms_since_input(int fd);

struct tcp_progress {
  // These two are since the connection began.
  std::uint64_t acknowledged_bytes = 0;
  std::uint32_t retransmits = 0;
  std::uint32_t packet_bytes = 0;  // the most that one carries
  millis least_round_trip_ms = 0;  // of the last five minutes
  /// For how long the peer's receive window has let nothing be sent, because its program is not reading. A
  /// full link leaves the window open, so that gives 0.
  millis not_reading_ms = 0;
  /// It has bytes to send and none on their way, as when this host's own queue has refused them.
  bool stuck = false;
  std::uint32_t packets_sent = 0;  // since the connection began, repeats included
  /// Acknowledged selectively, beyond a packet that is missing.
  std::size_t out_of_order_bytes = 0;
  std::uint32_t window_packets = 0;  // TCP's congestion window
  millis round_trip_ms = 0;          // smoothed
};
/// Nothing if the connection has ended.
std::optional<tcp_progress> progress_of(int fd);

/// The kernel spaces its packets so as not to pass that speed. With no value, TCP alone decides.
void cap_pace(int fd, std::optional<double> bytes_per_ms);

}  // namespace touchline::io
