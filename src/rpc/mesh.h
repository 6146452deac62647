// The real transport: TLS 1.3 connections that prove each end's id, opened on demand and closed when idle.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "io/loop.h"
#include "rpc/link_keys.h"
#include "rpc/protocol.h"
#include "rpc/transport.h"
#include "util/bytes.h"

namespace touchline::rpc {

class mesh_network;

struct mesh_options {
  node_id self = 0;
  std::string listen;  // host:port. Outgoing connections come from the same host address.
  /// This node's. It dials under the first, and accepts any. A link under one that has gone is made again.
  std::function<std::span<const link_keys>()> keys;
  /// A peer that is not admitted gets no link, and loses those that it has.
  std::function<bool(node_id)> admits = [](node_id) { return true; };
  /// A message is dropped unless its sender may use the channel.
  std::function<bool(node_id, channel)> may_send = [](node_id, channel) { return true; };
  /// host:port, or nothing for a node that is not known yet.
  std::function<std::optional<std::string>(node_id)> address_of;
  /// The address at which this node's settings put it, which its hellos name by `address_hash`.
  std::uint64_t own_address = 0;
  /// The peer has moved away from this address. A process that names it may be on the old host, which still
  /// has the keys, so it is heard only if it answers a call to the peer's present address.
  std::function<bool(node_id, std::uint64_t address)> has_left = [](node_id, std::uint64_t) { return false; };
  /// Optional: holds each message this long before sending it, to rehearse distance on one host.
  std::function<millis(node_id)> delay_ms_to;
  /// Only nodes of one store exchange messages. `on_hello` hears every peer's, whichever it is.
  std::uint64_t store = 0;
  std::function<void(node_id, std::uint64_t store)> on_hello = [](node_id, std::uint64_t) {};
  std::uint16_t protocol = protocol_number;
  /// Long, since giving up on a busy peer and starting again only makes it busier.
  millis handshake_timeout_ms = 30'000;
};

inline std::uint64_t address_hash(std::string_view address) {
  return util::stable_hash(address);
}

/// Throws if it cannot listen.
std::unique_ptr<transport> make_mesh(io::loop& owner, const mesh_options& options);
/// The same links on any network, which does the listening.
std::unique_ptr<transport> make_mesh(util::scheduler& clock, std::unique_ptr<mesh_network> network,
                                     const mesh_options& options);

}  // namespace touchline::rpc
