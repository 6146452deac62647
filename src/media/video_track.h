// The one video track of an fMP4 initialisation segment, in H.264 or HEVC (ISO 14496-15). These functions
// throw `unsupported`.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "media/boxes.h"

namespace touchline::media {

enum class video_codec : std::uint8_t { h264, hevc };

/// By the type of a sample entry. Nothing for any other codec.
std::optional<video_codec> video_codec_of(std::string_view entry_type);

/// The content of the entry's `avcC` or `hvcC` box. Empty if it has none.
std::string_view configuration_of(const box& sample_entry);

bool is_idr_sample(video_codec codec, std::string_view sample);

/// Views into an initialisation segment.
struct located_track {
  std::uint32_t id = 0;
  video_codec codec = video_codec::h264;
  std::string_view header;  // tkhd
  box entry;
  std::string_view configuration;
  /// The content of each box that holds the configuration, itself included.
  std::vector<std::string_view> ancestors;
};

located_track locate_video_track(std::string_view init);

/// The same initialisation segment, for pictures of another height.
std::string with_configuration(std::string_view init, std::string_view configuration, std::uint32_t height);

}  // namespace touchline::media
