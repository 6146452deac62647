// What a player says of its playback with each request, by Common Media Client Data (CTA-5004).
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "http/messages.h"

namespace touchline::edge {

struct cmcd {
  bool present = false;
  std::optional<std::uint32_t> bitrate_kbit_s;  // br
  std::optional<std::uint32_t> buffer_ms;       // bl
  std::optional<std::uint32_t> start_ms;        // msd, of version 2
  bool stalled = false;                         // bs: since its last request
  bool starting = false;                        // su: or seeking, or refilling an empty buffer

  /// Takes in a list such as `br=3200,bs,sid="a,b"`. It passes over whatever it does not know.
  void read(std::string_view list);
};

/// From its query, or its headers.
cmcd cmcd_of(const http::request& request);

}  // namespace touchline::edge
