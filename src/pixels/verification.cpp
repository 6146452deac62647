#include "pixels/verification.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <future>

#include "media/fmp4.h"
#include "media/unsupported.h"
#include "pixels/modules.h"
#include "pixels/splicer.h"
#include "util/bytes.h"

namespace touchline::pixels {
namespace {

namespace h264 = media::h264;
using media::require;

template <class Check>
std::optional<std::string> refusal_from(const Check& check) {
  try {
    check();
    return std::nullopt;
  } catch (const media::unsupported& cause) {
    return refusal_for(cause.what());
  }
}

/// Bright, and unlike its neighbours in every sample, so that any vector which reads it changes the play.
image noise(const area& where) {
  constexpr std::uint32_t lit = 0x404040;
  image band(where.columns, where.rows);
  for (std::size_t index = 0; index < band.pixels.size(); ++index) {
    band.pixels[index] = static_cast<std::uint32_t>(util::stable_hash(index, where.column)) | lit;
  }
  return band;
}

std::string splice_noise(const splicer& base) {
  const auto band_in = [&base](band_column column) {
    const area where = base.places().area_of(column, band_part::whole);
    return base.place(encode_band(noise(where)), where);
  };
  const std::array bands{band_in(band_column::score), band_in(band_column::stats),
                         band_in(band_column::sponsor)};
  std::string composite;
  for (const shared_bytes& buffer : base.splice(std::array{&bands.at(0), &bands.at(1), &bands.at(2)})) {
    composite += *buffer;
  }
  return composite;
}

std::vector<decoded_picture> decode(std::string_view init, std::string_view segment, std::uint32_t split) {
  const h264::avc_track track = h264::read_avc_track(init);
  const std::vector<std::string_view> samples = media::samples_of(segment, track.id);
  auto pictures = load_decoder().decode(track.configuration, samples, static_cast<int>(split));
  require(pictures.size() == samples.size(), "it does not decode without errors");
  return pictures;
}

}  // namespace

std::string refusal_for(std::string_view cause) {
  return fmt::format(
      "This match has its overlay in the picture, and this video cannot take bands: {}. Send it through "
      "`touchline ingest`, which encodes it so that it can.",
      cause);
}

std::optional<std::string> check_init(std::string_view init) {
  return refusal_from([init] { composite_init(init); });
}

std::optional<std::string> check_slices(std::string_view segment) {
  return refusal_from([segment] {
    for (const media::track_samples& track : media::read_fragments(segment).tracks) {
      const auto samples = media::samples_of(segment, track.track_id);
      if (track.has_delta_frames && !samples.empty()) {
        require(std::ranges::count_if(h264::split_sample(samples.front()), h264::is_slice) > 1,
                "its last 16 lines are not a black slice of their own");
      }
    }
  });
}

std::optional<std::string> verify_segment(std::string_view init, std::string_view segment) {
  return refusal_from([init, segment] {
    const std::string resized_init = composite_init(init);
    const splicer base(init, segment);
    const std::uint32_t split = h264::read_avc_track(init).stream.sequence.rows * h264::macroblock_pixels;
    auto alone = std::async(std::launch::async, decode, init, segment, split);
    const std::vector<decoded_picture> with_bands = decode(resized_init, splice_noise(base), split);
    const std::vector<decoded_picture> without = alone.get();
    const bool exact =
        std::ranges::equal(without, with_bands, {}, &decoded_picture::above, &decoded_picture::above);
    require(exact || std::ranges::all_of(without, &decoded_picture::black_at_split),
            "its last 16 lines are not exactly black");
    require(exact, "its motion vectors reach into the bands");
    require(std::ranges::count(with_bands, with_bands.front().below, &decoded_picture::below) ==
                std::ssize(with_bands),
            "its pictures do not carry the bands forward");
  });
}

}  // namespace touchline::pixels
