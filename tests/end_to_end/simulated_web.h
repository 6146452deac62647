// HTTP between the nodes of a fake_world. A dead server resets its connections, a frozen one leaves requests
// unread, and whatever meets a cut is sent again until it gets through, as by TCP.
#pragma once

#include <deque>
#include <map>

#include "http/response_handle.h"
#include "player/edge_connection.h"
#include "support/fake_world.h"

namespace touchline::testing {

class simulated_web {
 public:
  using handler = std::function<void(std::size_t loop, const http::request&, const http::response_handle&)>;

  /// All requests come from `clients`.
  simulated_web(fake_world& world, node_id clients);
  ~simulated_web();

  static std::string url_of(node_id server);
  /// Each request is read on the one of those loops that owns its session. Some connections never move from
  /// the loop that accepted them, like those of HTTP/2 that always have a response open.
  void serve(node_id server, std::vector<node_id> loops, handler handle);
  void close(node_id server);

  /// For the real player.
  std::unique_ptr<player::edge_network> network();
  /// On a connection of its own.
  void send(std::string_view url, const http::client_request& request, http::http_connection::callback done);

 private:
  struct message;
  class server_end;
  class client_end;
  class player_network;

  void carry(node_id from, node_id to, std::function<void()> arrive);

  fake_world& world_;
  node_id clients_;
  std::map<node_id, handler> handlers_;
  std::map<node_id, std::vector<node_id>> loops_;
  std::deque<std::unique_ptr<server_end>> server_ends_;  // never freed, since handles point to them
  std::deque<std::unique_ptr<client_end>> single_use_;
};

}  // namespace touchline::testing
