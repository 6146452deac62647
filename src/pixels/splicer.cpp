#include "pixels/splicer.h"

#include <optional>
#include <utility>

#include "media/unsupported.h"

namespace touchline::pixels {
namespace {

namespace cenc = media::cenc;
using media::require;

/// Each repeats every band.
constexpr std::size_t max_intra_pictures = 12;

}  // namespace

splicer::splicer(std::string_view init, std::string_view segment, std::size_t earlier_intra_pictures,
                 earlier_bands mode, std::optional<encrypted_base> encryption)
    : track_(read_base_track(init)),
      encryption_(std::move(encryption)),
      mapper_(encryption_ ? std::make_optional<cenc::sample_mapper>(init) : std::nullopt),
      intra_count_(earlier_intra_pictures),
      mode_(mode),
      must_draw_(mode == earlier_bands::redraw),
      segment_(rewrite(segment)) {
  require(intra_count_ > 0, "it has no samples of the video track");
}

media::segment_template splicer::rewrite(std::string_view segment) {
  const added_type_rule rule = std::bind_front(&splicer::type_added_to, this);
  std::size_t own_bytes = 0;  // of the latest picture, before the slices that were added
  const auto rewrite_picture = [&](std::string_view sample, std::string& out) {
    const std::size_t start = out.size();
    base_picture picture = track_->copy_picture(sample, rule, out);
    own_bytes = out.size() - start;
    return add_slices(std::move(picture), out);
  };
  if (!mapper_) {
    return {segment, track_->id, rewrite_picture};
  }
  auto cipher = cipher_for_bands();
  const auto protect = [&](std::uint32_t track_id, std::span<char> sample) {
    auto map = mapper_->map(track_id, {sample.data(), track_id == track_->id ? own_bytes : sample.size()});
    if (track_id == track_->id) {
      for (const cenc::subsample& each : protect_added(sample.subspan(own_bytes), cipher)) {
        cenc::append(map.value(), each);
      }
    }
    return map;
  };
  return {segment, track_->id, rewrite_picture, media::sample_protector(protect)};
}

std::optional<cenc::cbcs_cipher> splicer::cipher_for_bands() const {
  return encryption_ && encryption_->key_for_bands
             ? std::make_optional<cenc::cbcs_cipher>(*encryption_->key_for_bands)
             : std::nullopt;
}

cenc::subsample_map splicer::protect_added(std::span<char> slices,
                                           std::optional<cenc::cbcs_cipher>& cipher) const {
  if (!cipher) {
    return {{.clear_bytes = slices.size()}};
  }
  cenc::subsample_map map = mapper_.value().map(track_->id, {slices.data(), slices.size()}).value();
  cipher->apply(slices, map);
  return map;
}

bool splicer::add_slices(base_picture picture, std::string& out) {
  require(intra_count_ > 0 || picture.is_idr, "a segment does not start with an IDR picture");
  require(picture.type != slice_type::i || ++intra_count_ <= max_intra_pictures,
          "a segment has more than 12 key frames");
  if (picture.added_type != slice_type::i) {
    track_->append_repeat(out, picture);
    return false;
  }
  std::uint32_t row = 0;
  for (const slice_data& black :
       black_band(places(), {.columns = places().columns, .rows = places().strip()})) {
    track_->append_intra(out, picture, std::exchange(row, row + places().block()), 0, black);
  }
  must_draw_ = must_draw_ && !picture.is_reference;
  with_bands_.push_back(std::move(picture));
  return true;
}

/// While every picture since the segment's first holds the same bands, it does not matter which is copied.
/// After a redraw a B slice would blend the old with the new, and a P slice copies the newest reference.
slice_type splicer::type_added_to(slice_type own, bool is_reference) const {
  using enum slice_type;
  if (mode_ == earlier_bands::repeat || own == i) {
    return own;
  }
  return must_draw_ && own == p && is_reference ? i : p;
}

placed_band splicer::place(const encoded_band& band, const area& where) const {
  placed_band placed{where};
  auto cipher = cipher_for_bands();
  const std::uint32_t block = places().block();
  for (const base_picture& picture : with_bands_) {
    for (std::uint32_t row = 0; row < where.rows; row += block) {
      std::string slice;
      track_->append_intra(slice, picture, places().strip() + where.row + row, where.column,
                           band.at(row / block));
      if (encryption_) {
        placed.subsamples.push_back(protect_added(slice, cipher).front());
      }
      placed.slices.push_back(share(std::move(slice)));
    }
  }
  return placed;
}

std::vector<shared_bytes> splicer::splice(std::span<const placed_band* const> bands) const {
  std::vector<media::segment_template::buffers> gaps(with_bands_.size());
  std::vector<cenc::subsample_map> gap_maps(encryption_ ? gaps.size() : 0);
  for (std::size_t picture = 0; picture < gaps.size(); ++picture) {
    gaps[picture].reserve(bands.size() * places().band_rows);
    for (std::uint32_t row = 0; row < places().band_rows; row += places().block()) {
      for (const placed_band* band : bands) {
        if (const area& where = band->where; row >= where.row && row < where.row + where.rows) {
          const std::size_t index = ((picture * where.rows) + row - where.row) / places().block();
          gaps[picture].push_back(band->slices.at(index));
          if (encryption_) {
            cenc::append(gap_maps[picture], band->subsamples.at(index));
          }
        }
      }
    }
  }
  return segment_.fill(gaps, gap_maps);
}

}  // namespace touchline::pixels
