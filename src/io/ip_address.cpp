#include "io/ip_address.h"

#include <arpa/inet.h>
#include <netinet/in.h>

#include <algorithm>
#include <charconv>

namespace touchline::io {
namespace {

constexpr std::array<std::uint8_t, 12> v4_prefix{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

template <class Address>
ip_address from_struct(const Address& packed) {
  return ip_address::of({reinterpret_cast<const char*>(&packed), sizeof packed});
}

}  // namespace

ip_address ip_address::of(std::string_view packed) {
  ip_address address;
  std::ranges::copy(v4_prefix, address.bytes.begin());
  std::ranges::copy(packed, address.bytes.end() - std::ssize(packed));
  return address;
}

std::optional<ip_address> ip_address::parse(std::string_view text) {
  const std::string terminated(text);
  if (text.find('\0') != std::string_view::npos) {
    return std::nullopt;
  }
  if (in_addr v4{}; inet_pton(AF_INET, terminated.c_str(), &v4) == 1) {
    return from_struct(v4);
  }
  in6_addr v6{};
  return inet_pton(AF_INET6, terminated.c_str(), &v6) == 1 ? std::optional(from_struct(v6)) : std::nullopt;
}

ip_address ip_address::of_peer(int socket) {
  sockaddr_storage peer{};
  socklen_t size = sizeof peer;
  if (getpeername(socket, reinterpret_cast<sockaddr*>(&peer), &size) != 0) {
    return {};
  }
  return peer.ss_family == AF_INET ? from_struct(reinterpret_cast<const sockaddr_in&>(peer).sin_addr)
                                   : from_struct(reinterpret_cast<const sockaddr_in6&>(peer).sin6_addr);
}

std::string ip_address::text() const {
  std::array<char, INET6_ADDRSTRLEN> written{};
  return inet_ntop(is_v4() ? AF_INET : AF_INET6, &bytes.at(is_v4() ? bytes.size() - 4 : 0), written.data(),
                   written.size());
}

bool ip_address::is_v4() const {
  return std::ranges::equal(std::span(bytes).first(v4_prefix.size()), v4_prefix);
}

std::optional<ip_network> ip_network::parse(std::string_view text) {
  const std::string_view address = text.substr(0, text.find('/'));
  const auto first = ip_address::parse(address);
  const unsigned width = address.find(':') == std::string_view::npos ? 32 : 128;
  unsigned bits = width;
  if (address.size() < text.size()) {
    const auto [end, error] = std::from_chars(text.begin() + address.size() + 1, text.end(), bits);
    if (error != std::errc() || end != text.end()) {
      return std::nullopt;
    }
  }
  return first && bits <= width ? std::optional(ip_network{*first, 128 - width + bits}) : std::nullopt;
}

bool ip_network::contains(const ip_address& address) const {
  const std::size_t whole = prefix_bits / 8;
  const unsigned rest = prefix_bits % 8;
  return std::ranges::equal(std::span(address.bytes).first(whole), std::span(first.bytes).first(whole)) &&
         (rest == 0 || (address.bytes.at(whole) ^ first.bytes.at(whole)) >> (8 - rest) == 0);
}

std::vector<ip_network> parse_networks(std::span<const std::string> texts) {
  std::vector<ip_network> networks;
  for (const std::string& text : texts) {
    networks.push_back(ip_network::parse(text).value());
  }
  return networks;
}

bool is_among(const ip_address& address, std::span<const ip_network> networks) {
  return std::ranges::any_of(networks, [&address](const ip_network& each) { return each.contains(address); });
}

}  // namespace touchline::io
