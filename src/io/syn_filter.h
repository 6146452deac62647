// Turns callers away at the least cost there is: the kernel drops their SYNs, and sends nothing back.
#pragma once

#include <cstdint>

namespace touchline::io {

/// From now on that share of the SYNs for a listening socket pass, at random. Open connections are untouched.
void let_in(int listening, double share);
/// Since it began to listen, by that or for a full backlog.
std::uint64_t callers_ignored(int listening);

}  // namespace touchline::io
