// How ffmpeg must encode a rendition for it to take bands. The caller adds the bit rate and the key frames.
#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "model/match.pb.h"
#include "pixels/layout.h"

namespace touchline::pixels {

struct base_encoding {
  /// A filter chain, to come last. It takes progressive frames of any shape, and scales them to fit.
  std::string filter;
  /// Output options and their values, such as {"c", "libx264"}, for the caller to give a stream specifier.
  std::vector<std::pair<std::string, std::string>> options;

  /// All of it, for an output with one video stream.
  [[nodiscard]] std::vector<std::string> arguments() const;
};

enum class framing : std::uint8_t {
  fill,  // the play takes the whole width, and the bands hide its foot
  fit,   // all of it is shown, between black borders
};

/// `height` is that of the 16:9 picture that viewers get, bands included: 360, 720 or 1080, say.
base_encoding base_encoding_for(std::uint32_t height, framing play = framing::fit);

/// The same for HEVC. Frames must come in that format's colours, labelled as BT.709 so that nothing converts
/// them.
base_encoding hevc_base_encoding_for(std::uint32_t height, const hevc_format& format,
                                     framing play = framing::fit);

/// What `ingest` makes: Main for SDR, and Main 10 for HDR.
hevc_format usual_hevc_format(model::video_range range);

/// x265's options for a rendition in that format, with or without bands.
std::vector<std::pair<std::string, std::string>> hevc_options(const hevc_format& format);

/// The same rendition's clean base (further_bases.h). Give it the same bit rate and key frames.
base_encoding clean_encoding_for(std::uint32_t height);

}  // namespace touchline::pixels
