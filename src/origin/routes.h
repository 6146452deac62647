// The publishing API over HTTP. An encoder ignores what it is told, so every refusal is also logged and
// counted.
#pragma once

#include <string>
#include <string_view>
#include <variant>

#include "cluster/settings.h"
#include "net/http_server.h"
#include "ops/routes.h"
#include "origin/desk.h"

namespace touchline::origin {

/// Of a segment, and of a batch of events.
constexpr std::size_t max_body_bytes = std::size_t{8} << 20;

class publishing_routes {
 public:
  publishing_routes(const cluster::keys& secrets, desk& requests) : secrets_(secrets), desk_(requests) {}

  /// False if the request is not one of publishing.
  bool handle(const net::request& request, const net::exchange& reply);

 private:
  enum class route : std::uint8_t { none, match, segment, init, events, end, encoder };
  /// Work for the desk, or the answer itself.
  using reading = std::variant<submission, verdict>;

  static route route_of(const net::request& request, const ops::path_parts& path);
  reading read(route wanted, const net::request& request, const std::string& match, std::string_view last);
  reading read_segment(const net::request& request, const std::string& match, std::string_view number);
  reading read_encoder_file(const net::request& request, const std::string& match, std::string_view file);

  const cluster::keys& secrets_;
  desk& desk_;
};

}  // namespace touchline::origin
