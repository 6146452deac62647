// The publishing API over HTTP. An encoder ignores what it is told, so every refusal is also logged and
// counted.
#pragma once

#include <string_view>

#include "admin/required_keys.h"
#include "cluster/config/settings.h"
#include "http/http_server.h"
#include "origin/ingest/queue/publish_queue.h"

namespace touchline::origin {

/// Of a segment, and of a batch of events.
constexpr std::size_t max_body_bytes = std::size_t{8} << 20;

class publishing_routes {
 public:
  publishing_routes(const cluster::keys& secrets, publish_queue& queue);

  /// Has the server check each token before it keeps any of a body, and report its own refusals.
  void attach(http::http_server& server, const admin::required_keys& keys);
  /// False if the request is not one of publishing.
  bool handle(const http::request& request, const http::response_handle& reply);

 private:
  [[nodiscard]] std::shared_ptr<http::body_sink> check_head(const http::request& request,
                                                            const http::response_handle& reply) const;

  const cluster::keys& secrets_;
  publish_queue& queue_;
};

}  // namespace touchline::origin
