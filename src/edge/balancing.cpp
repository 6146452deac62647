#include "edge/balancing.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "io/listener.h"

namespace touchline::edge {

void refuse_newcomer(const http::response_handle& reply) {
  reply.problem(503, "This machine is full, and another has room. Ask again on a new connection.",
                fmt::format("Retry-After: 1\r\n{}", move_on_headers));
}

bool should_move_on(const edge_context& edge, const session_claims& session) {
  if (edge.view.leaving()) {
    return true;
  }
  // By lot, so that about as many are asked as there are too many, however long they take to go.
  const std::uint32_t watching = edge.viewers.watching();
  const std::uint32_t limit = edge.placement.firm_limit();
  return watching > limit && session.session.random % watching >= limit &&
         edge.placement.relief(session).has_value();
}

std::uint32_t balancer_weight(const placement::placement_service& places) {
  return std::max<std::uint32_t>(std::lround(100 * places.free_share()), 1);
}

balancer_agent::balancer_agent(io::loop& loop, const std::string& host_and_port,
                               std::function<std::uint32_t()> weight)
    : listener_(std::make_unique<io::listener>(
          loop, util::priority::reads, host_and_port,
          [weight = std::move(weight)](io::unique_fd socket, bool /*out_of_files*/) {
            // A new socket has room for one line. If its caller has gone, the next check will do.
            const std::string line = fmt::format("{}%\n", weight());
            static_cast<void>(send(socket.get(), line.data(), line.size(), MSG_NOSIGNAL));
          })) {}

balancer_agent::~balancer_agent() = default;

}  // namespace touchline::edge
