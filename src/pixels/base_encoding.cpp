#include "pixels/base_encoding.h"

#include <fmt/format.h>

#include "media/h264/parameter_sets.h"
#include "media/hevc/x265_options.h"
#include "pixels/layout.h"

namespace touchline::pixels {
namespace {

/// With 0 for `slice_macroblocks`, a picture is one slice.
std::vector<std::pair<std::string, std::string>> x264_options(std::uint32_t height,
                                                              std::uint32_t slice_macroblocks) {
  // Only with several frame threads does x264 keep every vector within the strip's height of the picture.
  // Past a QP of 51, where a starved encoder would go, it weakens `addroi`. With its headers repeated, a
  // segment can stand in for another rendition's even in a player that reads only one init.
  std::string x264 = fmt::format(
      "threads={}:sliced-threads=0:slice-max-mbs={}:bframes=0:weightp=0:scenecut=0:qpmax=51:repeat-headers=1",
      height > 720 ? 4 : 2, slice_macroblocks);
  return {{"c", "libx264"},        {"preset", "veryfast"},
          {"profile", "main"},     {"x264-params", std::move(x264)},
          {"colorspace", "bt709"}, {"color_primaries", "bt709"},
          {"color_trc", "bt709"},  {"color_range", "tv"}};
}

std::string base_filter(const layout& places, std::uint32_t height, framing play) {
  using media::h264::macroblock_pixels;
  const std::uint32_t play_height = places.play_rows * macroblock_pixels;
  const std::uint32_t guard_height = places.guard() * macroblock_pixels;
  const std::uint32_t scaled_height = play == framing::fill ? height : play_height;
  // The bands hide at most a quarter of the play. A small rendition loses the rest from the top.
  // `addroi` gives the guard the finest quantiser, which keeps it exactly black at any bit rate. In 10 bits
  // the black of `pad` has a little colour, and that of `fillborders` none.
  return fmt::format(
      "scale=w='2*round(min({0},{4}*dar)/2)':h='2*round(min({4},{0}/dar)/2)':out_color_matrix=bt709:"
      "out_range=tv,setsar=1,format={5},crop=iw:'min(ih,{1})':0:'max(0,ih*3/4-oh)',"
      "pad={0}:{2}:(ow-iw)/2:({1}-ih)/2:black,fillborders=bottom={3}:mode=fixed,addroi=0:{1}:{0}:{3}:-1",
      places.width, play_height, play_height + guard_height, guard_height, scaled_height,
      places.hevc && places.hevc->blocks.bit_depths[0] > 8 ? "yuv420p10" : "yuv420p");
}

}  // namespace

std::vector<std::string> base_encoding::arguments() const {
  std::vector<std::string> words{"-vf", filter};
  for (const auto& [name, value] : options) {
    words.insert(words.end(), {fmt::format("-{}:v", name), value});
  }
  return words;
}

base_encoding base_encoding_for(std::uint32_t height, framing play) {
  const layout places(width_for_height(height));
  return {base_filter(places, height, play), x264_options(height, places.columns * places.play_rows)};
}

base_encoding hevc_base_encoding_for(std::uint32_t height, const hevc_format& format, framing play) {
  return {base_filter(layout(width_for_height(height), format), height, play), hevc_options(format)};
}

hevc_format usual_hevc_format(model::video_range range) {
  const std::uint32_t bits = range == model::sdr_range ? 8 : 10;
  const std::uint32_t hdr_transfer = range == model::pq_range ? media::pq_transfer : media::hlg_transfer;
  return {.blocks = {.bit_depths = {bits, bits},
                     .min_coding_block = 3,
                     .tree_block = 5,
                     .min_transform = 2,
                     .max_transform = 5,
                     .strong_smoothing = true},
          .residuals = {.qp_deltas = true, .wavefronts = true},
          .colour = range == model::sdr_range
                        ? media::signal_type{.transfer = 1, .matrix = 1}
                        : media::signal_type{.transfer = hdr_transfer, .matrix = media::bt2020_matrix}};
}

std::vector<std::pair<std::string, std::string>> hevc_options(const hevc_format& format) {
  const media::signal_type& colour = format.colour;
  // Only with several frame threads does x265 keep every vector within `merange` of the picture, and so
  // within the strip. `qpmax` is as for x264.
  return {
      {"c", "libx265"},
      {"preset", "superfast"},
      {"x265-params",
       media::hevc::x265_options(format.blocks, format.residuals) +
           ":frame-threads=2:merange=57:bframes=0:rc-lookahead=0:weightp=0:open-gop=0:scenecut=0:qpmax=51"},
      {"forced-idr", "1"},
      {"colorspace", std::to_string(colour.matrix)},
      {"color_primaries", colour.is_hdr() ? "bt2020" : "bt709"},
      {"color_trc", std::to_string(colour.transfer)},
      {"color_range", "tv"}};
}

base_encoding clean_encoding_for(std::uint32_t height) {
  const layout places(width_for_height(height));
  return {fmt::format("scale=w='2*round(min({0},{1}*dar)/2)':h='2*round(min({1},{0}/dar)/2)':"
                      "out_color_matrix=bt709:out_range=tv,setsar=1,format=yuv420p,pad={0}:{1}:-1:-1:black",
                      places.width, places.height()),
          x264_options(height, 0)};
}

}  // namespace touchline::pixels
