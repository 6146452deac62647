#include "pixels/mark.h"

#include <sodium.h>

#include <array>
#include <boost/crc.hpp>
#include <boost/endian/buffers.hpp>
#include <cstdlib>

namespace touchline::pixels {
namespace {

using media::h264::macroblock_pixels;

// Each bit is a light cell and a dark one, in one order or the other.
constexpr std::uint32_t cells_across_picture = 100;
constexpr std::uint32_t first_cell = 1;
constexpr std::uint32_t code_bits = 16;
constexpr std::uint32_t check_bits = 4;
constexpr std::uint32_t width_to_mark_height = 256;
constexpr std::uint32_t light = 0x707070;
/// A fifth of what is drawn.
constexpr int least_contrast = 20;

static_assert(mark_numbers * mark_variants == 1U << (code_bits - check_bits));
static_assert(mark_key_bytes == crypto_shorthash_KEYBYTES);

}  // namespace

std::uint8_t mark_variant(std::string_view key, const session_id& session, segment_number number) {
  if (key.size() != mark_key_bytes) {
    return 0;
  }
  std::array<boost::endian::little_uint64_buf_t, 2> words{};
  words[0] = session.random;
  words[1] = std::uint64_t{session.shard} << 32 | number;
  std::array<unsigned char, crypto_shorthash_BYTES> hash{};
  crypto_shorthash(hash.data(), reinterpret_cast<const unsigned char*>(words.data()), sizeof words,
                   reinterpret_cast<const unsigned char*>(key.data()));
  return (hash[0] % mark_variants) + 1;
}

std::uint16_t code_of(mark_symbol symbol) {
  const std::uint32_t payload = (symbol.number % mark_numbers * mark_variants) + symbol.variant - 1;
  boost::crc_basic<check_bits> check(0x3, 0xf);
  check.process_byte(payload >> 8);
  check.process_byte(payload & 0xff);
  return payload << check_bits | check.checksum();
}

void draw_mark(image& band, const layout& places, const area& where, std::uint16_t code) {
  const std::uint32_t bottom = (places.band_rows * macroblock_pixels) - places.crop_bottom;
  const std::uint32_t top = bottom - ((places.width + width_to_mark_height - 1) / width_to_mark_height);
  const std::uint32_t stride = where.columns * macroblock_pixels;
  for (std::uint32_t index = 0; index < band.pixels.size(); ++index) {
    const std::uint32_t x = (where.column * macroblock_pixels) + (index % stride);
    const std::uint32_t y = (where.row * macroblock_pixels) + (index / stride);
    const std::uint32_t cell = ((2 * x) + 1) * cells_across_picture / (2 * places.width);
    if (y >= top && cell >= first_cell && cell < first_cell + (2 * code_bits)) {
      const std::uint32_t bit = code >> ((cell - first_cell) / 2) & 1U;
      band.pixels[index] = bit == (cell - first_cell) % 2 ? 0 : light;
    }
  }
}

std::optional<mark_symbol> read_mark(picture_line line) {
  const auto middle_of = [line](std::size_t cell) {
    const std::size_t x = ((2 * cell) + 1) * line.size() / cells_across_picture / 2;
    return (line[x - 1] + line[x]) / 2;
  };
  std::uint32_t code = 0;
  for (std::uint32_t bit = 0; bit < code_bits; ++bit) {
    const int contrast = middle_of(first_cell + (2 * bit)) - middle_of(first_cell + (2 * bit) + 1);
    if (std::abs(contrast) < least_contrast) {
      return std::nullopt;
    }
    code |= (contrast > 0 ? 1U : 0U) << bit;
  }
  const std::uint32_t payload = code >> check_bits;
  const mark_symbol symbol{payload / mark_variants, static_cast<std::uint8_t>((payload % mark_variants) + 1)};
  return code_of(symbol) == code ? std::optional(symbol) : std::nullopt;
}

}  // namespace touchline::pixels
