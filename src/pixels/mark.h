// The mark by which a restream is traced: a thin barcode along the bottom of the picture's left third. It
// spells the low bits of the segment's number, and which of four variants the session was sent. So a
// reader needs no timing, and all the viewers of a segment share four bands.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "model/types.h"
#include "pixels/band_encoder.h"
#include "pixels/layout.h"

namespace touchline::pixels {

constexpr std::uint8_t mark_variants = 4;
/// A code has the segment's number modulo this.
constexpr segment_number mark_numbers = 1024;
constexpr std::size_t mark_key_bytes = 16;

/// From 1. Nobody who lacks the key can tell what another session is sent. 0 if there is no key.
std::uint8_t mark_variant(std::string_view key, const session_id& session, segment_number number);

struct mark_symbol {
  segment_number number = 0;
  std::uint8_t variant = 0;
};

std::uint16_t code_of(mark_symbol symbol);
/// Draws as much of the code as lies in this band.
void draw_mark(image& band, const layout& places, const area& where, std::uint16_t code);

/// One line of the picture's brightness, scaled to this width.
using picture_line = std::span<const std::uint8_t, 400>;
/// Nothing unless the line clearly has a code.
std::optional<mark_symbol> read_mark(picture_line line);

}  // namespace touchline::pixels
