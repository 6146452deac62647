// The routes under /v1/cluster, and the controller that they feed. Every origin runs one, and etcd's
// compare-and-set puts their changes in one order.
#pragma once

#include <functional>
#include <memory>

#include "cluster/node_context.h"
#include "feed/origin/feed_publisher.h"
#include "http/http_server.h"
#include "origin/controller/map_edits.h"

namespace touchline::origin {

class etcd;

/// Keeps the node's map_view up to date, so the feed publisher sends each new epoch on.
class cluster_routes {
 public:
  /// Edits the shards of a proposed map to suit its nodes, and says whether it changed anything.
  /// The proposal already has the next epoch, and may lose to another origin's.
  using reviser = std::function<bool(cluster::cluster_map& next)>;

  cluster_routes(const cluster::node_context& node, etcd& store, const feed::feed_publisher& sites,
                 reviser revise, intact_test is_intact, std::function<bool()> hears_most_origins);
  ~cluster_routes();

  /// Answers anything under /v1/cluster, checking the operator token. False if the path is not under it.
  bool handle(const http::request& request, const http::response_handle& reply);

 private:
  class state;
  std::unique_ptr<state> state_;
};

}  // namespace touchline::origin
