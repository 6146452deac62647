#include "media/silence.h"

#include "media/box_writer.h"
#include "media/fragment_flags.h"

namespace touchline::media {
namespace {

/// Raw data blocks with no spectral data (ISO 14496-3, 4.4.2.1): a single channel, and a channel pair.
constexpr std::string_view mono_frame = "\x01\x40\x20\x07";
constexpr std::string_view stereo_frame = "\x21\x10\x04\x60\x8c\x1c";
constexpr std::uint64_t depends_on_no_other = 0x2000000;
constexpr std::size_t box_header_bytes = 8;

void append_words(std::string& out, std::initializer_list<std::uint64_t> words) {
  for (const std::uint64_t word : words) {
    append_number(out, word, 4);
  }
}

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
  std::string out;
  append_box(out, "moof", [&] {
    append_box(out, "mfhd", [&] { append_words(out, {0, 1}); });
    append_box(out, "traf", [&] {
      append_box(out, "tfhd", [&] {
        append_words(out, {base_is_moof | has_default_duration | has_default_size | has_default_flags,
                           wanted.track_id, aac_frame_samples, frame.size(), depends_on_no_other});
      });
      append_box(out, "tfdt", [&] { append_words(out, {version_1, start >> 32, start}); });
      append_box(out, "trun", [&] { append_words(out, {has_data_offset, frames, 0}); });
    });
  });
  set_number(out, out.size() - 4, out.size() + box_header_bytes, 4);
  append_box(out, "mdat", [&] {
    for (std::uint64_t count = 0; count < frames; ++count) {
      out += frame;
    }
  });
  const std::uint64_t duration = frames * aac_frame_samples;
  return silence{std::move(out), {start, start, duration, to_millis(duration, wanted.sample_rate)}};
}

}  // namespace touchline::media
