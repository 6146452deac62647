#include "pixels/base_encoding.h"

#include <fmt/format.h>

#include "media/h264/parameter_sets.h"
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

}  // namespace

std::vector<std::string> base_encoding::arguments() const {
  std::vector<std::string> words{"-vf", filter};
  for (const auto& [name, value] : options) {
    words.insert(words.end(), {fmt::format("-{}:v", name), value});
  }
  return words;
}

base_encoding base_encoding_for(std::uint32_t height, framing play) {
  using media::h264::macroblock_pixels;
  const layout places(width_for_height(height));
  const std::uint32_t play_height = places.play_rows * macroblock_pixels;
  const std::uint32_t scaled_height = play == framing::fill ? height : play_height;
  // The bands hide at most a quarter of the play. A small rendition loses the rest from the top.
  // `addroi` gives the guard the finest quantiser, which keeps it exactly black at any bit rate.
  std::string filter = fmt::format(
      "scale=w='2*round(min({0},{4}*dar)/2)':h='2*round(min({4},{0}/dar)/2)':out_color_matrix=bt709:"
      "out_range=tv,setsar=1,format=yuv420p,crop=iw:'min(ih,{1})':0:'max(0,ih*3/4-oh)',"
      "pad={0}:{2}:(ow-iw)/2:({1}-ih)/2:black,addroi=0:{1}:{0}:{3}:-1",
      places.width, play_height, play_height + (guard_rows * macroblock_pixels),
      guard_rows * macroblock_pixels, scaled_height);
  return {std::move(filter), x264_options(height, places.columns * places.play_rows)};
}

base_encoding clean_encoding_for(std::uint32_t height) {
  const layout places(width_for_height(height));
  return {fmt::format("scale=w='2*round(min({0},{1}*dar)/2)':h='2*round(min({1},{0}/dar)/2)':"
                      "out_color_matrix=bt709:out_range=tv,setsar=1,format=yuv420p,pad={0}:{1}:-1:-1:black",
                      places.width, places.height()),
          x264_options(height, 0)};
}

}  // namespace touchline::pixels
