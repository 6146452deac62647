// How ffmpeg must encode a rendition for it to take bands. The caller adds the bit rate and the key frames.
#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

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

/// The same rendition's clean base (further_bases.h). Give it the same bit rate and key frames.
base_encoding clean_encoding_for(std::uint32_t height);

}  // namespace touchline::pixels
