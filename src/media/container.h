// Tells what an upload is from its bytes alone.
#pragma once

#include <cstdint>
#include <string_view>

namespace touchline::media {

enum class container : std::uint8_t {
  unknown,
  fmp4_init,
  fmp4_segment,
  encrypted_mp4,               // an init or a segment, by another scheme than cbcs
  fmp4_with_absolute_offsets,  // its samples move if anything is put before it
  truncated_mp4,
  whole_mp4,  // has its samples and their description in one file
  hls_playlist,
  mpeg_ts,
  matroska,
  webvtt,
  gzip,
};

container identify(std::string_view bytes);

}  // namespace touchline::media
