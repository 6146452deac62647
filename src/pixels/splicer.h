// A base segment made ready for bands. Its own pictures are never changed. Each intra picture gains the strip
// and the bands, and every other picture one slice that repeats them, which is the same for all viewers.
//
// A later part can *redraw* the bands, for a player that has others. Both codecs let a picture mix types of
// slice, so its first P picture that is a reference takes the same intra slices.
//
// The base may be encrypted, since only its slice headers are read. The slices that are added then stay
// clear, unless the splicer is given the key: see docs/protection.md for which players need which.
#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "media/cenc/encryption.h"
#include "media/segment_template.h"
#include "pixels/band_encoder.h"
#include "pixels/base_track.h"

namespace touchline::pixels {

/// A band's slices, for their place in one segment.
struct placed_band {
  area where;
  std::vector<shared_bytes> slices;                // by picture, then by row
  std::vector<media::cenc::subsample> subsamples;  // one for each of those, if the base is encrypted
};

struct encrypted_base {
  std::optional<media::cenc::cipher_key> key_for_bands;
};

enum class earlier_bands : std::uint8_t { repeat, redraw };

/// Its methods may be called from many threads at once.
class splicer {
 public:
  /// Throws media::unsupported if the headers show that the video cannot take bands. `segment` may be one
  /// part, with `earlier_intra_pictures` in the parts before it.
  splicer(std::string_view init, std::string_view segment, std::size_t earlier_intra_pictures = 0,
          earlier_bands mode = earlier_bands::repeat,
          std::optional<encrypted_base> encryption = std::nullopt);

  [[nodiscard]] const layout& places() const { return track_->places; }
  /// With none, it only repeats the bands of the part before, and needs none of its own.
  [[nodiscard]] std::size_t pictures_with_bands() const { return with_bands_.size(); }
  [[nodiscard]] placed_band place(const encoded_band& band, const area& where) const;
  /// The composite. The bands must cover their rows exactly, and come in order from the left.
  [[nodiscard]] std::vector<shared_bytes> splice(std::span<const placed_band* const> bands) const;

 private:
  media::segment_template rewrite(std::string_view segment);
  bool add_slices(base_picture picture, std::string& out);
  [[nodiscard]] std::optional<media::cenc::cbcs_cipher> cipher_for_bands() const;
  [[nodiscard]] media::cenc::subsample_map protect_added(
      std::span<char> slices, std::optional<media::cenc::cbcs_cipher>& cipher) const;
  [[nodiscard]] slice_type type_added_to(slice_type own, bool is_reference) const;

  std::shared_ptr<const base_track> track_;
  std::optional<encrypted_base> encryption_;
  std::optional<media::cenc::sample_mapper> mapper_;  // if that is set
  std::size_t intra_count_;                           // with those of earlier parts
  earlier_bands mode_;
  bool must_draw_;  // no reference picture has these bands yet
  std::vector<base_picture> with_bands_;
  media::segment_template segment_;
};

}  // namespace touchline::pixels
