#include "pixels/layout.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "media/fmp4.h"
#include "media/h264/parameter_sets.h"
#include "media/hevc/x265_options.h"
#include "media/unsupported.h"
#include "pixels/base_track.h"

namespace touchline::pixels {
namespace {

using media::h264::macroblock_pixels;

/// A line of text that can be read across a room, and the margin, take a ninth of a 16:9 picture.
constexpr std::uint32_t width_to_band_height = 16;
constexpr std::uint32_t min_band_rows = 3;
// In a picture 1280 wide. With a card's own padding, the first is 5%.
constexpr std::uint32_t side_margin = 54;
constexpr std::uint32_t card_gap = 6;
constexpr std::uint32_t max_card_height = 64;
/// The margin shows at least this share of the width, in lines, which is room for a mark.
constexpr std::uint32_t width_to_margin = 256;

/// In whole blocks of so many.
constexpr std::uint32_t macroblocks_for(std::uint32_t pixels, std::uint32_t block = 1) {
  return (pixels + (block * macroblock_pixels) - 1) / (block * macroblock_pixels) * block;
}

constexpr std::uint32_t nearest_even(std::uint32_t numerator, std::uint32_t denominator) {
  return (numerator + denominator) / (2 * denominator) * 2;
}

constexpr std::uint32_t height_for_width(std::uint32_t width) {
  return nearest_even(width * 9, 16);
}

std::uint32_t card_lines(const layout& places) {
  const std::uint32_t margin = places.crop_bottom + ((places.width + width_to_margin - 1) / width_to_margin);
  return std::min((places.band_rows - macroblocks_for(margin, places.block())) * macroblock_pixels,
                  places.width * max_card_height / 1280);
}

}  // namespace

std::string hevc_format::name() const {
  return fmt::format("{} {} {}", media::hevc::x265_options(blocks, residuals), blocks.bit_depths[0],
                     colour.transfer);
}

layout::layout(std::uint32_t visible_width, std::optional<hevc_format> if_hevc)
    : hevc(if_hevc),
      width(visible_width),
      columns(macroblocks_for(width, block())),
      crop_bottom((macroblocks_for(height(), block()) * macroblock_pixels) - height()),
      band_rows(std::max(macroblocks_for((width / width_to_band_height) + crop_bottom, block()),
                         min_band_rows * block())),
      play_rows(macroblocks_for(height(), block()) - guard() - strip() - band_rows) {
  media::require(width >= min_width, "it is under 320 pixels wide");
  media::require(width >= min_width * block(), "it is HEVC under 640 pixels wide");
}

// The deblocking filter leaks a little of the play into the guard. x265 carries that down through a row of
// its blocks, so the guard has a second.
std::uint32_t layout::guard() const {
  return hevc ? 2 * block() : guard_rows;
}

std::uint32_t layout::coded_width() const {
  const std::uint32_t step = hevc ? 1U << hevc->blocks.min_coding_block : macroblock_pixels;
  return (width + step - 1) / step * step;
}

std::uint32_t layout::height() const {
  return height_for_width(width);
}

area layout::area_of(band_slot slot) const {
  const std::uint32_t card_rows = macroblocks_for(card_lines(*this), block());
  if (slot == band_slot::margin) {
    return {0, card_rows, columns, band_rows - card_rows};
  }
  // The last two have the same width, and so the same encoder.
  const std::uint32_t blocks = columns / block();
  const std::uint32_t last = ((blocks * 11) + 20) / 40 * block();
  const std::array<std::uint32_t, 5> edges{0, ((blocks * 27) + 30) / 80 * block(), columns - (2 * last),
                                           columns - last, columns};
  const auto index = static_cast<std::size_t>(slot);
  return {edges.at(index), 0, edges.at(index + 1) - edges.at(index), card_rows};
}

card layout::card_of(band_slot slot) const {
  const area where = area_of(slot);
  const std::uint32_t side = ((width * side_margin) + 1279) / 1280;
  const std::uint32_t gap = slot == band_slot::label ? 0 : nearest_even(width * card_gap, 1280);
  const std::uint32_t first = where.column * macroblock_pixels;
  const std::uint32_t left = std::max(first, side);
  const std::uint32_t right = std::min(first + (where.columns * macroblock_pixels) - gap, width - side);
  return {static_cast<int>(left - first), static_cast<int>(right - left),
          static_cast<int>(card_lines(*this))};
}

std::uint32_t width_for_height(std::uint32_t height) {
  return nearest_even(height * 16, 9);
}

std::string composite_init(std::string_view base_init) {
  if (const auto info = media::read_init(base_init); info && info->kind != model::video_track) {
    return std::string(base_init);
  }
  return read_base_track(base_init)->resize(base_init);
}

std::uint64_t band_bits_per_s(std::uint32_t width, std::uint32_t segment_ms) {
  // Text takes more bits for its area when it is small, so the size follows the width and not the area.
  constexpr std::uint64_t key_frame_bytes_a_column = 256;
  constexpr std::uint64_t skip_bytes_a_second = std::uint64_t{60} * 24;
  const std::uint64_t key_frame_bytes = key_frame_bytes_a_column * macroblocks_for(width);
  return 8 * ((key_frame_bytes * 1000 / std::clamp(segment_ms, 1000U, 2000U)) + skip_bytes_a_second);
}

}  // namespace touchline::pixels
