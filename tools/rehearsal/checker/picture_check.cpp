#include "rehearsal/checker/picture_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "media/fmp4.h"
#include "media/segment_template.h"
#include "media/unsupported.h"
#include "overlay/phrases.h"
#include "pixels/band_cache.h"
#include "pixels/band_content.h"
#include "pixels/base_track.h"
#include "pixels/graphics_colour.h"
#include "pixels/modules.h"
#include "util/bytes.h"

namespace touchline::rehearsal {
namespace {

using media::h264::macroblock_pixels;
using pixels::band_slot;
using util::json;

/// How far a luma sample may be from the drawing. The bands' encoder stays within half of this, and a stroke
/// of text is three times as far from its background.
constexpr double max_luma_error = 56;

/// `luma` is the picture from the top of the strip down.
double largest_error(band_slot slot, const json& content, const pixels::layout& places,
                     std::string_view luma) {
  const pixels::area where = places.area_of(slot);
  const pixels::image drawn = pixels::draw_band(places, slot, util::dump(content));
  const std::size_t width = std::size_t{where.columns} * macroblock_pixels;
  double largest = 0;
  for (std::size_t at = 0; at < drawn.pixels.size(); ++at) {
    const std::size_t line = (std::size_t{places.strip() + where.row} * macroblock_pixels) + (at / width);
    const std::size_t x = (std::size_t{where.column} * macroblock_pixels) + (at % width);
    if (x < places.coded_width()) {
      const auto shown = static_cast<unsigned char>(luma.at((line * places.coded_width()) + x));
      largest =
          std::max(largest, std::abs(shown - pixels::convert_colour(drawn.pixels[at], places.colour()).luma));
    }
  }
  return largest;
}

int top_of_strip(const pixels::layout& places) {
  return static_cast<int>((places.play_rows + places.guard()) * macroblock_pixels);
}

std::vector<pixels::decoded_picture> decode(std::string_view init,
                                            const std::vector<std::string_view>& samples, int split) {
  auto pictures = pixels::load_decoder().decode(media::locate_video_track(init), samples, split);
  media::require(!pictures.empty() && pictures.size() == samples.size(), "it does not decode without errors");
  return pictures;
}

std::vector<std::uint64_t> digests_of_play(const std::vector<pixels::decoded_picture>& pictures) {
  std::vector<std::uint64_t> digests;
  digests.reserve(pictures.size());
  for (const pixels::decoded_picture& each : pictures) {
    digests.push_back(util::stable_hash(each.above, digests.empty() ? 0 : digests.back()));
  }
  return digests;
}

std::optional<violation> check_bands(const json& descriptor, const pixels::layout& places,
                                     std::string_view luma) {
  const pixels::number_style style =
      pixels::style_in(overlay::phrasebook_for(descriptor.value("language", "en")));
  for (const band_slot slot : pixels::band_slots) {
    if (const double error = largest_error(slot, pixels::band_content(slot, descriptor, style), places, luma);
        error > max_luma_error) {
      return violation{
          promise_of(slot),
          fmt::format("its {} band is not a drawing of its descriptor: luma is off by up to {:.0f}",
                      name_of(slot), error)};
    }
  }
  return std::nullopt;
}

}  // namespace

std::string_view name_of(band_slot slot) {
  constexpr std::array names{"score", "stats", "stats", "sponsor", "margin"};
  return names.at(static_cast<std::size_t>(slot));
}

std::vector<std::uint64_t> digests_of_base_pictures(std::string_view init,
                                                    const std::vector<std::string_view>& samples) {
  return digests_of_play(decode(init, samples, top_of_strip(pixels::layout_of(init))));
}

std::optional<violation> check_pictures(const picture_sample& sample) {
  try {
    const media::located_track track = media::locate_video_track(sample.init);
    const pixels::layout places = pixels::layout_of(sample.init);
    media::require(media::read_init(sample.init).value_or(media::init_info{}).height == places.height(),
                   "its initialisation segment has no room for the bands");
    std::vector<std::string_view> samples = media::samples_of(sample.video, track.id);
    if (!sample.base_pictures && !samples.empty()) {
      samples.resize(1);
    }
    const std::vector<pixels::decoded_picture> pictures = decode(sample.init, samples, top_of_strip(places));
    media::require(!sample.base_pictures || digests_of_play(pictures).back() == sample.base_pictures,
                   "its play does not decode as the base does");
    media::require(std::ranges::count(pictures, pictures.front().below, &pixels::decoded_picture::below) ==
                       std::ssize(pictures),
                   "its bands change within the segment");
    return check_bands(json::parse(sample.descriptor), places, pictures.front().luma_below);
  } catch (const media::unsupported& cause) {
    return violation{topic::bytes, cause.what()};
  }
}

std::optional<violation> check_that_it_decodes(std::string_view init, std::string_view video) {
  try {
    decode(init, media::samples_of(video, media::locate_video_track(init).id), 0);
    return std::nullopt;
  } catch (const media::unsupported& cause) {
    return violation{topic::bytes, cause.what()};
  }
}

}  // namespace touchline::rehearsal
