#include "pixels/splicer.h"

#include <optional>

#include "media/box_writer.h"
#include "media/unsupported.h"

namespace touchline::pixels {
namespace {

namespace cenc = media::cenc;
namespace h264 = media::h264;
using media::require;

/// Each repeats every band.
constexpr std::size_t max_intra_pictures = 12;

}  // namespace

/// The slices that are the same for every viewer.
struct splicer::fillers {
  h264::slice_data black_row;
  h264::slice_data skip_in_p;
  h264::slice_data skip_in_b;
};

splicer::splicer(std::string_view init, std::string_view segment, std::size_t earlier_intra_pictures,
                 earlier_bands mode, std::optional<encrypted_base> encryption)
    : track_(h264::read_avc_track(init)),
      places_(track_.stream.sequence.width()),
      encryption_(std::move(encryption)),
      mapper_(encryption_ ? std::make_optional<cenc::sample_mapper>(init) : std::nullopt),
      intra_count_(earlier_intra_pictures),
      mode_(mode),
      must_draw_(mode == earlier_bands::redraw),
      segment_(rewrite(segment)) {
  require(intra_count_ > 0, "it has no samples of the video track");
}

media::segment_template splicer::rewrite(std::string_view segment) {
  const std::uint32_t macroblocks = places_.columns * (strip_rows + places_.band_rows);
  const fillers added{black_row(places_.columns), h264::skip_data(h264::slice_type::p, macroblocks),
                      h264::skip_data(h264::slice_type::b, macroblocks)};
  std::size_t own_bytes = 0;  // of the latest picture, before the slices that were added
  const auto rewrite_picture = [&](std::string_view sample, std::string& out) {
    const std::size_t start = out.size();
    h264::slice_header picture = copy_picture(sample, out);
    own_bytes = out.size() - start;
    return add_slices(std::move(picture), added, out);
  };
  if (!mapper_) {
    return {segment, track_.id, rewrite_picture};
  }
  auto cipher = cipher_for_bands();
  const auto protect = [&](std::uint32_t track_id, std::span<char> sample) {
    auto map = mapper_->map(track_id, {sample.data(), track_id == track_.id ? own_bytes : sample.size()});
    if (track_id == track_.id) {
      for (const cenc::subsample& each : protect_added(sample.subspan(own_bytes), cipher)) {
        cenc::append(map.value(), each);
      }
    }
    return map;
  };
  return {segment, track_.id, rewrite_picture, media::sample_protector(protect)};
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
  cenc::subsample_map map = mapper_.value().map(track_.id, {slices.data(), slices.size()}).value();
  cipher->apply(slices, map);
  return map;
}

bool splicer::add_slices(h264::slice_header picture, const fillers& added, std::string& out) {
  require(picture.type != h264::slice_type::i || ++intra_count_ <= max_intra_pictures,
          "a segment has more than 12 key frames");
  picture.type = type_added_to(picture);
  const auto add = [&](std::uint32_t strip_row, const h264::slice_data& data) {
    const std::uint32_t first_macroblock = (track_.stream.sequence.rows + strip_row) * places_.columns;
    h264::append_slice(out, picture, track_.stream.picture, first_macroblock, data);
  };
  if (picture.type != h264::slice_type::i) {
    add(0, picture.type == h264::slice_type::p ? added.skip_in_p : added.skip_in_b);
    return false;
  }
  for (std::uint32_t row = 0; row < strip_rows; ++row) {
    add(row, added.black_row);
  }
  with_bands_.push_back(picture);
  must_draw_ = must_draw_ && !picture.is_reference();
  return true;
}

/// While every picture since the segment's first holds the same bands, it does not matter which is copied.
/// After a redraw a B slice would blend the old with the new, and a P slice copies the newest reference.
h264::slice_type splicer::type_added_to(const h264::slice_header& picture) const {
  using enum h264::slice_type;
  if (mode_ == earlier_bands::repeat || picture.type == i) {
    return picture.type;
  }
  return must_draw_ && picture.type == p && picture.is_reference() ? i : p;
}

/// Returns the header of its last slice. An SPS in the sample is given the composite's height, as the init's
/// is.
h264::slice_header splicer::copy_picture(std::string_view sample, std::string& out) const {
  std::optional<h264::slice_header> last;
  for (std::string_view nal : h264::split_sample(sample)) {
    std::string rewritten;
    const h264::nal_type type = h264::type_of(nal);
    require((type != h264::nal_type::sps || nal == track_.sps) &&
                (type != h264::nal_type::pps || nal == track_.pps),
            "its parameter sets differ from those of the initialisation segment");
    if (h264::is_slice(nal)) {
      require(intra_count_ > 0 || type == h264::nal_type::idr_slice,
              "a segment does not start with an IDR picture");
      h264::slice_header slice = h264::read_slice_header(nal, track_.stream);
      require(!last || last->type == slice.type, "a picture has slices of several types");
      if (type_added_to(slice) != slice.type) {
        nal = rewritten = h264::allow_other_types(nal, track_.stream);
      }
      last = std::move(slice);
    } else if (last || type < h264::nal_type::sei || type > h264::nal_type::delimiter) {
      continue;
    } else if (type == h264::nal_type::sps) {
      nal = rewritten = h264::resize_sps(nal, track_.stream.sequence.rows + strip_rows + places_.band_rows,
                                         places_.crop_bottom);
    }
    media::append_number(out, nal.size(), 4);
    out += nal;
  }
  const std::uint32_t guard = (track_.stream.sequence.rows - guard_rows) * places_.columns;
  require(last && guard > 0 && last->first_macroblock == guard,
          "its last 16 lines are not a black slice of their own");
  return *std::move(last);
}

placed_band splicer::place(const encoded_band& band, const area& where) const {
  placed_band placed{where};
  auto cipher = cipher_for_bands();
  const std::uint32_t first_row = track_.stream.sequence.rows + strip_rows + where.row;
  for (const h264::slice_header& picture : with_bands_) {
    for (std::uint32_t row = 0; row < where.rows; ++row) {
      std::string slice;
      h264::append_slice(slice, picture, track_.stream.picture,
                         ((first_row + row) * places_.columns) + where.column, band.at(row));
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
    gaps[picture].reserve(bands.size() * places_.band_rows);
    for (std::uint32_t row = 0; row < places_.band_rows; ++row) {
      for (const placed_band* band : bands) {
        if (const area& where = band->where; row >= where.row && row < where.row + where.rows) {
          const std::size_t index = (picture * where.rows) + row - where.row;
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
