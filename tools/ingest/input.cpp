#include "ingest/input.h"

#include <algorithm>
#include <array>

namespace touchline::ingest {
namespace {

constexpr std::array live_schemes{"srt", "rist", "rtmp", "rtmps", "rtp", "rtsp", "rtsps", "udp", "tcp"};

}  // namespace

std::string input_options::scheme() const {
  const std::size_t end = url.find("://");
  return end == std::string::npos ? "" : url.substr(0, end);
}

bool input_options::is_always_live() const {
  return listen || std::ranges::count(live_schemes, scheme()) > 0;
}

std::string input_options::shown() const {
  if (scheme().empty()) {
    return url;
  }
  std::string authority = url.substr(scheme().size() + 3);
  authority = authority.substr(0, authority.find_first_of("/?"));
  return scheme() + "://" + authority.substr(authority.rfind('@') + 1);
}

}  // namespace touchline::ingest
