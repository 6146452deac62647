// IP addresses and networks of either version. An IPv4 address is held in its IPv6 form, ::ffff:a.b.c.d.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace touchline::io {

struct ip_address {
  std::array<std::uint8_t, 16> bytes{};

  /// From the 4 or 16 bytes that a packet has.
  static ip_address of(std::string_view packed);
  static std::optional<ip_address> parse(std::string_view text);
  /// All zeros if the connection has gone.
  static ip_address of_peer(int socket);

  [[nodiscard]] bool is_v4() const;
  [[nodiscard]] std::string text() const;
  bool operator==(const ip_address&) const = default;
};

struct ip_network {
  ip_address first;
  unsigned prefix_bits = 0;  // of the IPv6 form

  /// As in 10.0.0.0/8 or 2001:db8::/32. An address alone is a network of one.
  static std::optional<ip_network> parse(std::string_view text);
  [[nodiscard]] bool contains(const ip_address& address) const;
};

/// Throws std::bad_optional_access unless each is a network.
std::vector<ip_network> parse_networks(std::span<const std::string> texts);
bool is_among(const ip_address& address, std::span<const ip_network> networks);

}  // namespace touchline::io
