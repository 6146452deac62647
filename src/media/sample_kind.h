// Whether a track's samples are pictures, by their own bytes. A segment's boxes do not say what it holds, and
// those of sound can fit a picture's initialisation segment.
#pragma once

#include <cstdint>
#include <string_view>

namespace touchline::media {

enum class sample_kind : std::uint8_t {
  unknown,
  pictures,
  /// Not H.264, HEVC, AV1 or VP9.
  no_pictures,
};

/// Of the content of an `mdat` box that holds one track.
sample_kind kind_of_samples(std::string_view samples);

}  // namespace touchline::media
