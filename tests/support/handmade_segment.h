// A segment's bytes, written out field by field from the format's definition, so that tests of the viewer and
// of the judge depend on no server code and can spoil any part.
#pragma once

#include <string>
#include <string_view>

namespace touchline::testing {

inline std::string four_bytes(std::size_t value, unsigned bits_a_byte) {
  std::string bytes;
  for (unsigned place = 4; place-- > 0;) {
    bytes.push_back(static_cast<char>(value >> (place * bits_a_byte) & ((1U << bits_a_byte) - 1)));
  }
  return bytes;
}

inline std::string txxx(const std::string& description, const std::string& value) {
  const std::string content = '\3' + description + '\0' + value;
  return "TXXX" + four_bytes(content.size(), 7) + std::string(2, '\0') + content;
}

inline std::string emsg(const std::string& frames) {
  using namespace std::string_literals;
  const std::string content = "emsg\1\0\0\0"s + std::string(20, '\1') + "https://aomedia.org/emsg/ID3\0\0"s +
                              "ID3\4\0\0"s + four_bytes(frames.size(), 7) + frames;
  return four_bytes(content.size() + 4, 8) + content;
}

inline std::string handmade_segment(const std::string& viewer, const std::string& descriptor,
                                    const std::string& proof, const std::string& base) {
  return emsg(txxx("touchline.viewer", viewer)) +
         emsg(txxx("touchline.overlay", descriptor) + txxx("touchline.proof", proof)) + base;
}

}  // namespace touchline::testing
