// The parameters of GET {n}.m4s that say what to wait for, and how long.
#pragma once

#include <optional>
#include <string>

#include "edge/edge_context.h"

namespace touchline::edge {

/// Redirects for want of a lease, after which a request is served where it is.
constexpr std::uint8_t max_hops = 2;

struct segment_query {
  millis wait_ms = 0;
  bool has_wait = false;
  std::uint16_t part = 0;  // counted from 1; 0 is the whole segment
  std::uint8_t hops = 0;
};

// These two answer 400, and return nothing, if the text is malformed.
std::optional<millis> read_wait(std::string_view text, millis longest_ms, const http::response_handle& reply);
std::optional<segment_query> read_segment_query(const session_request& request);

/// `query` for a redirect, with the part put back.
std::string with_part(std::uint16_t part, std::string query);

}  // namespace touchline::edge
