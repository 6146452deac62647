#include "media/silence.h"

#include "media/fragment_builder.h"

namespace touchline::media {
namespace {

/// Raw data blocks with no spectral data (ISO 14496-3, 4.4.2.1): a single channel, and a channel pair.
constexpr std::string_view mono_frame = "\x01\x40\x20\x07";
constexpr std::string_view stereo_frame = "\x21\x10\x04\x60\x8c\x1c";

}  // namespace

std::string_view silent_frame(std::uint32_t channels) {
  if (channels == 1) {
    return mono_frame;
  }
  return channels == 2 ? stereo_frame : "";
}

std::optional<silence> make_silence(const silence_options& wanted) {
  const std::string_view frame = silent_frame(wanted.channels);
  if (frame.empty() || wanted.duration_ms <= max_hole_ms) {
    return std::nullopt;
  }
  const auto ticks = [&wanted](millis ms) {
    return static_cast<std::uint64_t>(ms) * wanted.sample_rate / 1000;
  };
  const std::uint64_t start = ticks(wanted.start_ms);
  const std::uint64_t frames = (ticks(wanted.duration_ms) + (aac_frame_samples / 2)) / aac_frame_samples;
  const std::uint64_t duration = frames * aac_frame_samples;
  std::string out = build_fragment(1, std::array{sample_run{.track_id = wanted.track_id,
                                                            .decode_time = start,
                                                            .duration = duration,
                                                            .samples = std::vector(frames, frame)}});
  return silence{std::move(out), {start, start, duration, to_millis(duration, wanted.sample_rate)}};
}

}  // namespace touchline::media
