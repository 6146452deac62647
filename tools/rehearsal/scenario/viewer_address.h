// The loopback addresses that viewers connect from. An address pair has only so many ports, so each worker
// has its own. The address also tells a shared network which site the viewer is nearest to.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "model/types.h"

namespace touchline::rehearsal {

constexpr std::string_view viewer_network = "127.200.0.0/13";
constexpr std::uint32_t first_viewer_address = (127U << 24) + (200U << 16);
constexpr std::uint32_t addresses_per_site = 512;
constexpr std::uint32_t addressed_sites = 1024;

constexpr std::uint32_t viewer_address(site_id nearest, std::uint32_t worker) {
  return first_viewer_address + (nearest * addresses_per_site) + 1 + (worker % (addresses_per_site - 1));
}

/// Nothing if it is not a viewer's address.
constexpr std::optional<site_id> nearest_site_of(std::uint32_t address) {
  const std::uint32_t site = (address - first_viewer_address) / addresses_per_site;
  return site < addressed_sites ? std::optional(static_cast<site_id>(site)) : std::nullopt;
}

inline std::string dotted(std::uint32_t address) {
  return fmt::format("{}.{}.{}.{}", address >> 24, (address >> 16) & 255, (address >> 8) & 255,
                     address & 255);
}

}  // namespace touchline::rehearsal
