// Timed metadata that stock players hand to the app: a version 1 `emsg` box round an ID3v2.4 tag of UTF-8
// TXXX frames (AOM, "Carriage of ID3 Timed Metadata in CMAF").
#pragma once

#include <cstdint>
#include <initializer_list>
#include <string>
#include <string_view>

namespace touchline::media {

struct emsg_timing {
  std::uint32_t timescale = 1000;
  std::uint64_t presentation_time = 0;
  std::uint32_t duration = 0;
  std::uint32_t id = 0;  // players may drop a box whose id they have already seen
};

struct text_frame {
  std::string_view description;
  std::string_view value;
};

/// The bytes that append_emsg adds for these frames.
std::size_t emsg_size(std::initializer_list<text_frame> frames);

/// Allocates nothing if `out` has room.
void append_emsg(std::string& out, const emsg_timing& timing, std::initializer_list<text_frame> frames);

/// After the `styp` box, if the segment starts with one.
void insert_before_fragments(std::string& segment, std::string_view boxes);

}  // namespace touchline::media
