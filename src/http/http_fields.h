// A message's header fields, as views into the bytes that were received.
#pragma once

#include <absl/strings/match.h>

#include <span>
#include <string_view>

namespace touchline::http {

struct http_field {
  std::string_view name;
  std::string_view value;
};

using http_fields = std::span<const http_field>;

inline bool same_ignoring_case(std::string_view a, std::string_view b) {
  return a.size() == b.size() && absl::EqualsIgnoreCase({a.data(), a.size()}, {b.data(), b.size()});
}

/// The first value under that name, or empty.
inline std::string_view find_field(http_fields fields, std::string_view name) {
  for (const http_field& field : fields) {
    if (same_ignoring_case(field.name, name)) {
      return field.value;
    }
  }
  return {};
}

}  // namespace touchline::http
