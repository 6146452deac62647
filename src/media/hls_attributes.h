// The attribute lists of HLS tags (RFC 8216, 4.2).
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace touchline::media {

struct hls_attribute {
  std::string_view name;
  std::string_view value;  // without its quotes
};

/// Those after the colon of a line such as `#EXT-X-MAP:URI="init.mp4"`. They point into it.
std::vector<hls_attribute> attributes_of(std::string_view line);

/// Empty if the line has no such attribute.
std::string attribute_of(std::string_view line, std::string_view name);

}  // namespace touchline::media
