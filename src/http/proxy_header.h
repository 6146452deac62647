// The header by which a balancer says whose connection it is passing on: versions 1 and 2 of HAProxy's PROXY
// protocol.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "io/ip_address.h"

namespace touchline::http {

/// Balancers add a few hundred bytes of extensions at most.
constexpr std::size_t max_proxy_header_bytes = 4096;

struct proxy_header {
  enum class outcome : std::uint8_t { absent, incomplete, malformed, complete };

  outcome read = outcome::absent;
  std::size_t size = 0;
  std::optional<io::ip_address> client;  // nothing for the balancer's own connections, such as health checks
};

/// `input` is the start of a connection. Any that has `max_proxy_header_bytes` is not `incomplete`.
proxy_header read_proxy_header(std::string_view input);

}  // namespace touchline::http
