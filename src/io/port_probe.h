// Whether anything listens on a port, asked from outside.
#pragma once

#include <chrono>

#include "io/socket.h"

namespace touchline::io {

/// Only a refusal shows that nothing runs there. Any other failure may be the network's. It blocks.
bool refuses_connections(const endpoint& where, std::chrono::milliseconds timeout);

}  // namespace touchline::io
