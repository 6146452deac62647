#include "ingest/input.h"

#include <algorithm>
#include <array>

namespace touchline::ingest {
namespace {

constexpr std::array live_schemes{"srt", "rist", "rtmp", "rtmps", "rtp", "rtsp", "rtsps", "udp", "tcp"};

/// Of what follows a URL's "://".
std::string_view host_of(std::string_view rest) {
  const std::string_view authority = rest.substr(0, rest.find_first_of("/?#"));
  return authority.substr(authority.rfind('@') + 1);
}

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
  return scheme().append("://").append(host_of(std::string_view(url).substr(scheme().size() + 3)));
}

/// A URL may hold spaces and quotes, so a quoted one runs to the last quote.
std::string input_options::without_secrets(const std::string& message) const {
  std::string text = message;
  for (std::size_t at = 0; (at = text.find("://", at)) != std::string::npos;) {
    const std::size_t before = text.find_last_of(" '\"", at);
    const bool is_quoted = before != std::string::npos && text[before] != ' ';
    const std::size_t own = scheme().empty() ? 0 : url.size() - scheme().size();
    const std::size_t known_end = at + (text.compare(at, own, url, scheme().size()) == 0 ? own : 0);
    std::size_t end = is_quoted ? text.rfind(text[before]) : text.find(' ', known_end);
    end = end < known_end ? text.size() : std::min(end, text.size());
    at += 3;
    const std::string host(host_of(std::string_view(text).substr(at, end - at)));
    text.replace(at, end - at, host);
  }
  return text;
}

}  // namespace touchline::ingest
