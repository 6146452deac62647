// What an edge says to whatever is behind a shared URL, since it may not redirect those players.
//
// - Its weight steers newcomers.
// - A newcomer beyond the edge's bound gets 503, which a balancer retries at another edge.
// - A player that it wants to be rid of is served, and asked to move. That harms no player that cannot.
#pragma once

#include <functional>
#include <string>

#include "edge/edge_context.h"

namespace touchline::io {
class listener;
}

namespace touchline::edge {

/// A balancer that reads HTTP forgets where the player was. Any other has a new connection to place.
constexpr std::string_view move_on_headers = "Touchline-Move: 1\r\nConnection: close\r\n";

void refuse_newcomer(const http::response_handle& reply);

/// For a player under a shared URL: this edge is drained, or the player is of its excess and another has
/// room.
bool should_move_on(const edge_context& edge, const session_claims& session);

/// A ready edge's free_share(), in percent. It is at least 1: a balancer whose edges
/// all said 0 would turn away a lost site's players, for whom each edge keeps a reserve.
std::uint32_t balancer_weight(const placement::placement_service& places);

/// Answers each connection of HAProxy's agent check with a line that gives the weight.
class balancer_agent {
 public:
  /// Throws if it cannot listen.
  balancer_agent(io::loop& loop, const std::string& host_and_port, std::function<std::uint32_t()> weight);
  ~balancer_agent();

 private:
  std::unique_ptr<io::listener> listener_;
};

}  // namespace touchline::edge
