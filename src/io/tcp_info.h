// What the kernel knows of a TCP connection. Apart from socket.h, since it needs the kernel's own TCP header,
// which clashes with the C library's.
#pragma once

#include "util/types.h"

namespace touchline::io {

/// Its SYN has had no answer yet.
bool is_connecting(int fd);
/// The kernel has had the peer's FIN or reset, whether or not what came before it has been read.
bool peer_has_closed(int fd);
/// It holds bytes that it could not send yet, or that it is sending again.
bool is_backlogged(int fd);
/// The kernel's estimate of the round trip, and four times its variation (RFC 6298), rounded up.
millis round_trip_bound_ms(int fd);
/// At least this long ago the kernel last got data from the peer, whether or not it has been read, or the
/// connection accepted. The kernel counts it in ticks, so the wall clock plays no part.
millis ms_since_input(int fd);
/// The shortest round trip that the kernel has seen on the connection in the last five minutes.
millis least_round_trip_ms(int fd);
/// For how long the peer's receive window has let nothing be sent, because its program is not reading. A full
/// link leaves the window open, so that gives 0.
millis window_closed_ms(int fd);

}  // namespace touchline::io
