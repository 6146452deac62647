#include "ads/preparation.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "ads/ffmpeg.h"
#include "media/cenc/encrypted_input.h"
#include "media/colour.h"
#include "media/h264/avc_track.h"
#include "media/h264/slices.h"
#include "media/h264/transplant.h"
#include "media/init_format.h"
#include "media/segment_template.h"
#include "media/silence.h"
#include "media/track_details.h"
#include "media/unsupported.h"
#include "pixels/base_encoding.h"
#include "pixels/layout.h"
#include "pixels/verification.h"

namespace touchline::ads {
namespace {

namespace h264 = media::h264;
using media::require;

/// Each is a key frame, and a segment with bands may have only so many.
constexpr std::int64_t max_slots_per_segment = 6;
/// EBU R 128, for a match that is silent so far.
constexpr double usual_lufs = -23;
constexpr std::uint32_t encoded_track_id = 1;

/// One `trak` of one of the match's tracks.
struct stream_specimen {
  const track_specimen& track;
  media::stream_format format;
  media::track_samples samples;

  [[nodiscard]] double seconds(std::int64_t ticks) const {
    return static_cast<double>(ticks) / format.timescale;
  }
  [[nodiscard]] std::uint64_t duration() const {
    return samples.duration + (samples.untimed_samples * format.default_sample_duration);
  }
  [[nodiscard]] double duration_s() const { return seconds(static_cast<std::int64_t>(duration())); }
  [[nodiscard]] double samples_a_second() const {
    return static_cast<double>(samples.samples) / duration_s();
  }
};

std::vector<stream_specimen> streams_of(const match_specimen& match) {
  std::vector<stream_specimen> streams;
  for (const track_specimen& track : match.tracks) {
    const media::init_format format = media::read_format(track.init);
    const std::string codecs = media::read_init(track.init).value_or(media::init_info{}).codecs;
    const media::fragments segment = media::read_fragments(track.segment);
    require(!format.streams.empty(), "the match's video is not fragmented MP4");
    require(media::cenc::schemes_of(track.init).empty(), "the match's encoder encrypts its video");
    require(media::track_details(track.init).range() == model::sdr_range, "the match has an HDR rendition");
    for (const media::stream_format& stream : format.streams) {
      require(stream.sound || codecs.find("avc") != std::string::npos,
              "the match has video that is not H.264");
      require(!stream.sound ||
                  (codecs.ends_with("mp4a.40.2") && !media::silent_frame(stream.aac_channels).empty()),
              "the match has sound that is not AAC-LC in mono or stereo");
      const auto samples =
          std::ranges::find(segment.tracks, stream.track_id, &media::track_samples::track_id);
      require(samples != segment.tracks.end(), "one of the match's tracks has no samples");
      streams.push_back({track, stream, *samples});
      require(streams.back().duration() > 0, "one of the match's tracks has no samples");
    }
  }
  require(!streams.empty() && !streams.front().format.sound, "the match has no picture");
  return streams;
}

/// As many as the segment has seconds, or the next number below that divides every rendition's frames.
std::uint32_t slots_per_segment(const std::vector<stream_specimen>& streams) {
  std::uint64_t frames = 0;
  for (const stream_specimen& each : streams) {
    frames = each.format.sound ? frames : std::gcd(frames, each.samples.samples);
  }
  auto slots = std::clamp<std::int64_t>(std::llround(streams.front().duration_s()), 1, max_slots_per_segment);
  while (frames % slots != 0) {
    --slots;
  }
  return static_cast<std::uint32_t>(slots);
}

/// The filter that fits an ad into the rendition's frame, and x264's options for that.
pixels::base_encoding framing_for(const media::init_info& rendition, bool takes_bands) {
  if (takes_bands) {
    return pixels::base_encoding_for(static_cast<std::uint32_t>(std::lround(rendition.width * 9.0 / 32)) * 2);
  }
  return {
      .filter = fmt::format("scale=w='2*round(min({0},{1}*dar)/2)':h='2*round(min({1},{0}/dar)/2)':"
                            "out_color_matrix=bt709:out_range=tv,setsar=1,format=yuv420p,pad={0}:{1}:-1:-1",
                            rendition.width, rendition.height),
      .options = {{"c", "libx264"}, {"preset", "veryfast"}, {"x264-params", "threads=4"}}};
}

class creative_encoder {
 public:
  creative_encoder(std::string_view file, const match_specimen& match, const std::function<bool()>& wanted)
      : match_(match),
        streams_(streams_of(match)),
        ffmpeg_(wanted),
        input_(ffmpeg_.keep("input", file)),
        facts_(ffmpeg_.probe(input_)) {
    made_.slots_per_segment = slots_per_segment(streams_);
    made_.slot_s = streams_.front().duration_s() / made_.slots_per_segment;
    require(facts_.duration_s < max_creative_s + 1, "it is longer than two minutes");
    made_.media.slots =
        static_cast<std::uint32_t>(std::ceil((facts_.duration_s / made_.slot_s) - overrun_slots));
    require(made_.media.slots >= made_.slots_per_segment, "it is shorter than one of the match's segments");
    require(made_.media.slots <= std::numeric_limits<std::uint8_t>::max(),
            "it is longer than 255 of the match's segments");
  }

  prepared_creative run() && {
    const double wanted_lufs = match_loudness();
    const stream_specimen& first = streams_.front();
    for (const stream_specimen& stream : streams_) {
      clip& made = made_.media.clips.emplace_back(stream.format.sound ? encode_sound(stream, wanted_lufs)
                                                                      : encode_picture(stream));
      made.set_init_hash(stream.track.init_hash);
      made.set_track_id(stream.format.track_id);
      made.set_composition_offset(
          static_cast<std::int32_t>(stream.samples.presentation_time - stream.samples.decode_time));
      made.set_lead_s(stream.seconds(made.composition_offset() + stream.format.edit) -
                      first.seconds(first.format.edit));
    }
    if (match_.takes_bands) {
      verify_bands();
    }
    return std::move(made_);
  }

 private:
  [[nodiscard]] double match_loudness() const {
    return facts_.sound.empty() || match_.recent_sound.empty()
               ? usual_lufs
               : ffmpeg_.loudness(ffmpeg_.keep("match", match_.recent_sound), "[0:a:0]anull")
                     .value_or(usual_lufs);
  }

  /// The ad is decoded under the match's headers. It is then labelled so that the framing converts nothing.
  [[nodiscard]] std::string colour_filters(const track_specimen& track) const {
    const colour_facts wanted = ffmpeg_.probe_colour(ffmpeg_.keep("match", track.init + track.segment));
    return media::matrix_filters(facts_.colour.matrix, wanted.matrix) +
           (wanted.full_range ? ",scale=in_color_matrix=bt709:out_color_matrix=bt709:in_range=tv:out_range="
                                "pc,format=yuv420p"
                              : "") +
           ",setparams=range=tv:colorspace=bt709";
  }

  [[nodiscard]] clip encode_picture(const stream_specimen& stream) const {
    const media::init_info rendition = media::read_init(stream.track.init).value_or(media::init_info{});
    const h264::picture_parameters wanted = h264::read_first_stream(stream.track.init).picture;
    const std::uint64_t per_slot = stream.samples.samples / made_.slots_per_segment;
    const std::uint64_t frames = made_.media.slots * per_slot;
    pixels::base_encoding encoding = framing_for(rendition, match_.takes_bands);
    // The last frame is held to the end of its slot, and a black slot follows.
    encoding.filter = fmt::format(
        "bwdif=mode=send_frame:deint=interlaced,fps={}/{}:start_time=0,tpad=stop_mode=clone:stop={},"
        "trim=end_frame={},tpad=stop={},setpts=N/FRAME_RATE/TB,{},{}",
        stream.samples.samples * stream.format.timescale, stream.duration(), 2 * per_slot, frames, per_slot,
        colour_filters(stream.track), encoding.filter);
    std::ranges::find(encoding.options, "x264-params", [](const auto& each) { return each.first; })->second +=
        fmt::format(
            ":bframes=0:ref=1:weightp=0:scenecut=0:psy=0:keyint={}:cabac={:d}:8x8dct={:d}:"
            "constrained-intra={:d}:chroma-qp-offset={}",
            per_slot, wanted.cabac, wanted.tools.transform_8x8, wanted.tools.constrained_intra,
            wanted.tools.chroma_qp_offsets.front());
    const std::uint64_t rate = stream.track.bits_per_s;
    std::vector<std::string> options = encoding.arguments();
    options.insert(options.end(), {"-map", "0:V:0", "-b:v", std::to_string(rate * 4 / 5), "-maxrate",
                                   std::to_string(rate * 4 / 5), "-bufsize", std::to_string(rate * 2 / 5)});
    const std::string file = ffmpeg_.encode(input_, std::move(options));

    clip made;
    made.set_frames_per_slot(static_cast<std::uint32_t>(per_slot));
    h264::transplant move(file, stream.track.init);
    for (const std::string_view sample : media::samples_of(file, encoded_track_id)) {
      require(h264::is_idr(sample) == (made.samples_size() % per_slot == 0),
              "its key frames came out of step");
      made.add_samples(move.next(sample));
    }
    require(std::cmp_equal(made.samples_size(), frames + per_slot),
            "its picture ends before the file says that it does");
    return made;
  }

  /// The fades hide the join, where an AAC frame overlaps with one of other sound.
  [[nodiscard]] clip encode_sound(const stream_specimen& stream, double wanted_lufs) const {
    clip made;
    made.set_sample_rate(std::lround(stream.samples_a_second() * media::aac_frame_samples / 25) * 25);
    // It is measured as it will be heard, since a mix to mono changes its loudness.
    const std::string sound = fmt::format("{},aformat=channel_layouts={}", facts_.sound,
                                          stream.format.aac_channels == 1 ? "mono" : "stereo");
    const auto own_lufs = facts_.sound.empty() ? std::nullopt : ffmpeg_.loudness(input_, sound);
    if (!own_lufs) {
      return made;
    }
    const std::string filter = fmt::format(
        "{},aresample=async=1:first_pts=0,volume={}dB,alimiter=limit=0.89:level="
        "0:latency=1,"
        "afade=in:d=0.03,afade=out:st={}:d=0.03",
        sound, wanted_lufs - *own_lufs, (made_.media.slots * made_.slot_s) - 0.06);
    const std::string file = ffmpeg_.encode(
        input_, {"-filter_complex", filter, "-vn", "-sn", "-t",
                 std::to_string(made_.media.slots * made_.slot_s), "-c:a", "aac", "-ar",
                 std::to_string(made.sample_rate()), "-ac", std::to_string(stream.format.aac_channels)});
    const std::vector<std::string_view> frames = media::samples_of(file, encoded_track_id);
    for (const std::string_view frame : frames | std::views::drop(1)) {  // the first only primes the decoder
      made.add_samples(frame.data(), frame.size());
    }
    return made;
  }

  /// The same check as the match's own segments get.
  void verify_bands() const {
    const std::array creatives{std::make_shared<const creative_media>(made_.media)};
    for (const stream_specimen& stream : streams_) {
      const track_specimen& track = stream.track;
      for (std::uint32_t slot = 0; !stream.format.sound && slot < made_.media.slots;
           slot += made_.slots_per_segment) {
        const std::string segment = stitch(track.segment, {.init = track.init,
                                                           .init_hash = track.init_hash,
                                                           .slot_s = made_.slot_s,
                                                           .first_slot = slot,
                                                           .creatives = creatives});
        if (const auto refusal = pixels::verify_segment(track.init, segment)) {
          throw media::unsupported(*refusal);
        }
      }
    }
  }

  const match_specimen& match_;
  std::vector<stream_specimen> streams_;
  ffmpeg ffmpeg_;
  std::filesystem::path input_;
  file_facts facts_;
  prepared_creative made_;
};

}  // namespace

prepared_creative prepare(std::string_view file, const match_specimen& match,
                          const std::function<bool()>& wanted) {
  return creative_encoder(file, match, wanted).run();
}

}  // namespace touchline::ads
