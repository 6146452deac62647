// What the kernel knows of a TCP connection. Apart from socket.h, since it needs the kernel's own TCP header,
// which clashes with the C library's.
#pragma once

#include "util/types.h"

namespace touchline::io {

/// The shortest round trip that the kernel has seen on the connection in the last five minutes.
millis least_round_trip_ms(int fd);
/// For how long the peer's receive window has let nothing be sent, because its program is not reading. A full
/// link leaves the window open, so that gives 0.
millis window_closed_ms(int fd);

}  // namespace touchline::io
