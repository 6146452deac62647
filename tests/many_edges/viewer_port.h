// An edge's HTTP server on simulated TCP. It hands requests to the real router, and tells the real send
// window what becomes of the answers.
#pragma once

#include "edge/simulated_edge.h"
#include "many_edges/packet_network.h"

namespace touchline::testing {

class viewer_port {
 public:
  using handler = std::function<void(const http::request&, const http::response_handle&)>;

  viewer_port(simulated_edge& machine, bool https, handler handle);
  ~viewer_port();

  [[nodiscard]] const tcp_socket::listener& listener() const { return listener_; }

 private:
  class connection;

  simulated_edge& edge_;
  bool https_;
  handler handle_;
  tcp_socket::listener listener_;
  /// They are reused and never freed, since the edge's handles and its send window point to them.
  std::vector<std::unique_ptr<connection>> connections_;
  std::vector<connection*> unused_;
};

}  // namespace touchline::testing
