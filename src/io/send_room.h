// How much a TCP socket would take now, so that no more than that need be encrypted.
#pragma once

#include <cstddef>

namespace touchline::io {

/// An estimate, by the socket's buffer and its limit on unsent bytes. It costs three system calls.
std::size_t send_room(int fd);

}  // namespace touchline::io
