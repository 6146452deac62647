#include "http/messages.h"

#include <algorithm>
#include <charconv>

namespace touchline::http {

std::string percent_decoded(std::string_view text) {
  std::string decoded;
  decoded.reserve(text.size());
  for (auto escape = text.find('%'); escape != std::string_view::npos; escape = text.find('%')) {
    decoded += text.substr(0, escape);
    text.remove_prefix(escape + 1);
    unsigned char byte = 0;
    const std::string_view digits = text.substr(0, 2);
    if (digits.size() == 2 && std::from_chars(digits.begin(), digits.end(), byte, 16).ptr == digits.end()) {
      decoded += static_cast<char>(byte);
      text.remove_prefix(2);
    } else {
      decoded += '%';
    }
  }
  decoded += text;
  return decoded;
}

std::string_view request::header(std::string_view name) const {
  return find_field(fields, name);
}

std::optional<std::string> request::parameter(std::string_view name) const {
  for (std::string_view rest = query; !rest.empty();) {
    const std::string_view pair = rest.substr(0, rest.find('&'));
    rest.remove_prefix(std::min(pair.size() + 1, rest.size()));
    if (pair.substr(0, pair.find('=')) == name) {
      return percent_decoded(pair.substr(std::min(name.size() + 1, pair.size())));
    }
  }
  return std::nullopt;
}

std::string_view request::bearer() const {
  constexpr std::string_view scheme = "Bearer ";
  const std::string_view value = header("Authorization");
  if (!same_ignoring_case(value.substr(0, scheme.size()), scheme)) {
    return {};
  }
  return value.substr(std::min(value.find_first_not_of(' ', scheme.size()), value.size()));
}

std::size_t response::body_bytes() const {
  return body.size() + (tail ? tail->size() : 0) + size_of(chain);
}

}  // namespace touchline::http
