// Where everything is in a picture with bands. From the top:
//
//     the play     from the base
//     the guard    one black row of macroblocks, the base's last
//     the strip    two more black rows. Motion vectors that point below the base must find black here too
//     the bands    side by side: the score, the stats layer's label and its figures, and the sponsor
//     the margin   a black band, which keeps their words inside the safe areas of EBU R 95
//
// All of it follows from the width and the codec, so that a 16:9 rendition comes out at its usual size. In
// HEVC a slice is made of blocks of 2x2 macroblocks, so every edge is on one of those, and the black rows are
// more.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "media/hevc/parameter_sets.h"

namespace touchline::pixels {

// In H.264.
constexpr std::uint32_t guard_rows = 1;
constexpr std::uint32_t strip_rows = 2;
/// Below this, no text could be read.
constexpr std::uint32_t min_width = 320;

constexpr std::uint32_t hevc_block_macroblocks = 2;

/// What the bands of an HEVC rendition must have in common with its base.
struct hevc_format {
  media::hevc::block_tools blocks;
  media::hevc::residual_tools residuals;
  media::signal_type colour;

  /// Two that have the same can share bands.
  [[nodiscard]] std::string name() const;
};

/// In macroblocks, from the top left corner of the bands.
struct area {
  std::uint32_t column = 0;
  std::uint32_t row = 0;
  std::uint32_t columns = 0;
  std::uint32_t rows = 0;
};

enum class band_slot : std::uint8_t { score, label, figures, sponsor, margin };
/// In the order in which they are spliced.
inline constexpr std::array band_slots{band_slot::score, band_slot::label, band_slot::figures,
                                       band_slot::sponsor, band_slot::margin};

/// The part of a band that is not black, in pixels from the band's top left corner.
struct card {
  int left = 0;
  int width = 0;
  int height = 0;
};

struct layout {
  /// Throws media::unsupported below min_width, or twice that in HEVC.
  explicit layout(std::uint32_t visible_width, std::optional<hevc_format> if_hevc = std::nullopt);

  [[nodiscard]] media::signal_type colour() const { return hevc ? hevc->colour : media::signal_type{}; }
  // In macroblocks.
  [[nodiscard]] std::uint32_t block() const { return hevc ? hevc_block_macroblocks : 1; }
  [[nodiscard]] std::uint32_t guard() const;
  [[nodiscard]] std::uint32_t strip() const { return strip_rows * block(); }
  /// In pixels. In HEVC the last column of blocks may be cut short.
  [[nodiscard]] std::uint32_t coded_width() const;

  [[nodiscard]] area area_of(band_slot slot) const;
  [[nodiscard]] card card_of(band_slot slot) const;
  /// Of a 16:9 composite, in pixels.
  [[nodiscard]] std::uint32_t height() const;

  std::optional<hevc_format> hevc;
  std::uint32_t width;        // pixels
  std::uint32_t columns;      // macroblocks
  std::uint32_t crop_bottom;  // lines of the last row that are not shown
  std::uint32_t band_rows;    // with the margin's
  std::uint32_t play_rows;    // what a 16:9 composite has left
};

/// The width of a 16:9 rendition, rounded to an even number.
std::uint32_t width_for_height(std::uint32_t height);

/// What viewers get in place of a base's initialisation segment: the same, if it is of sound alone.
/// Throws media::unsupported.
std::string composite_init(std::string_view base_init);

/// An allowance for what bands add to segments of this length, with a key frame at most every 2 s.
std::uint64_t band_bits_per_s(std::uint32_t width, std::uint32_t segment_ms);

}  // namespace touchline::pixels
