#include "media/captions.h"

#include "media/boxes.h"

namespace touchline::media {

std::uint32_t caption_channels(std::string_view segment) {
  // Eight bytes that start the SEI message, and are too many to occur by chance.
  constexpr std::string_view marker("\xb5\x00\x31GA94\x03", 8);
  constexpr std::uint64_t valid_and_608 = 0x04;
  std::uint32_t channels = 0;
  for (std::size_t at = 0; (at = segment.find(marker, at)) != std::string_view::npos; at += marker.size()) {
    field_reader fields(segment.substr(at + marker.size()));
    for (std::uint64_t count = fields.number(2) >> 8 & 0x1f; count > 0; --count) {
      const std::uint64_t kind = fields.number(1);
      const std::uint64_t first = fields.number(2) >> 8 & 0x7f;
      if ((kind & 0x06) == valid_and_608 && first >> 4 == 1) {
        channels |= 1U << (((kind & 1) * 2) + (first >> 3 & 1));  // two channels in each field
      }
    }
  }
  return channels;
}

}  // namespace touchline::media
