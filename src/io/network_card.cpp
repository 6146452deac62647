#include "io/network_card.h"

#include <ifaddrs.h>
#include <netinet/in.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <memory>

#include "io/socket.h"

namespace touchline::io {
namespace {

bool has_address(const ifaddrs& card, const std::vector<socket_address>& addresses) {
  if (card.ifa_addr == nullptr ||
      (card.ifa_addr->sa_family != AF_INET && card.ifa_addr->sa_family != AF_INET6)) {
    return false;
  }
  socket_address own{.size = card.ifa_addr->sa_family == AF_INET ? socklen_t{sizeof(sockaddr_in)}
                                                                 : socklen_t{sizeof(sockaddr_in6)}};
  std::memcpy(&own.storage, card.ifa_addr, own.size);
  return std::ranges::find(addresses, own.host(), &socket_address::host) != addresses.end();
}

}  // namespace

std::optional<double> card_mbit_s_in(const std::string& folder) {
  std::error_code unreadable;
  double speed = 0;
  const bool known = std::filesystem::exists(folder + "/device", unreadable) &&
                     std::ifstream(folder + "/speed") >> speed && speed > 0;
  return known ? std::optional(speed) : std::nullopt;
}

std::optional<double> card_mbit_s(const std::string& host) {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) {
    return std::nullopt;
  }
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> cards(first, freeifaddrs);
  const std::vector<socket_address> addresses = look_up({host, "0"});
  for (const ifaddrs* card = first; card != nullptr; card = card->ifa_next) {
    if (has_address(*card, addresses)) {
      return card_mbit_s_in(std::string("/sys/class/net/") + card->ifa_name);
    }
  }
  return std::nullopt;
}

}  // namespace touchline::io
