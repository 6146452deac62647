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

/// The network's addresses, divided evenly among that many sites.
class viewer_addresses {
 public:
  explicit constexpr viewer_addresses(std::uint32_t sites) : sites_(sites), per_site_((1U << 19) / sites) {}

  /// `number` is a worker's, or that of a viewer who has a line of its own.
  [[nodiscard]] constexpr std::uint32_t of(site_id nearest, std::uint64_t number) const {
    return first_viewer_address + (nearest * per_site_) + 1 +
           static_cast<std::uint32_t>(number % (per_site_ - 1));
  }
  /// Nothing if it is not a viewer's address.
  [[nodiscard]] constexpr std::optional<site_id> nearest_site_of(std::uint32_t address) const {
    const std::uint32_t site = (address - first_viewer_address) / per_site_;
    return site < sites_ ? std::optional(static_cast<site_id>(site)) : std::nullopt;
  }

 private:
  std::uint32_t sites_;
  std::uint32_t per_site_;
};

inline std::string dotted(std::uint32_t address) {
  return fmt::format("{}.{}.{}.{}", address >> 24, (address >> 16) & 255, (address >> 8) & 255,
                     address & 255);
}

}  // namespace touchline::rehearsal
