// An origin and an edge, put together from the same parts as in origin/node.cpp and edge/node.cpp. Only their
// sockets, threads and etcd, and an edge's disk, are stand-ins. Work takes no time, and links have no limit:
// tests/edge simulates those.
#pragma once

#include "cluster/node_context.h"
#include "http/response_handle.h"
#include "sessions/fake_disk.h"
#include "support/fake_etcd.h"

namespace touchline::testing {

class simulated_node {
 public:
  virtual ~simulated_node() = default;

  virtual void handle(std::size_t loop, const http::request& request, const http::response_handle& reply) = 0;
  /// For an origin, that includes that no shard is short.
  [[nodiscard]] virtual bool healthy() const = 0;
};

/// The context's loop is never run. Each node's clock is its place in the world.
std::unique_ptr<simulated_node> start_origin(fake_world& world, const cluster::node_context& context,
                                             fake_etcd& store);
/// `loops` are the places of its viewer loops. A lone one has the edge's own.
std::unique_ptr<simulated_node> start_edge(fake_world& world, const cluster::node_context& context,
                                           disk_media& disk, const std::vector<node_id>& loops);

}  // namespace touchline::testing
