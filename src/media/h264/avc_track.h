// The H.264 track of an fMP4 initialisation segment (ISO 14496-15, 5.3). These functions throw `unsupported`.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "media/h264/parameter_sets.h"

namespace touchline::media::h264 {

struct avc_track {
  std::uint32_t id = 0;
  std::string configuration;  // the content of its `avcC` box
  std::string sps;
  std::string pps;
  parameter_sets stream;
};

/// The only video track, which must have one SPS and one PPS.
avc_track read_avc_track(std::string_view init);

/// Each PPS in the content of an `avcC` box, with its SPS, as `accepted::for_headers`.
std::vector<parameter_sets> read_configuration(std::string_view configuration);

/// The first of those, for the only video track.
parameter_sets read_first_stream(std::string_view init);

/// Each SPS and then each PPS of the only video track. It may be an `avc3` track, which need have none.
std::vector<std::string_view> parameter_sets_in(std::string_view init);

/// Every SPS and PPS of the only video track, as an MP4 sample holds them.
std::string parameter_set_units(std::string_view init);

/// The same initialisation segment, for pictures with this many rows of macroblocks.
std::string resize_init(std::string_view init, std::uint32_t rows, std::uint32_t crop_bottom);

}  // namespace touchline::media::h264
