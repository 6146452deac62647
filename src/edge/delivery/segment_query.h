// The parameters of GET {n}.m4s that say what to wait for, and how long.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "edge/edge_context.h"

namespace touchline::edge {

/// Redirects after which a request is served where it is. VLC gives up at a third, even one to the CDN.
constexpr std::uint8_t max_hops = 2;

struct segment_query {
  millis wait_ms = 0;
  bool has_wait = false;
  std::uint16_t part = 0;  // counted from 1; 0 is the whole segment
  bool stream = false;     // it would take the parts as they are made
  std::uint8_t hops = 0;
  /// These two are as in segment_request. The handler sets them.
  cdn_use cdn = cdn_use::cannot;
  bool by_cdn = false;
};

// These two answer 400, and return nothing, if the text is malformed.
std::optional<millis> read_wait(std::string_view text, millis longest_ms, const http::response_handle& reply);
std::optional<segment_query> read_segment_query(const session_request& request);

/// The query that a redirect to another edge carries: the request's own, with that count of redirects, and
/// with what is left of its `wait` if it has been held.
std::string redirected_query(std::string_view query, int hops, std::optional<millis> wait_ms = std::nullopt);

}  // namespace touchline::edge
