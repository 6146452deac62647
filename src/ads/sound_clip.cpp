#include <fmt/format.h>

#include <cmath>
#include <map>
#include <ranges>

#include "ads/clips.h"
#include "media/ac3.h"
#include "media/segment_template.h"
#include "media/silence.h"
#include "media/track_details.h"
#include "media/unsupported.h"

namespace touchline::ads {
namespace {

struct sound_encoding {
  std::string layout;  // ffmpeg's name
  std::uint32_t frame_samples = 0;
  std::uint32_t priming_frames = 0;
  std::int64_t sample_rate = 0;
  std::vector<std::string> options;
};

sound_encoding sound_encoding_for(const stream_specimen& stream) {
  static const std::map<std::uint32_t, std::string> layouts{{1, "mono"}, {2, "stereo"}, {6, "5.1"}};
  constexpr const char* unknown = "its sound is not AAC-LC, AC-3 or E-AC-3 in mono, stereo or 5.1";
  const std::string codec = media::read_init(stream.own_init).value_or(media::init_info{}).codecs;
  const bool is_aac = codec == "mp4a.40.2";
  const auto layout =
      layouts.find(is_aac ? stream.format.aac_channels : media::track_details(stream.own_init).channels());
  media::require((is_aac || codec == "ac-3" || codec == "ec-3") && layout != layouts.end(), unknown);
  const std::uint32_t frame_samples = is_aac ? media::aac_frame_samples : media::ac3_frame_samples;
  const double frames_a_second = static_cast<double>(stream.samples.samples) / stream.duration_s();
  sound_encoding made{.layout = layout->second,
                      .frame_samples = frame_samples,
                      .priming_frames = is_aac ? 1U : 0U,
                      .sample_rate = std::lround(frames_a_second * frame_samples / 25) * 25,
                      .options = {"-c:a", "aac"}};
  if (!is_aac) {
    // A receiver locks to the bit rate, and sets its level by the dialogue's, so both are the match's.
    const std::vector<std::string_view> frames =
        media::samples_of(stream.track.segment, stream.format.track_id);
    const std::string_view frame = frames.empty() ? "" : frames.front();
    const media::ac3_header header = media::read_ac3_header(frame);
    media::require(header.channel_mode == (layout->first == 6 ? 7 : layout->first), unknown);
    made.options = {"-c:a",      codec == "ac-3" ? "ac3" : "eac3",
                    "-b:a",      std::to_string(8 * std::ssize(frame) * made.sample_rate / frame_samples),
                    "-dialnorm", std::to_string(header.dialogue_db)};
  }
  return made;
}

}  // namespace

void check_sound(const stream_specimen& stream) {
  sound_encoding_for(stream);
}

/// The fades hide the join, where a frame overlaps with one of other sound.
clip encode_sound(const ad_source& ad, const stream_specimen& stream, double wanted_lufs) {
  const sound_encoding wanted = sound_encoding_for(stream);
  const auto encode = [&](const std::string& filter, double seconds) {
    std::vector<std::string> options = wanted.options;
    options.insert(options.end(), {"-filter_complex", filter, "-vn", "-sn", "-t", std::to_string(seconds),
                                   "-ar", std::to_string(wanted.sample_rate)});
    return ad.tools.encode(ad.input, std::move(options));
  };
  clip made;
  made.set_sample_rate(wanted.sample_rate);
  made.set_frame_samples(wanted.frame_samples);
  if (media::silent_frame(stream.format.aac_channels).empty()) {
    const std::string silence = encode("anullsrc=cl=" + wanted.layout, 0.5);
    made.set_silence(std::string(media::samples_of(silence, encoded_track_id).at(2)));
  }
  // It is measured as it will be heard, since a mix to other channels changes its loudness.
  const std::string sound =
      fmt::format("{},aformat=channel_layouts={}",
                  wanted.layout == "5.1" && !ad.facts.surround.empty() ? ad.facts.surround : ad.facts.sound,
                  wanted.layout);
  const auto own_lufs = ad.facts.sound.empty() ? std::nullopt : ad.tools.loudness(ad.input, sound);
  if (!own_lufs) {
    return made;
  }
  const double length_s = ad.slots * ad.slot_s;
  const std::string file =
      encode(fmt::format("{},aresample=async=1:first_pts=0,volume={}dB,alimiter=limit=0.89:level=0:latency=1,"
                         "afade=in:d=0.03,afade=out:st={}:d=0.03,aformat=channel_layouts={}",
                         sound, wanted_lufs - *own_lufs, length_s - 0.06, wanted.layout),
             length_s);
  const std::vector<std::string_view> frames = media::samples_of(file, encoded_track_id);
  for (const std::string_view frame : frames | std::views::drop(wanted.priming_frames)) {
    made.add_samples(frame.data(), frame.size());
  }
  return made;
}

}  // namespace touchline::ads
