#include "pixels/layout.h"

#include <algorithm>
#include <array>

#include "media/fmp4.h"
#include "media/h264/avc_track.h"
#include "media/unsupported.h"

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

constexpr std::uint32_t macroblocks_for(std::uint32_t pixels) {
  return (pixels + macroblock_pixels - 1) / macroblock_pixels;
}

constexpr std::uint32_t nearest_even(std::uint32_t numerator, std::uint32_t denominator) {
  return (numerator + denominator) / (2 * denominator) * 2;
}

constexpr std::uint32_t height_for_width(std::uint32_t width) {
  return nearest_even(width * 9, 16);
}

std::uint32_t card_lines(const layout& places) {
  const std::uint32_t margin = places.crop_bottom + ((places.width + width_to_margin - 1) / width_to_margin);
  return std::min((places.band_rows - macroblocks_for(margin)) * macroblock_pixels,
                  places.width * max_card_height / 1280);
}

}  // namespace

layout::layout(std::uint32_t visible_width)
    : width(visible_width),
      columns(macroblocks_for(width)),
      crop_bottom((macroblocks_for(height_for_width(width)) * macroblock_pixels) - height_for_width(width)),
      band_rows(std::max(macroblocks_for((width / width_to_band_height) + crop_bottom), min_band_rows)),
      play_rows(macroblocks_for(height_for_width(width)) - guard_rows - strip_rows - band_rows) {
  media::require(width >= min_width, "it is under 320 pixels wide");
}

std::uint32_t layout::height() const {
  return height_for_width(width);
}

area layout::area_of(band_slot slot) const {
  const std::uint32_t card_rows = macroblocks_for(card_lines(*this));
  if (slot == band_slot::margin) {
    return {0, card_rows, columns, band_rows - card_rows};
  }
  // The last two have the same width, and so the same encoder.
  const std::uint32_t last = ((columns * 11) + 20) / 40;
  const std::array<std::uint32_t, 5> edges{0, ((columns * 27) + 30) / 80, columns - (2 * last),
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
  const media::h264::sequence_parameters base = media::h264::read_avc_track(base_init).stream.sequence;
  media::require(base.crop_bottom == 0, "its height is not a multiple of 16");
  const layout places(base.width());
  return media::h264::resize_init(base_init, base.rows + strip_rows + places.band_rows, places.crop_bottom);
}

std::uint64_t band_bits_per_s(std::uint32_t width, std::uint32_t segment_ms) {
  // Text takes more bits for its area when it is small, so the size follows the width and not the area.
  constexpr std::uint64_t key_frame_bytes_a_column = 256;
  constexpr std::uint64_t skip_bytes_a_second = std::uint64_t{60} * 24;
  const std::uint64_t key_frame_bytes = key_frame_bytes_a_column * macroblocks_for(width);
  return 8 * ((key_frame_bytes * 1000 / std::clamp(segment_ms, 1000U, 2000U)) + skip_bytes_a_second);
}

}  // namespace touchline::pixels
