// Bases from real ffmpeg, and the pixel compositor without a node round it.
#pragma once

#include <absl/strings/str_join.h>

#include "overlay/folded_match.h"
#include "pixels/base_encoding.h"
#include "render/pixel_source.h"
#include "support/ffmpeg.h"

namespace touchline::pixels {

/// Moves fast in both directions, so that vectors point past every edge.
inline std::string moving_picture(int rate, double seconds, std::string_view size = "640x360") {
  return fmt::format("-f lavfi -i testsrc2=s={}:r={}:d={},scroll=h=0.01:v=0.045", size, rate, seconds);
}

inline std::string base_arguments(std::uint32_t height, std::string_view more_x264 = "") {
  std::vector<std::string> words = base_encoding_for(height).arguments();
  *(std::ranges::find(words, "-x264-params:v") + 1) += more_x264;
  return "\"" + absl::StrJoin(words, "\" \"") + "\"";
}

inline std::string hevc_base_arguments(std::uint32_t height, const hevc_format& format,
                                       std::string_view more_x265 = "") {
  std::vector<std::string> words = hevc_base_encoding_for(height, format).arguments();
  *(std::ranges::find(words, "-x265-params:v") + 1) += fmt::format(":pools=2{}", more_x265);
  return "\"" + absl::StrJoin(words, "\" \"") + "\"";
}

inline std::string join(const render::buffer_chain& chain) {
  std::string bytes;
  for (const shared_bytes& buffer : chain) {
    bytes += *buffer;
  }
  return bytes;
}

/// What ffmpeg makes of a stream. A decoding error fails the test.
inline std::string decoded(const std::string& stream, std::string_view output_arguments) {
  const testing::scratch_folder folder;
  util::write_file(folder.path() / "in.mp4", stream);
  testing::ffmpeg(fmt::format("-xerror -err_detect explode -i {0}/in.mp4 {1} {0}/out", folder.path().string(),
                              output_arguments));
  return util::read_file(folder.path() / "out");
}

/// Every sample of every frame, within a crop filter's `w:h:x:y`.
inline std::string samples_in(const std::string& stream, std::string_view crop) {
  return decoded(stream, fmt::format("-an -vf crop={} -fps_mode passthrough -f rawvideo", crop));
}

struct banded_match : overlay::folded_match {
  model::match_info info = overlay::match_with(
      R"({"languages":["en","ar","de","en-GB"],"sponsors":["aurora","kestrel"],"compositor":"pixels",
          "stats":["none","score","possession","distance","speed","radar","player:h9"],
          "teams":{"home":{"name":"Harbour Town","short":"HAR"}},"players":{"h9":"Ana <b>Silva"}})");
  std::shared_ptr<band_cache> cache = std::make_shared<band_cache>();

  [[nodiscard]] auto prepare(const std::string& init, const std::string& segment,
                             image_files logos = {}) const {
    return render::make_pixel_source(info, seal(), splicer(init, segment), std::move(logos), cache);
  }
};

}  // namespace touchline::pixels
