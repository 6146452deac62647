// Encodes a band with OpenH264. Each row of macroblocks is a picture of its own, and so a slice that can be
// put anywhere in any base: bands can stand side by side, and outlive the segment that they were made for.
#pragma once

#include <cstdint>
#include <vector>

#include "media/h264/slices.h"

namespace touchline::pixels {

/// Whole macroblocks of 0x00RRGGBB, row by row.
struct image {
  std::uint32_t columns = 0;
  std::uint32_t rows = 0;
  std::vector<std::uint32_t> pixels;

  /// Black.
  image(std::uint32_t macroblock_columns, std::uint32_t macroblock_rows);
};

/// One slice for each row.
using encoded_band = std::vector<media::h264::slice_data>;

// Both may be called from many threads.
/// As BT.709, in limited range.
encoded_band encode_band(const image& band);
/// It decodes to exactly black.
media::h264::slice_data black_row(std::uint32_t columns);

}  // namespace touchline::pixels
