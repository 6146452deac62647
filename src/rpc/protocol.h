// The number of the protocol between nodes. Nodes with different numbers refuse each other, so no code has to
// understand another release's messages.
#pragma once

#include <cstdint>

namespace touchline::rpc {

/// Raise it in any release whose messages, or whose records in etcd, the release before would misread.
/// Releases up to 0.7.0 had number 1.
constexpr std::uint16_t protocol_number = 2;

}  // namespace touchline::rpc
