#include "media/sample_kind.h"

#include "media/boxes.h"

namespace touchline::media {
namespace {

/// Whether the lengths before the units add up to exactly these bytes.
bool are_nal_units(std::string_view samples, std::size_t length_bytes) {
  field_reader units(samples);
  while (!units.rest().empty()) {
    const std::uint64_t length = units.number(length_bytes);
    if (length == 0 || units.skip(length).overran()) {
      return false;
    }
  }
  return true;
}

}  // namespace

sample_kind kind_of_samples(std::string_view samples) {
  if (samples.empty()) {
    return sample_kind::unknown;
  }
  if (are_nal_units(samples, 4)) {
    return sample_kind::pictures;
  }
  // Sound can look like any of these by chance.
  const std::uint64_t first = field_reader(samples).number(1);
  const bool starts_av1_unit = (first & 0x83) == 0x02;
  const bool starts_vp9_frame = (first & 0xc0) == 0x80;
  return starts_av1_unit || starts_vp9_frame || are_nal_units(samples, 2) ? sample_kind::unknown
                                                                          : sample_kind::no_pictures;
}

}  // namespace touchline::media
