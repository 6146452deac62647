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
  const area where{0, 0, base.places().columns, base.places().band_rows};
  const placed_band band = base.pictures_with_bands() > 0
                               ? base.place(encode_band(noise(where), base.places(), where), where)
                               : placed_band();
  std::string composite;
  for (const shared_bytes& buffer : base.splice(std::array{&band})) {
    composite += *buffer;
  }
  return composite;
}

std::vector<decoded_picture> decode(std::string_view init, std::string_view segment, std::uint32_t split) {
  const media::located_track track = media::locate_video_track(init);
  const std::vector<std::string_view> samples = media::samples_of(segment, track.id);
  auto pictures = load_decoder().decode(track, samples, static_cast<int>(split));
  require(pictures.size() == samples.size(), "it does not decode without errors");
  return pictures;
}

/// The first line below the base.
std::uint32_t split_of(std::string_view init) {
  return read_base_track(init)->rows * h264::macroblock_pixels;
}

void compare(const std::vector<decoded_picture>& without, const std::vector<decoded_picture>& with_bands) {
  const bool exact =
      std::ranges::equal(without, with_bands, {}, &decoded_picture::above, &decoded_picture::above);
  require(exact || std::ranges::all_of(without, &decoded_picture::black_at_split),
          "its last lines are not exactly black");
  require(exact, "its motion vectors reach into the bands");
  require(std::ranges::count(with_bands, with_bands.front().below, &decoded_picture::below) ==
              std::ssize(with_bands),
          "its pictures do not carry the bands forward");
}

void verify(std::string_view init, std::string_view segment) {
  const std::string resized_init = composite_init(init);
  const splicer base(init, segment);
  auto alone = std::async(std::launch::async, decode, init, segment, split_of(init));
  const std::vector<decoded_picture> with_bands = decode(resized_init, splice_noise(base), split_of(init));
  compare(alone.get(), with_bands);
}

/// One segment's pictures, as far as its parts have come.
class decoded_parts {
 public:
  decoded_parts(std::string_view init, std::uint32_t split)
      : track_id_(media::locate_video_track(init).id),
        decoder_(load_decoder().open(media::locate_video_track(init), static_cast<int>(split))) {}

  /// False if the decoder is holding back any picture.
  bool add(std::string_view part) {
    const std::vector<std::string_view> samples = media::samples_of(part, track_id_);
    require(decoder_->decode(samples, pictures_), "it does not decode without errors");
    samples_ += samples.size();
    return pictures_.size() == samples_;
  }
  [[nodiscard]] const std::vector<decoded_picture>& pictures() const { return pictures_; }

 private:
  std::uint32_t track_id_;
  std::unique_ptr<stream_decoder> decoder_;
  std::vector<decoded_picture> pictures_;
  std::size_t samples_ = 0;
};

}  // namespace

class part_verifier::progress {
 public:
  explicit progress(std::string_view init)
      : init_(init), without_(init, split_of(init)), with_bands_(composite_init(init), split_of(init)) {}

  void add(std::string_view part) {
    so_far_ += part;
    if (!reordered_ && add_to_decoders(part)) {
      compare(without_.pictures(), with_bands_.pictures());
    } else {
      // With B-frames a decoder gives up a part's last pictures only when it is told that the stream has
      // ended.
      reordered_ = true;
      verify(init_, so_far_);
    }
  }

 private:
  bool add_to_decoders(std::string_view part) {
    const splicer base(init_, part, intra_pictures_);
    intra_pictures_ += base.pictures_with_bands();
    auto alone = std::async(std::launch::async, [&] { return without_.add(part); });
    const bool complete = with_bands_.add(splice_noise(base));
    return alone.get() && complete;
  }

  std::string_view init_;
  decoded_parts without_;
  decoded_parts with_bands_;
  std::string so_far_;
  std::size_t intra_pictures_ = 0;
  bool reordered_ = false;
};

part_verifier::part_verifier(std::string init) : init_(std::move(init)) {}

part_verifier::~part_verifier() = default;

std::optional<std::string> part_verifier::verify_next(std::string_view part) {
  if (!refusal_) {
    refusal_ = refusal_from([this, part] {
      if (!progress_) {
        progress_ = std::make_unique<progress>(init_);
      }
      progress_->add(part);
    });
  }
  return refusal_;
}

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
  return refusal_from([init, segment] { verify(init, segment); });
}

}  // namespace touchline::pixels
