// Encodes a band with OpenH264. Each row of macroblocks is a picture of its own, and so a slice that can be
// put anywhere in any base: bands can stand side by side, and outlive the segment that they were made for.
#pragma once

#include <cstdint>
#include <vector>

#include "media/h264/slices.h"
#include "pixels/layout.h"

namespace touchline::pixels {

/// Whole macroblocks of 0x00RRGGBB, row by row.
struct image {
  std::uint32_t columns = 0;
  std::uint32_t rows = 0;
  std::vector<std::uint32_t> pixels;

  /// Black.
  image(std::uint32_t macroblock_columns, std::uint32_t macroblock_rows);
};

/// One slice for each row of the layout's blocks.
using encoded_band = std::vector<media::h264::slice_data>;

// These may be called from many threads.
/// For H.264, as BT.709 in limited range.
encoded_band encode_band(const image& band);
/// In that rendition's codec and colours.
encoded_band encode_band(const image& band, const layout& places, const area& where);
/// It decodes to exactly black.
encoded_band black_band(const layout& places, const area& where);

}  // namespace touchline::pixels
