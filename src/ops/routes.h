// The routes that edges and origins both serve: health, metrics, catalogues, impressions and the pages.
#pragma once

#include <absl/container/inlined_vector.h>

#include <functional>
#include <string_view>

#include "cluster/settings.h"
#include "feed/feed.pb.h"
#include "ledger/origin_ledger.h"
#include "net/http_server.h"

namespace touchline::ops {

using path_parts = absl::InlinedVector<std::string_view, 6>;
/// The parts of a path between its slashes: "/v1/matches/final" gives three.
path_parts split_path(std::string_view path);

/// Answers 401 and returns false unless the request carries `token`. `whose` is "operator" or "publisher".
bool authorise(const net::request& request, const net::exchange& reply, std::string_view token,
               std::string_view whose);

/// What the routes need to know of the node that serves them.
struct node_facts {
  /// It has caught up and serves.
  std::function<bool()> healthy;
  /// Calls back, now or shortly, with the match. If there is none it answers 404 or 503 itself instead.
  std::function<void(std::string_view name, net::exchange, std::function<void(const feed::match_info&)>)>
      with_match;
  /// Answers GET /v1/status.
  std::function<void(net::exchange)> status;
  /// Origins only.
  std::function<void(match_id, std::function<void(std::optional<ledger::stretch_table>)>)> stretches;
};

class routes {
 public:
  routes(const cluster::keys& secrets, ledger::accounts& accounts, node_facts node)
      : secrets_(secrets), accounts_(accounts), node_(std::move(node)) {}

  /// The last resort of a node's handler: whatever is not one of these routes gets 404.
  void handle(const net::request& request, net::exchange reply);

 private:
  void catalogue(const net::request& request, std::string_view name, net::exchange reply);
  void totals(const net::request& request, std::string_view name, net::exchange reply);
  void runs(std::string_view name, std::string_view session_text, net::exchange reply);

  const cluster::keys& secrets_;
  ledger::accounts& accounts_;
  node_facts node_;
};

}  // namespace touchline::ops
