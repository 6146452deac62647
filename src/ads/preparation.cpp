#include "ads/preparation.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "ads/clips.h"
#include "media/cenc/encrypted_input.h"
#include "media/multiplex.h"
#include "media/unsupported.h"
#include "pixels/verification.h"

namespace touchline::ads {
namespace {

using media::require;

/// Each is a key frame, and a segment with bands may have only so many.
constexpr std::int64_t max_slots_per_segment = 6;
/// EBU R 128, for a match that is silent so far.
constexpr double usual_lufs = -23;

std::vector<stream_specimen> streams_of(const track_specimen& track) {
  const media::fragments segment = media::read_fragments(track.segment);
  const std::vector<media::separate_init> inits = media::split_init(track.init);
  std::vector<stream_specimen> streams;
  for (const media::stream_format& stream : media::read_format(track.init).streams) {
    const auto samples = std::ranges::find(segment.tracks, stream.track_id, &media::track_samples::track_id);
    const auto own = std::ranges::find(inits, stream.track_id, &media::separate_init::id_in_multiplex);
    require(samples != segment.tracks.end(), "one of the match's tracks has no samples");
    streams.push_back({track, stream, *samples, own == inits.end() ? "" : own->bytes});
    require(streams.back().duration() > 0, "one of the match's tracks has no samples");
  }
  require(!streams.empty(), "the match's video is not fragmented MP4");
  require(media::cenc::schemes_of(track.init).empty(), "the match's encoder encrypts its video");
  return streams;
}

/// Those of the tracks that can have ads. There must be a picture among them, and sound if the match has any.
std::vector<stream_specimen> streams_for_ads(const match_specimen& match,
                                             std::vector<model::track_without_ads>& passed_over) {
  std::vector<stream_specimen> kept;
  std::vector<std::pair<bool, std::string>> causes;  // with whether each track is sound
  for (const track_specimen& track : match.tracks) {
    const std::vector<stream_specimen> streams = streams_of(track);
    try {
      for (const stream_specimen& each : streams) {
        each.format.sound ? check_sound(each) : check_picture(each);
      }
      std::ranges::copy(streams, std::back_inserter(kept));
    } catch (const media::unsupported& cause) {
      causes.emplace_back(streams.front().format.sound, cause.what());
      passed_over.emplace_back().set_init_hash(track.init_hash);
      passed_over.back().set_cause(cause.what());
    }
  }
  for (const auto& [sound, cause] : causes) {
    if (std::ranges::count(kept, sound, [](const auto& each) { return each.format.sound; }) == 0) {
      throw media::unsupported(std::string("no ad can be encoded for the match's ") +
                               (sound ? "commentary" : "video") + ", since " + cause);
    }
  }
  return kept;
}

/// As many as the segment has seconds, or the next number below that divides every rendition's frames.
std::uint32_t slots_per_segment(const std::vector<stream_specimen>& streams, double segment_s) {
  std::uint64_t frames = 0;
  for (const stream_specimen& each : streams) {
    frames = each.format.sound ? frames : std::gcd(frames, each.samples.samples);
  }
  auto slots = std::clamp<std::int64_t>(std::llround(segment_s), 1, max_slots_per_segment);
  while (frames % slots != 0) {
    --slots;
  }
  return static_cast<std::uint32_t>(slots);
}

class creative_encoder {
 public:
  creative_encoder(std::string_view file, const match_specimen& match, const std::function<bool()>& wanted)
      : match_(match),
        streams_(streams_for_ads(match, made_.passed_over)),
        first_(streams_of(match.tracks.front()).front()),
        ffmpeg_(wanted),
        ad_{.tools = ffmpeg_, .input = ffmpeg_.keep("input", file)} {
    require(!first_.format.sound, "the match has no picture");
    ad_.facts = ffmpeg_.probe(ad_.input);
    made_.slots_per_segment = ad_.slots_per_segment = slots_per_segment(streams_, first_.duration_s());
    made_.slot_s = ad_.slot_s = first_.duration_s() / made_.slots_per_segment;
    require(ad_.facts.duration_s < max_creative_s + 1, "it is longer than two minutes");
    made_.media.slots = ad_.slots =
        static_cast<std::uint32_t>(std::ceil((ad_.facts.duration_s / made_.slot_s) - overrun_slots));
    require(made_.media.slots >= made_.slots_per_segment, "it is shorter than one of the match's segments");
    require(made_.media.slots <= std::numeric_limits<std::uint8_t>::max(),
            "it is longer than 255 of the match's segments");
  }

  prepared_creative run() && {
    const double match_lufs = loudness_of(match_.recent_sound).value_or(usual_lufs);
    for (const stream_specimen& stream : streams_) {
      clip& made = made_.media.clips.emplace_back(
          stream.format.sound
              ? encode_sound(ad_, stream, loudness_of(stream.track.recent_sound).value_or(match_lufs))
              : encode_picture(ad_, stream));
      made.set_init_hash(stream.track.init_hash);
      made.set_track_id(stream.format.track_id);
      made.set_composition_offset(
          static_cast<std::int32_t>(stream.samples.presentation_time - stream.samples.decode_time));
      made.set_lead_s(stream.seconds(made.composition_offset() + stream.format.edit) -
                      first_.seconds(first_.format.edit));
    }
    verify_bands();
    return std::move(made_);
  }

 private:
  [[nodiscard]] std::optional<double> loudness_of(const std::string& recent_sound) const {
    return ad_.facts.sound.empty() || recent_sound.empty()
               ? std::nullopt
               : ffmpeg_.loudness(ffmpeg_.keep("match", recent_sound), "[0:a:0]anull");
  }

  /// The same check as the match's own segments get.
  void verify_bands() const {
    const std::array creatives{std::make_shared<const creative_media>(made_.media)};
    for (const stream_specimen& stream : streams_) {
      const track_specimen& track = stream.track;
      for (std::uint32_t slot = 0; track.takes_bands && !stream.format.sound && slot < made_.media.slots;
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
  prepared_creative made_;
  std::vector<stream_specimen> streams_;
  stream_specimen first_;  // seals have its times
  ffmpeg ffmpeg_;
  ad_source ad_;
};

}  // namespace

prepared_creative prepare(std::string_view file, const match_specimen& match,
                          const std::function<bool()>& wanted) {
  return creative_encoder(file, match, wanted).run();
}

}  // namespace touchline::ads
