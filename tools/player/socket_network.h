// Real connections to edges. One can behave as if its edge were far away: a request then leaves half a round
// trip late, after a whole one for each handshake, and its answer is seen half a round trip late.
#pragma once

#include "player/edge_connection.h"

namespace touchline::player {

class socket_network final : public edge_network {
 public:
  socket_network(io::loop& owner, const http::http_client_options& options)
      : loop_(owner), pool_(owner, options) {}

  std::unique_ptr<edge_connection> connect(std::string origin, const http::http_client_options& options,
                                           millis round_trip_ms) override;
  void send(std::string_view origin, const http::client_request& request,
            http::http_connection::callback done) override {
    pool_.send(origin, request, std::move(done));
  }

 private:
  io::loop& loop_;
  http::http_client pool_;
};

}  // namespace touchline::player
