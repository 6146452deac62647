// Stand-in parts, made by hand.
#pragma once

#include <string>
#include <string_view>

namespace touchline::testing {

inline std::string mdat(std::string_view content) {
  std::string box;
  for (const int shift : {24, 16, 8, 0}) {
    box += static_cast<char>((content.size() + 8) >> shift);
  }
  return box + "mdat" + std::string(content);
}

/// The part at that index, as one encoder makes it.
inline std::string nth_part(std::size_t index, std::string_view encoder = "main") {
  return mdat(std::string(encoder) + " part " + std::to_string(index));
}

inline std::string first_parts(std::size_t count, std::string_view encoder = "main") {
  std::string bytes;
  for (std::size_t index = 0; index < count; ++index) {
    bytes += nth_part(index, encoder);
  }
  return bytes;
}

}  // namespace touchline::testing
