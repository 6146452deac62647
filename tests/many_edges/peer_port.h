// What lies under one node's real mesh: its connections to other nodes, as simulated TCP with a TLS
// handshake.
#pragma once

#include "many_edges/packet_network.h"
#include "rpc/mesh_network.h"

namespace touchline::testing {

struct peer_port_counts {
  std::array<std::uint64_t, rpc::channels.size()> frames{};  // written, by the channel's rank
  std::uint64_t dials = 0;
  std::int64_t links = 0;  // open now
};

class peer_port {
 public:
  /// The way from this node to the one at that address, and its port.
  using router = std::function<std::pair<tcp_socket::route, peer_port*>(const std::string& address)>;

  peer_port(fake_world& world, node_id node, router route_to);

  /// For rpc::make_mesh. The port must outlive it.
  std::unique_ptr<rpc::mesh_network> network();

  peer_port_counts counts;

 private:
  class connection;
  class dialer;
  class whole_network;

  /// The connection gets a turn when the node's loop next has one.
  void wake(std::shared_ptr<connection> which);
  void serve();
  void flush();

  fake_world& world_;
  fake_world::node& node_;
  router route_to_;
  tcp_socket::listener listener_;
  std::function<void(const rpc::mesh_network::answerer&)> on_call_;
  std::vector<std::shared_ptr<connection>> readable_;
  std::vector<std::shared_ptr<connection>> unflushed_;
  util::timer turn_{node_};
};

}  // namespace touchline::testing
