// The publishing API over HTTP. An encoder ignores what it is told, so every refusal is also logged and
// counted.
#pragma once

#include <string>
#include <string_view>
#include <variant>

#include "admin/routes.h"
#include "cluster/config/settings.h"
#include "http/http_server.h"
#include "origin/ingest/publish_queue.h"

namespace touchline::origin {

/// Of a segment, and of a batch of events.
constexpr std::size_t max_body_bytes = std::size_t{8} << 20;

class publishing_routes {
 public:
  publishing_routes(const cluster::keys& secrets, publish_queue& requests)
      : secrets_(secrets), desk_(requests) {}

  /// False if the request is not one of publishing.
  bool handle(const http::request& request, const http::response_handle& reply);

 private:
  enum class route : std::uint8_t { none, match, segment, init, events, end, encoder, sponsor };
  /// Work for the desk, or the answer itself.
  using reading = std::variant<submission, verdict>;

  static route route_of(const http::request& request, const admin::path_parts& path);
  reading read(route wanted, const http::request& request, const std::string& match, std::string_view last);
  reading read_sponsor(const http::request& request, const std::string& match);
  reading read_segment(const http::request& request, const std::string& match, std::string_view number);
  reading read_encoder_file(const http::request& request, const std::string& match, std::string_view file);

  const cluster::keys& secrets_;
  publish_queue& desk_;
};

}  // namespace touchline::origin
