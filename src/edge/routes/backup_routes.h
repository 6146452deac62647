// An edge's part in a backup: a consistent copy of its session replicas, handed to the operator in pieces.
#pragma once

#include <fstream>

#include "cluster/node_context.h"
#include "feed/follower.h"
#include "http/http_server.h"
#include "sessions/edge_sessions.h"

namespace touchline::edge {

class backup_routes {
 public:
  backup_routes(const cluster::node_context& node, const feed::follower& feed,
                sessions::edge_sessions& sessions)
      : settings_(node.settings), clock_(node.loop), feed_(feed), sessions_(sessions), expiry_(node.loop) {}

  /// Answers POST /v1/backup and GET /v1/backup/COPY/OFFSET. False if the path is not under /v1/backup.
  bool handle(const http::request& request, const http::response_handle& reply);

 private:
  void make_copy(const http::response_handle& reply);
  void send_piece(std::uint64_t offset, const http::response_handle& reply);
  void keep_copy();

  const cluster::node_settings& settings_;
  const util::scheduler& clock_;
  const feed::follower& feed_;
  sessions::edge_sessions& sessions_;
  bool copying_ = false;
  std::ifstream copy_;  // already unlinked, so that nothing is left behind
  std::string copy_id_;
  util::timer expiry_;
};

}  // namespace touchline::edge
