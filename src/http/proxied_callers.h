// Connections from a balancer, from being accepted until it is known whose they are. A PROXY header is taken
// off the socket, and every byte after it is left there, so TLS and HTTP start as on any other connection.
// One that has no header is the balancer's host's own. One whose header is malformed or late is closed.
#pragma once

#include <functional>
#include <list>

#include "io/ip_address.h"
#include "io/loop.h"
#include "io/poller.h"
#include "util/metrics.h"

namespace touchline::http {

class proxied_callers {
 public:
  using opener = std::function<void(io::unique_fd, millis connected_after_ms, const io::ip_address& client)>;

  proxied_callers(io::loop& owner, millis timeout_ms, opener open);
  ~proxied_callers();

  void add(io::unique_fd socket, millis connected_after_ms, const io::ip_address& balancer);
  /// Closes those that have taken too long.
  void sweep();
  [[nodiscard]] std::size_t size() const { return waiting_.size(); }

 private:
  struct caller;

  void read(caller& from, std::uint32_t events);
  io::unique_fd remove(caller& done);

  io::loop& owner_;
  millis timeout_ms_;
  opener open_;
  std::list<caller> waiting_;  // oldest first
  prometheus::Counter& malformed_ = util::counter(
      "touchline_proxy_headers_refused_total", "Connections that were closed for a malformed PROXY header.");
};

}  // namespace touchline::http
