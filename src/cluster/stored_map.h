// What the cluster map in etcd requires of the nodes that use it.
//
// An origin of another protocol gets no links, but can still reach etcd, and would declare dead all those
// that it cannot hear. So the map records the protocol of the origins that govern it. The number only rises.
#pragma once

#include <cstdint>
#include <string>

#include "cluster/map.pb.h"
#include "rpc/protocol.h"

namespace touchline::cluster {

/// In `cluster_map::requirements`: every node has been seen to have the keys that wrap content keys.
constexpr std::uint64_t wrapping_keys_required = 1;

/// The protocol stands above the bits that release 0.7.0 used, so that release refuses the map too.
constexpr std::uint64_t requirement_of(std::uint64_t protocol) {
  return protocol << 16U;
}

inline bool has_own_protocol(const cluster_map& map) {
  return map.requirements() >= requirement_of(rpc::protocol_number);
}

inline void set_own_protocol(cluster_map& map) {
  map.set_requirements(requirement_of(rpc::protocol_number) | (map.requirements() & wrapping_keys_required));
}

/// False if it is corrupt, or of a later protocol. Release 0.7.0 stored a zero byte in front.
inline bool parse_stored(const std::string& stored, cluster_map& map) {
  return map.ParseFromString(stored.substr(stored.starts_with('\0') ? 1 : 0)) &&
         map.requirements() < requirement_of(rpc::protocol_number + 1);
}

}  // namespace touchline::cluster
