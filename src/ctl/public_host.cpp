#include "ctl/public_host.h"

#include <absl/strings/match.h>
#include <arpa/inet.h>

#include <algorithm>
#include <array>
#include <cstdint>

namespace touchline::ctl {

bool looks_public(const std::string& host) {
  std::array<std::uint8_t, sizeof(in6_addr)> bytes{};
  if (inet_pton(AF_INET6, host.c_str(), bytes.data()) == 1) {
    return bytes[0] >> 5 == 1;  // 2000::/3
  }
  if (inet_pton(AF_INET, host.c_str(), bytes.data()) == 1) {
    const bool is_private = bytes[0] == 10 || bytes[0] == 127 || (bytes[0] == 172 && bytes[1] >> 4 == 1) ||
                            (bytes[0] == 192 && bytes[1] == 168);
    return !is_private;
  }
  constexpr std::array reserved{".test",     ".example",     ".invalid",     ".localhost",  ".local",
                                ".internal", ".example.com", ".example.net", ".example.org"};
  return absl::StrContains(host, '.') &&
         std::ranges::none_of(reserved, [&](const char* end) { return absl::EndsWithIgnoreCase(host, end); });
}

}  // namespace touchline::ctl
