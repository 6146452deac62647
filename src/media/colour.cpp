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

std::string_view transfer_name(model::video_range range) {
  if (range == model::sdr_range) {
    return "bt709";
  }
  return range == model::pq_range ? "smpte2084" : "arib-std-b67";
}

std::string range_filters(model::video_range from, model::video_range to) {
  const auto side = [](model::video_range range, std::string_view in) {
    const bool sdr = range == model::sdr_range;
    return fmt::format("t{0}={1}:p{0}={2}:m{0}={3}:r{0}=limited", in, transfer_name(range),
                       sdr ? "bt709" : "bt2020", sdr ? "bt709" : "bt2020nc");
  };
  if (from == to) {
    return "null";
  }
  if (to != model::sdr_range) {
    return fmt::format("zscale={}:{}:npl=203,format=yuv420p10", side(from, "in"), side(to, ""));
  }
  // The curve is straight up to half of white, and reaches white at 1,000 cd/m².
  return fmt::format(
      "zscale={}:t=linear:p=bt709:m=gbr:npl=203,format=gbrpf32le,tonemap=mobius:param=0.5:peak=4.926:desat=0,"
      "zscale={},format=yuv420p",
      side(from, "in"), side(to, ""));
}

}  // namespace touchline::media
