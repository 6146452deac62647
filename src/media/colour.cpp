#include "media/colour.h"

#include <fmt/format.h>

#include <map>

namespace touchline::media {

std::string_view matrix_of(std::string_view tag, int height) {
  constexpr int max_standard_definition_height = 576;
  static const std::map<std::string_view, std::string_view> tagged{
      {"bt709", "bt709"},         {"bt470bg", "bt601"},   {"smpte170m", "bt601"}, {"fcc", "fcc"},
      {"smpte240m", "smpte240m"}, {"bt2020nc", "bt2020"}, {"bt2020c", "bt2020"}};
  if (const auto found = tagged.find(tag); found != tagged.end()) {
    return found->second;
  }
  return height <= max_standard_definition_height ? "bt601" : "bt709";
}

std::string matrix_filters(std::string_view from, std::string_view to) {
  // An odd last line or column goes: 4:2:0 has no place for it, and colormatrix would write past the frame.
  return fmt::format(
      "crop=2*trunc(iw/2):2*trunc(ih/2),scale=in_color_matrix={0}:out_color_matrix={0}:out_range=tv,"
      "format=yuv420p{1}",
      from, from == to ? "" : fmt::format(",colormatrix={}:{}", from, to));
}

}  // namespace touchline::media
