// The lines of an HLS playlist, and the values and attribute lists of its tags (RFC 8216, 4.1 and 4.2).
#pragma once

#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace touchline::media {

/// Without blank lines or outer spaces. They point into the text.
std::vector<std::string_view> lines_of(std::string_view text);

/// What comes before the first `separator`, and what follows it.
std::pair<std::string, std::string> split_at(std::string_view text, char separator);

/// The duration that a value such as EXTINF's has before any comma, with or without quotes. It is 0 if there
/// is none, and at most a day.
double seconds_in(std::string_view value);

struct hls_attribute {
  std::string_view name;
  std::string_view value;  // without its quotes
};

/// Those after the colon of a line such as `#EXT-X-MAP:URI="init.mp4"`. They point into it.
std::vector<hls_attribute> attributes_of(std::string_view line);

/// Empty if the line has no such attribute.
std::string attribute_of(std::string_view line, std::string_view name);

}  // namespace touchline::media
