// The real player's connections, on simulated TCP.
#pragma once

#include "many_edges/edge_network.h"
#include "player/edge_connection.h"

namespace touchline::testing {

/// For the viewers whose nearest site is that one. It adds each connection that they dial to `dials`.
std::unique_ptr<player::edge_network> make_player_network(edge_network& servers, site_id nearest,
                                                          std::uint64_t& dials);

}  // namespace touchline::testing
