// All that the splicer needs to know of a base's codec: how its pictures are copied, and how slices are added
// below them. Its functions throw media::unsupported, and may be called from many threads.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <variant>

#include "media/hevc/slices.h"
#include "pixels/layout.h"

namespace touchline::pixels {

using media::h264::slice_data;
using media::h264::slice_type;

struct base_picture {
  slice_type type = slice_type::i;
  slice_type added_type = slice_type::i;
  bool is_idr = false;
  bool is_reference = false;
  std::variant<media::h264::slice_header, media::hevc::slice_header> last_slice;
};

/// Chooses the type of the slices that are added to a picture.
using added_type_rule = std::function<slice_type(slice_type own, bool is_reference)>;

class base_track {
 public:
  base_track(std::uint32_t track_id, const layout& of_composite, std::uint32_t own_rows)
      : id(track_id), places(of_composite), rows(own_rows) {}
  virtual ~base_track() = default;

  /// `init` is the one that it was read from.
  [[nodiscard]] virtual std::string resize(std::string_view init) const = 0;
  /// Parameter sets in the sample are given the composite's height, as the init's are.
  virtual base_picture copy_picture(std::string_view sample, const added_type_rule& rule,
                                    std::string& out) const = 0;
  /// At a macroblock, whose row counts from the base's foot.
  virtual void append_intra(std::string& out, const base_picture& picture, std::uint32_t row,
                            std::uint32_t column, const slice_data& data) const = 0;
  /// One slice that repeats all that is below the base.
  virtual void append_repeat(std::string& out, const base_picture& picture) const = 0;

  [[nodiscard]] std::uint32_t composite_rows() const { return rows + places.strip() + places.band_rows; }

  std::uint32_t id;
  layout places;
  std::uint32_t rows;  // of macroblocks
};

/// Of a base, or of the composite that is made from one.
layout layout_of(std::string_view init);

/// Throws if the initialisation segment shows that the video cannot take bands.
std::unique_ptr<const base_track> read_base_track(std::string_view init);

/// Why this video is carried without bands, in a match that has them. Nothing if it takes them, or is sound.
/// H.264 in 8-bit SDR never goes without, but is refused, since that is what most viewers watch.
std::optional<std::string> cause_to_go_without_bands(std::string_view init);

}  // namespace touchline::pixels
