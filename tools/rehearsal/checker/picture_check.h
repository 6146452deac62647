// What a viewer sees of one answer with its overlay in the picture. The play must decode sample for sample as
// the base does. The bands must stand still, and look like a fresh drawing of the answer's descriptor, made
// here with none of the edge's caches, encoders or splicing. Both functions take a tenth of a second or more.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "pixels/layout.h"
#include "rehearsal/checker/descriptor_check.h"

namespace touchline::rehearsal {

/// Of the first 1, 2, 3... pictures. Throws if they do not decode.
std::vector<std::uint64_t> digests_of_base_pictures(std::string_view init,
                                                    const std::vector<std::string_view>& samples);

struct picture_sample {
  std::string_view init;  // as the edge served it
  std::string_view video;
  std::string_view descriptor;                 // has been found right
  std::optional<std::uint64_t> base_pictures;  // without it, only the key frame is decoded, for its bands
};

/// Throws if this machine cannot decode or draw.
std::optional<violation> check_pictures(const picture_sample& sample);

/// The promise that a wrong band in this slot breaks.
constexpr topic promise_of(pixels::band_slot slot) {
  return slot == pixels::band_slot::score ? topic::events : topic::preferences;
}
std::string_view name_of(pixels::band_slot slot);

/// Of video whose pictures are not known beforehand, as an ad's are not.
std::optional<violation> check_that_it_decodes(std::string_view init, std::string_view video);

}  // namespace touchline::rehearsal
