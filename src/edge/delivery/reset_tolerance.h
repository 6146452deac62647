// A reset is the only way to take back a segment that the kernel has, and it stops some players for good.
// journal/bugs/stale-choices-crossed-a-full-link.md has what each did.
#pragma once

#include "http/messages.h"

namespace touchline::edge {

/// When a player survives a reset, and asks for the segment again.
enum class reset_tolerance : std::uint8_t {
  always,
  before_first_byte,  // it parses a segment as it comes
  never,              // it also skips the segment, or hangs if the network loses the reset
};

/// Of a stock player. One that asks with `wait` follows the failover rules, and always does.
reset_tolerance reset_tolerance_of(const http::request& request);

}  // namespace touchline::edge
