// Invariants, checked in every build. A broken one stops the process, since the cluster survives a node that
// has died and not one that answers from a state it cannot explain.
// Assert only what this program's own code guarantees. Whatever a client, a peer or a disk supplies is
// checked and refused, or one bad message could stop every node.
#pragma once

#include <source_location>

namespace touchline::util {

[[noreturn]] void assertion_failed(const char* condition,
                                   std::source_location where = std::source_location::current());

}  // namespace touchline::util

#define TOUCHLINE_ASSERT(condition) ((condition) ? void() : ::touchline::util::assertion_failed(#condition))
