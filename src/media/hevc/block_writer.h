// Writes the data of an HEVC slice whose blocks are all alike, without an encoder (ITU-T H.265, 7.3.8).
#pragma once

#include <string>
#include <utility>
#include <vector>

#include "media/h264/cabac.h"
#include "media/hevc/parameter_sets.h"
#include "media/unsupported.h"

namespace touchline::media::hevc {

/// From the standard's initValue (9.3.2.2), for a slice at h264::cabac_qp.
inline h264::cabac_context context_from(int value) {
  return {((value >> 4) * 5) - 45, ((value & 15) << 3) - 16};
}

struct coding_block {
  std::uint32_t x = 0;
  std::uint32_t y = 0;
  std::uint32_t size = 0;  // its logarithm
};

/// A block is split only where it crosses the picture's edge, so no neighbour is ever split further, and
/// split_cu_flag has one context.
template <class Units>
// NOLINTNEXTLINE(misc-no-recursion): it is three deep at most
void write_block(h264::cabac_writer& coder, Units& units, const sequence_parameters& sps, coding_block at) {
  const std::uint32_t side = 1U << at.size;
  if (at.x + side <= sps.width && at.y + side <= sps.height) {
    if (at.size > sps.tools.min_coding_block) {
      coder.decision(units.split, false);
    }
    units.write(coder, at);
  } else if (at.x < sps.width && at.y < sps.height) {
    for (const std::uint32_t quarter : {0U, 1U, 2U, 3U}) {
      write_block(coder, units, sps,
                  {at.x + (quarter % 2 * side / 2), at.y + (quarter / 2 * side / 2), at.size - 1});
    }
  }
}

/// From one row to the picture's end. `units` holds the contexts, with `split` among them, and writes one
/// coding unit. With wavefronts each row is a string of its own, which starts from the contexts that the row
/// above had after two blocks (9.3.1). The strings have no emulation prevention.
template <class Units>
std::vector<std::string> write_rows(const parameter_sets& stream, std::uint32_t first_row, Units units) {
  const auto& [sps, pps] = stream;
  require(!pps.tools.tiles && !pps.tools.lossless_blocks, "it has tiles or lossless blocks");
  require(first_row < sps.rows(), "it has too few rows");
  const std::uint32_t size = sps.tools.tree_block;
  h264::cabac_writer coder;
  Units for_next_row = units;
  std::vector<std::string> rows;
  for (std::uint32_t row = first_row; row < sps.rows(); ++row) {
    for (std::uint32_t column = 0; column < sps.columns(); ++column) {
      write_block(coder, units, sps, {column << size, row << size, size});
      for_next_row = column == 1 ? units : for_next_row;
      coder.terminate(row + 1 == sps.rows() && column + 1 == sps.columns());
    }
    if (row + 1 < sps.rows() && pps.tools.wavefronts) {
      coder.terminate(true);
      rows.push_back(std::exchange(coder, {}).finish());
      units = for_next_row;
    }
  }
  rows.push_back(coder.finish());
  return rows;
}

}  // namespace touchline::media::hevc
