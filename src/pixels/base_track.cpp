#include "pixels/base_track.h"

#include <algorithm>

#include "media/box_writer.h"
#include "media/fmp4.h"
#include "media/h264/avc_track.h"
#include "media/hevc/configuration.h"
#include "media/hevc/x265_options.h"
#include "media/track_details.h"
#include "media/unsupported.h"
#include "media/video_track.h"
#include "model/tracks.h"

namespace touchline::pixels {
namespace {

namespace h264 = media::h264;
namespace hevc = media::hevc;
using media::require;

constexpr const char* other_parameter_sets =
    "its parameter sets differ from those of the initialisation segment";

void append_unit(std::string& out, std::string_view nal) {
  media::append_number(out, nal.size(), 4);
  out += nal;
}

class h264_base final : public base_track {
 public:
  explicit h264_base(h264::avc_track track)
      : base_track(track.id, layout(track.stream.sequence.width()), track.stream.sequence.rows),
        track_(std::move(track)),
        skip_in_p_(h264::skip_data(slice_type::p, places.columns * (composite_rows() - rows))),
        skip_in_b_(h264::skip_data(slice_type::b, places.columns * (composite_rows() - rows))) {}

  [[nodiscard]] std::string resize(std::string_view init) const override {
    require(track_.stream.sequence.crop_bottom == 0, "its height is not a multiple of 16");
    return h264::resize_init(init, composite_rows(), places.crop_bottom);
  }

  base_picture copy_picture(std::string_view sample, const added_type_rule& rule,
                            std::string& out) const override {
    std::optional<h264::slice_header> last;
    bool is_idr = true;
    for (const std::string_view nal : h264::split_sample(sample)) {
      const h264::nal_type type = h264::type_of(nal);
      require((type != h264::nal_type::sps || nal == track_.sps) &&
                  (type != h264::nal_type::pps || nal == track_.pps),
              other_parameter_sets);
      if (h264::is_slice(nal)) {
        h264::slice_header slice = h264::read_slice_header(nal, track_.stream);
        require(!last || last->type == slice.type, "a picture has slices of several types");
        rule(slice.type, slice.is_reference()) == slice.type
            ? append_unit(out, nal)
            : append_unit(out, h264::allow_other_types(nal, track_.stream));
        is_idr = is_idr && type == h264::nal_type::idr_slice;
        last = std::move(slice);
      } else if (!last && type == h264::nal_type::sps) {
        append_unit(out, h264::resize_sps(nal, composite_rows(), places.crop_bottom));
      } else if (!last && type >= h264::nal_type::sei && type <= h264::nal_type::delimiter) {
        append_unit(out, nal);
      }
    }
    const std::uint32_t guard = (rows - guard_rows) * places.columns;
    require(last && guard > 0 && last->first_macroblock == guard,
            "its last 16 lines are not a black slice of their own");
    h264::slice_header& sibling = last.value();
    const slice_type own = std::exchange(sibling.type, rule(sibling.type, sibling.is_reference()));
    return {own, sibling.type, is_idr, sibling.is_reference(), sibling};
  }

  void append_intra(std::string& out, const base_picture& picture, std::uint32_t row, std::uint32_t column,
                    const slice_data& data) const override {
    h264::append_slice(out, std::get<h264::slice_header>(picture.last_slice), track_.stream.picture,
                       ((rows + row) * places.columns) + column, data);
  }

  void append_repeat(std::string& out, const base_picture& picture) const override {
    h264::append_slice(out, std::get<h264::slice_header>(picture.last_slice), track_.stream.picture,
                       rows * places.columns, picture.added_type == slice_type::p ? skip_in_p_ : skip_in_b_);
  }

 private:
  h264::avc_track track_;
  slice_data skip_in_p_;
  slice_data skip_in_b_;
};

layout layout_for(const hevc::parameter_sets& stream) {
  const auto& [sps, pps] = stream;
  hevc::x265_options(sps.tools, pps.tools);
  layout places(sps.visible_width(), hevc_format{sps.tools, pps.tools, sps.colour});
  // Slices have no black guard of their own here, so it is the size that tells a base from other video.
  require(sps.height == (places.play_rows + places.guard()) * h264::macroblock_pixels &&
              sps.width == places.coded_width() && sps.crop[0] + sps.crop[2] + sps.crop[3] == 0,
          "its size leaves no room for them");
  require(sps.columns() * hevc_block_macroblocks == places.columns,
          "its coding tree blocks are not 32 pixels");
  require(!sps.fields, "it is interlaced");
  require(sps.colour.is_usual(), "it is neither BT.709 nor HDR in BT.2020, in limited range");
  return places;
}

hevc::parameter_sets with_height(hevc::parameter_sets stream, std::uint32_t height) {
  stream.sequence.height = height;
  return stream;
}

/// The width of a slice's address depends on the picture's size, so a base has one slice, which states none.
class hevc_base final : public base_track {
 public:
  hevc_base(const media::located_track& track, const hevc::parameter_sets& stream)
      : base_track(track.id, layout_for(stream), stream.sequence.height / h264::macroblock_pixels),
        configuration_(track.configuration),
        size_{composite_rows() * h264::macroblock_pixels, places.crop_bottom,
              hevc::level_for(stream.sequence, composite_rows() * h264::macroblock_pixels)},
        composite_(with_height(stream, size_.height)),
        skipped_(hevc::skipped_rows(composite_, rows / hevc_block_macroblocks)) {}

  [[nodiscard]] std::string resize(std::string_view init) const override {
    return media::with_configuration(init, hevc::resize_configuration(configuration_, size_),
                                     size_.height - size_.crop_bottom);
  }

  base_picture copy_picture(std::string_view sample, const added_type_rule& rule,
                            std::string& out) const override {
    std::optional<hevc::slice_header> only;
    for (const std::string_view nal : h264::split_sample(sample)) {
      const hevc::nal_type type = hevc::type_of(nal);
      if (hevc::is_slice(nal)) {
        require(!only, "a picture has several slices");
        only = hevc::read_slice_header(nal, {&composite_, 1});
        append_unit(out, nal);
      } else if (!only && type <= hevc::nal_type::pps) {
        require(
            type == hevc::nal_type::vps || std::ranges::count(hevc::units_in(configuration_, type), nal) > 0,
            other_parameter_sets);
        append_unit(out, hevc::resize_unit(nal, size_));
      } else if (!only && (type == hevc::nal_type::delimiter || type == hevc::nal_type::prefix_sei)) {
        append_unit(out, nal);
      }
    }
    require(only && only->address == 0, "a sample has no whole picture");
    const hevc::slice_header& slice = only.value();
    // Every slice of a picture must name the same collocated picture, so a B picture gets no P slice.
    const bool draws = rule(slice.type, slice.is_reference()) == slice_type::i;
    return {slice.type, draws ? slice_type::i : slice.type, hevc::is_idr(slice.unit_type()),
            slice.is_reference(), slice};
  }

  void append_intra(std::string& out, const base_picture& picture, std::uint32_t row, std::uint32_t column,
                    const slice_data& data) const override {
    const std::uint32_t address = ((rows + row) / hevc_block_macroblocks * composite_.sequence.columns()) +
                                  (column / hevc_block_macroblocks);
    hevc::append_intra_slice(out, std::get<hevc::slice_header>(picture.last_slice), composite_, address,
                             data);
  }

  void append_repeat(std::string& out, const base_picture& picture) const override {
    skipped_.append(out, std::get<hevc::slice_header>(picture.last_slice), composite_);
  }

 private:
  std::string configuration_;
  hevc::new_size size_;
  hevc::parameter_sets composite_;
  hevc::written_rows skipped_;
};

}  // namespace

layout layout_of(std::string_view init) {
  const media::located_track track = media::locate_video_track(init);
  if (track.codec == media::video_codec::h264) {
    return layout(h264::read_avc_track(init).stream.sequence.width());
  }
  const auto [sps, pps] = hevc::read_configuration(track.configuration).front();
  return layout(sps.visible_width(), hevc_format{sps.tools, pps.tools, sps.colour});
}

std::unique_ptr<const base_track> read_base_track(std::string_view init) {
  const media::located_track track = media::locate_video_track(init);
  if (track.codec == media::video_codec::h264) {
    return std::make_unique<h264_base>(h264::read_avc_track(init));
  }
  const std::vector<hevc::parameter_sets> streams = hevc::read_configuration(track.configuration);
  require(streams.size() == 1, "it does not have one SPS and one PPS");
  return std::make_unique<hevc_base>(track, streams.front());
}

std::optional<std::string> cause_to_go_without_bands(std::string_view init) {
  const auto info = media::read_init(init);
  if (!info || info->kind != model::video_track) {
    return std::nullopt;
  }
  try {
    composite_init(init);
    return std::nullopt;
  } catch (const media::unsupported& cause) {
    model::track track = media::track_details(init);
    track.set_codecs(info->codecs);
    const bool is_ordinary =
        track.range() == model::sdr_range && model::codec_family(track).find("avc.64") != std::string::npos;
    return is_ordinary ? std::nullopt : std::optional<std::string>(cause.what());
  }
}

}  // namespace touchline::pixels
