// Drawing and decoding need over a hundred shared libraries, so they are modules, and so is x265, which is
// under the GPL (util/modules.h). Their functions may be called from many threads, and throw if they fail.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "media/video_track.h"
#include "pixels/layout.h"
#include "util/types.h"

namespace touchline::pixels {

/// By their hashes, in hexadecimal.
using image_files = std::map<std::string, shared_bytes>;

struct paint_job {
  std::string_view content;         // JSON, as band_content.h makes it
  const image_files& images;        // one that it lacks is left out
  std::span<std::uint32_t> pixels;  // 0x00RRGGBB, and black so far
  int stride = 0;                   // pixels in a line
  card place;
  double scale = 1;  // the picture's width over 1280
};

class painter {
 public:
  virtual ~painter() = default;
  /// Returns why a viewer could not make out all of the text or an image, with the mend, or nothing.
  [[nodiscard]] virtual std::string paint(const paint_job& job) const = 0;
};

struct decoded_picture {
  // Hashes of every sample in a range of lines.
  std::uint64_t above = 0;
  std::uint64_t below = 0;
  bool black_at_split = false;  // the last line above it, exactly and in every plane
  std::string luma_below;       // of the first picture only, line after line, in 8 bits
};

/// Decodes a stream a run of samples at a time, on the caller's thread.
class stream_decoder {
 public:
  virtual ~stream_decoder() = default;
  /// Appends the pictures that are due for display, and so holds back those that the stream reorders. False
  /// after an error.
  virtual bool decode(std::span<const std::string_view> samples, std::vector<decoded_picture>& out) = 0;
};

class decoder {
 public:
  virtual ~decoder() = default;
  /// Samples of that track. Each picture is split before line `split`.
  /// It stops at the first error, and so returns fewer pictures than it was given.
  [[nodiscard]] virtual std::vector<decoded_picture> decode(const media::located_track& track,
                                                            std::span<const std::string_view> samples,
                                                            int split) const = 0;
  [[nodiscard]] virtual std::unique_ptr<stream_decoder> open(const media::located_track& track,
                                                             int split) const = 0;
  /// The first channel of frames of AAC-LC, or of E-AC-3 if `channels` is 0. It stops at the first error.
  [[nodiscard]] virtual std::vector<float> decode_sound(std::span<const std::string_view> frames,
                                                        int sample_rate, int channels) const = 0;
};

struct still_settings {
  int width = 0;
  int height = 0;
  int bit_depth = 8;
  std::string options;  // x265's, as media/hevc/x265_options.h has them
};

/// Encodes pictures that can each be decoded alone. One thread at a time may use it.
class still_encoder {
 public:
  virtual ~still_encoder() = default;
  /// From planar 4:2:0, in the top bits of each sample, to NAL units that begin with the parameter sets.
  virtual std::vector<std::string> encode(std::span<std::uint16_t> planes, int qp) = 0;
};

class hevc_encoder {
 public:
  virtual ~hevc_encoder() = default;
  [[nodiscard]] virtual std::unique_ptr<still_encoder> open(const still_settings& wanted) const = 0;
};

/// Each throws, naming what to install, if its module cannot be loaded.
const painter& load_painter();
const decoder& load_decoder();
const hevc_encoder& load_hevc_encoder();

}  // namespace touchline::pixels

/// Each module defines one of these.
extern "C" {
[[gnu::visibility("default")]] const touchline::pixels::painter* touchline_painter();
[[gnu::visibility("default")]] const touchline::pixels::decoder* touchline_decoder();
[[gnu::visibility("default")]] const touchline::pixels::hevc_encoder* touchline_hevc_encoder();
}
