#include "pixels/further_bases.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <tuple>

#include "media/box_writer.h"
#include "media/emsg.h"
#include "media/fmp4.h"
#include "media/h264/slices.h"
#include "media/parts.h"
#include "media/segment_template.h"
#include "media/unsupported.h"
#include "pixels/layout.h"

namespace touchline::pixels {
namespace {

namespace h264 = media::h264;
using media::require;

constexpr std::string_view further_box = "tlbs";

/// A box that is empty is taken to name the usual base, which no check lets pass.
model::base_kind kind_in(const media::box& attached) {
  return static_cast<model::base_kind>(media::field_reader(attached.content).number(1));
}

auto timing_in(const media::track_samples& track) {
  return std::tuple(track.decode_time, track.presentation_time, track.duration, track.untimed_samples,
                    track.samples);
}

/// Empty if the track's first sample has none.
std::string_view first_unit(std::string_view segment, std::uint32_t track_id, h264::nal_type type) {
  const std::vector<std::string_view> samples = media::samples_of(segment, track_id);
  const std::vector<std::string_view> units = h264::split_sample(samples.empty() ? "" : samples.front());
  const auto found = std::ranges::find(units, type, h264::type_of);
  return found == units.end() ? "" : *found;
}

void check_parameter_sets(std::string_view usual, std::string_view further, std::uint32_t track_id) {
  const auto both = [&](h264::nal_type type) {
    const std::pair units{first_unit(usual, track_id, type), first_unit(further, track_id, type)};
    require(!units.first.empty() && !units.second.empty(),
            "it and the usual base must each start with a key frame that repeats its SPS and PPS");
    return units;
  };
  const auto [usual_sps, further_sps] = both(h264::nal_type::sps);
  const h264::sequence_parameters base = h264::read_sps(usual_sps);
  const h264::sequence_parameters own = h264::read_sps(further_sps);
  const layout places(base.width());
  require(own.width() == base.width() && own.rows == base.rows + strip_rows + places.band_rows &&
              own.crop_bottom == places.crop_bottom,
          "its size is not that of the picture with bands");
  const auto coding = [](const h264::sequence_parameters& each) {
    return std::tuple(each.id, each.frame_num_bits, each.order_count_bits, each.reference_frames);
  };
  const auto [usual_pps, further_pps] = both(h264::nal_type::pps);
  require(coding(own) == coding(base) && further_pps == usual_pps,
          "its parameter sets differ from those of the usual base");
}

void check_against_usual(std::string_view segment, std::string_view further, bool multiplex) {
  const std::vector<media::track_samples> usual = media::read_fragments(segment).tracks;
  const std::vector<media::track_samples> own = media::read_fragments(further).tracks;
  require(!own.empty() && bases_attached(further).empty(), "it is not an fMP4 fragment");
  require(multiplex || own.size() == usual.size(), "it lacks one of the usual base's tracks");
  for (const media::track_samples& track : own) {
    const auto same = std::ranges::find(usual, track.track_id, &media::track_samples::track_id);
    require(same != usual.end() && timing_in(*same) == timing_in(track),
            "its frames have other times than the usual base's");
    require(!media::samples_of(further, track.track_id).empty(), "it has no samples");
    if (same->has_delta_frames) {
      check_parameter_sets(segment, further, track.track_id);
    }
  }
}

}  // namespace

void attach_base(std::string& fragment, model::base_kind kind, std::string_view further) {
  std::string box;
  media::append_box(box, further_box, [&] { box.append(1, static_cast<char>(kind)).append(further); });
  media::insert_before_fragments(fragment, box);
}

std::map<model::base_kind, std::size_t> bases_attached(std::string_view segment) {
  std::map<model::base_kind, std::size_t> sizes;
  while (const auto next = media::take_box(segment)) {
    if (next->type == further_box) {
      sizes[kind_in(*next)] += next->whole.size();
    }
  }
  return sizes;
}

std::string detach_base(std::string_view segment, model::base_kind kind) {
  std::string own;
  while (const auto next = media::take_box(segment)) {
    if (next->type != further_box) {
      own += kind == model::usual_base ? next->whole : "";
    } else if (kind != model::usual_base && kind_in(*next) == kind) {
      own += next->content.substr(1);
    }
  }
  own += kind == model::usual_base ? segment : "";
  return own;
}

std::optional<std::string> check_further_bases(std::string_view segment, bool multiplex) {
  const auto attached = bases_attached(segment);
  try {
    for (const model::base_kind kind : attached | std::views::keys) {
      require(kind == model::clean_base, "its kind is unknown");
      check_against_usual(segment, detach_base(segment, kind), multiplex);
      for (std::string_view rest = segment; const auto part = media::take_part(rest);) {
        require(bases_attached(*part).contains(kind), "some of the segment's fragments lack it");
      }
    }
    return std::nullopt;
  } catch (const media::unsupported& cause) {
    return fmt::format(
        "This segment's further base cannot take the place of its picture: {}. Leave it out, or send the "
        "video through `touchline ingest`.",
        cause.what());
  }
}

}  // namespace touchline::pixels
