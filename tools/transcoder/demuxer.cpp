#include "transcoder/demuxer.h"

extern "C" {
#include <libavutil/avstring.h>
#include <libavutil/display.h>
#include <libavutil/opt.h>
#include <libavutil/time.h>
}

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <ranges>
#include <span>
#include <utility>

#include "media/language.h"
#include "transcoder/key_frame.h"

namespace touchline::ingest {
namespace {

/// A track that has had nothing for this long can take another stream.
constexpr std::int64_t stopped_after_us = 1'000'000;
constexpr std::uint32_t scte35_stream_type = 0x86;
bool is_picture(const AVStream& stream) {
  return stream.codecpar->codec_type == AVMEDIA_TYPE_VIDEO &&
         (stream.disposition & AV_DISPOSITION_ATTACHED_PIC) == 0;
}

bool is_sound(const AVStream& stream) {
  return stream.codecpar->codec_type == AVMEDIA_TYPE_AUDIO;
}

std::string language_of(const AVStream& stream) {
  const AVDictionaryEntry* tag = av_dict_get(stream.metadata, "language", nullptr, 0);
  return tag != nullptr && is_language_tag(tag->value) && std::string_view(tag->value) != "und" ? tag->value
                                                                                                : "";
}

/// The same for each way to write one language.
std::string tag_of(const AVStream& stream) {
  return media::canonical_language(language_of(stream));
}

bool may_carry(const std::string& track_language, const AVStream& stream) {
  return track_language.empty() || tag_of(stream).empty() || track_language == tag_of(stream);
}

/// FLV's header announces sound, whose stream does not exist until its first packet.
bool awaits_sound(AVFormatContext& context) {
  constexpr std::int64_t flv_has_audio = 4;
  std::int64_t missing = 0;
  return av_opt_get_int(&context, "missing_streams", AV_OPT_SEARCH_CHILDREN, &missing) >= 0 &&
         (missing & flv_has_audio) != 0;
}

std::string omission_of(const AVStream& stream) {
  const AVCodecID codec = stream.codecpar->codec_id;
  switch (stream.codecpar->codec_type) {
    case AVMEDIA_TYPE_VIDEO:
      return "further video streams";
    case AVMEDIA_TYPE_AUDIO:
      return "further audio streams";
    case AVMEDIA_TYPE_SUBTITLE:
      return fmt::format("subtitles ({})", avcodec_get_name(codec));
    default:
      break;
  }
  // Without their registration descriptor, cues are known only by their stream type.
  if (codec == AV_CODEC_ID_SCTE_35 || stream.codecpar->codec_tag == scte35_stream_type) {
    return "SCTE-35 cues";
  }
  return codec == AV_CODEC_ID_NONE ? "timecode or unknown data"
                                   : fmt::format("data ({})", avcodec_get_name(codec));
}

std::shared_ptr<const stream_format> format_of(const AVStream& stream) {
  auto format = std::make_shared<stream_format>();
  format->codec.reset(avcodec_parameters_alloc());
  av::check(avcodec_parameters_copy(format->codec.get(), stream.codecpar), "describe a stream");
  // A container's figure overrides the codec's only if they differ, so that the codec's can change later.
  if (av_cmp_q(stream.sample_aspect_ratio, stream.codecpar->sample_aspect_ratio) != 0) {
    format->aspect = stream.sample_aspect_ratio;
  }
  if (const std::uint8_t* matrix = av_stream_get_side_data(&stream, AV_PKT_DATA_DISPLAYMATRIX, nullptr)) {
    const double degrees = -av_display_rotation_get(reinterpret_cast<const std::int32_t*>(matrix));
    format->quarter_turns = std::isnan(degrees) ? 0 : static_cast<int>((std::lround(degrees / 90) + 4) % 4);
  }
  return format;
}

}  // namespace

std::optional<frame_rate> plausible_rate(AVRational rate) {
  constexpr double max_frames_a_second = 300;
  return rate.num > 0 && rate.den > 0 && av_q2d(rate) <= max_frames_a_second
             ? std::optional(frame_rate{rate.num, rate.den})
             : std::nullopt;
}

demuxer::demuxer(const input_options& input, std::size_t commentaries, omissions& left_out)
    : left_out_(left_out),
      container_(input),
      loops_(container_.range().loops),
      remaining_us_(container_.range().length_us) {
  choose_streams(input, commentaries);
  if (container_.range().skip_us != 0 && !rewind()) {
    throw std::runtime_error(fmt::format("ffmpeg cannot seek in {}", input.shown()));
  }
}

const AVProgram* demuxer::programme_of(int stream) const {
  return av_find_program_from_stream(container_.get(), nullptr, stream);
}

/// The first. Of a playlist's variants, the largest.
const AVStream* demuxer::choose_picture() const {
  const AVStream* best = nullptr;
  for (const AVStream* stream : std::span(container_->streams, container_->nb_streams)) {
    if (is_picture(*stream) &&
        (best == nullptr || (polls() && stream->codecpar->height > best->codecpar->height))) {
      best = stream;
    }
  }
  return best;
}

/// It goes with a picture, but not with the one that is published.
bool demuxer::is_of_another_programme(const AVStream& stream) const {
  bool has_picture = false;
  for (AVProgram* programme = nullptr;
       (programme = av_find_program_from_stream(container_.get(), programme, stream.index)) != nullptr;) {
    for (const unsigned index : std::span(programme->stream_index, programme->nb_stream_indexes)) {
      if (std::cmp_equal(index, tracks_[picture_track].stream)) {
        return false;
      }
      has_picture = has_picture || is_picture(*container_->streams[index]);
    }
  }
  return has_picture;
}

/// It is of a variant of sound alone, and the published variant has sound in that language too.
bool demuxer::repeats_the_variants_sound(const AVStream& stream) const {
  const AVProgram* variant = programme_of(tracks_[picture_track].stream);
  if (!polls() || !is_sound(stream) || variant == nullptr) {
    return false;
  }
  const std::span own(variant->stream_index, variant->nb_stream_indexes);
  return std::ranges::count(own, static_cast<unsigned>(stream.index)) == 0 &&
         std::ranges::any_of(own, [&](unsigned index) {
           return is_sound(*container_->streams[index]) &&
                  may_carry(tag_of(*container_->streams[index]), stream);
         });
}

void demuxer::choose_streams(const input_options& input, std::size_t commentaries) {
  const AVStream* picture = choose_picture();
  if (picture == nullptr) {
    throw std::runtime_error(fmt::format("{} has no video", input.shown()));
  }
  tracks_ = {{picture->index}};
  first_streams_ = static_cast<int>(container_->nb_streams);
  // Probing adds each version of a programme map to the last. So a picture that it adds after a picture and
  // its sound is of a later version, as is all that follows.
  bool is_later = false;
  for (AVStream* stream : std::span(container_->streams, container_->nb_streams)) {
    is_later = is_later || (is_picture(*stream) && stream->index >= container_.mapped_streams() &&
                            stream->index > picture->index && !languages_.empty() && !polls() &&
                            programme_of(stream->index) != nullptr && !is_of_another_programme(*stream));
    if (stream == picture) {
      rate_ = plausible_rate(av_guess_frame_rate(container_.get(), stream, nullptr));
    } else if (is_later || is_of_another_programme(*stream) || repeats_the_variants_sound(*stream) ||
               is_picture(*stream)) {
      stream->discard = polls() ? AVDISCARD_ALL : stream->discard;  // otherwise its first packet reports it
    } else if (is_sound(*stream)) {
      tracks_.push_back({stream->index, tag_of(*stream)});
      languages_.push_back(language_of(*stream));
    } else if (stream->codecpar->codec_type != AVMEDIA_TYPE_VIDEO) {
      left_out_.add(omission_of(*stream));
    }
  }
  if (awaits_sound(*container_) && input.is_always_live()) {
    languages_.emplace_back();
  }
  tracks_.resize(1 + (commentaries != 0 ? commentaries : languages_.size()));
}

/// Streams that are new in a programme map take the tracks that have left it: by language, or else in order.
demuxer::track* demuxer::track_by_programme_map(const AVStream& stream) {
  const AVProgram* programme = programme_of(stream.index);
  if (programme == nullptr) {
    return nullptr;
  }
  const auto has_left = [this](const track& each) { return programme_of(each.stream) == nullptr; };
  if (is_picture(stream)) {
    return has_left(tracks_[picture_track]) ? &tracks_[picture_track] : nullptr;
  }
  std::vector<track*> vacated;
  for (track& each : std::span(tracks_).subspan(picture_track + 1) | std::views::filter(has_left)) {
    vacated.push_back(&each);
  }
  std::vector<const AVStream*> added;
  for (const unsigned index : std::span(programme->stream_index, programme->nb_stream_indexes)) {
    const AVStream* each = container_->streams[index];
    if (is_sound(*each) && !further_.contains(each->index) &&
        std::ranges::count(tracks_, each->index, &track::stream) == 0) {
      added.push_back(each);
    }
  }
  const auto has_its_language = [&](const AVStream* each) {
    return !tag_of(*each).empty() && std::ranges::count(vacated, tag_of(*each), &track::language) > 0;
  };
  std::ranges::stable_partition(added, has_its_language);
  for (const AVStream* each : added) {
    const auto match = has_its_language(each) ? std::ranges::find(vacated, tag_of(*each), &track::language)
                                              : vacated.begin();
    if (match == vacated.end() || each == &stream) {
      return match != vacated.end() && may_carry((*match)->language, stream) ? *match : nullptr;
    }
    vacated.erase(match);
  }
  return nullptr;
}

/// For a stream of which no programme map says what it replaces.
demuxer::track* demuxer::stopped_track_for(const AVStream& stream) {
  const auto found = std::ranges::find_if(tracks_, [&](const track& each) {
    const bool of_its_kind = &each == &tracks_[picture_track] ? is_picture(stream) : is_sound(stream);
    const bool map_decides = programme_of(stream.index) != nullptr && programme_of(each.stream) == nullptr;
    return of_its_kind && !map_decides && may_carry(each.language, stream) &&
           (each.stream < 0 || av_gettime_relative() - each.heard_us > stopped_after_us);
  });
  return found == tracks_.end() ? nullptr : &*found;
}

demuxer::track* demuxer::track_of(const AVStream& stream) {
  const auto own = std::ranges::find(tracks_, stream.index, &track::stream);
  track* found = own == tracks_.end() ? nullptr : &*own;
  if (found == nullptr && !further_.contains(stream.index)) {
    found = track_by_programme_map(stream);
  }
  if (found == nullptr && (stream.index >= first_streams_ || replaced_.contains(stream.index))) {
    found = stopped_track_for(stream);
  } else if (found == nullptr) {
    further_.insert(stream.index);
  }
  if (found == nullptr) {
    return nullptr;
  }
  if (found->stream != stream.index) {
    replaced_.insert(std::exchange(found->stream, stream.index));
    found->format.reset();
    found->language = is_sound(stream) && found->language.empty() ? tag_of(stream) : found->language;
  }
  if (!found->format || found->format->codec->codec_id != stream.codecpar->codec_id) {
    found->format = format_of(stream);
  }
  found->heard_us = av_gettime_relative();
  return found;
}

bool demuxer::rewind() {
  const std::int64_t skip_us = container_.range().skip_us;
  const std::int64_t start_us =
      (container_->start_time == AV_NOPTS_VALUE ? 0 : container_->start_time) + skip_us;
  start_us_ = skip_us != 0 && tracks_[picture_track].heard_us == 0 ? std::optional(start_us) : std::nullopt;
  // MPEG-TS is searched by decoding time, and its first picture is decoded before the stream's start.
  std::int64_t target_us = skip_us == 0 ? start_us - AV_TIME_BASE : start_us;
  if (skip_us != 0 && is_recording() && av_match_name(container_->iformat->name, "mpegts,mpeg") != 0) {
    target_us =
        key_frame_before_us(*container_, *container_->streams[tracks_[picture_track].stream], start_us);
  }
  return avformat_seek_file(container_.get(), -1, INT64_MIN, target_us, target_us, 0) >= 0 ||
         avformat_seek_file(container_.get(), -1, INT64_MIN, start_us, start_us, 0) >= 0;
}

/// Each track keeps its PID.
void demuxer::follow_streams(const AVFormatContext& before) {
  const std::span streams(container_->streams, container_->nb_streams);
  for (track& each : tracks_) {
    const auto same = each.stream < 0
                          ? streams.end()
                          : std::ranges::find(streams, before.streams[each.stream]->id, &AVStream::id);
    const bool suits =
        same != streams.end() && (&each == &tracks_[picture_track] ? is_picture(**same) : is_sound(**same));
    each.stream = suits ? (*same)->index : -1;
    each.format.reset();
  }
  first_streams_ = 0;
  replaced_.clear();
  further_.clear();
}

/// A seek ends at a key frame. The pictures from there to the start are decoded, but not shown.
void demuxer::count_picture(AVPacket& data) {
  data.duration =
      data.duration > 0 ? data.duration : std::llround(1e6 / rate_.value_or(frame_rate{}).value());
  if (start_us_ && data.pts != AV_NOPTS_VALUE && data.pts + (data.duration / 2) < *start_us_) {
    data.flags |= AV_PKT_FLAG_DISCARD;
    return;
  }
  if (start_us_ && data.dts >= *start_us_) {
    start_us_.reset();
  }
  if (remaining_us_) {
    *remaining_us_ -= data.duration;
  }
}

std::optional<source_packet> demuxer::read() {
  for (bool rewound = false; remaining_us_.value_or(1) > 0;) {
    av::packet data = container_.read();
    if (!data) {
      if (const av::input before = container_.start_afresh()) {
        follow_streams(*before);
      } else if (loops_ != 0 && container_.can_loop() && !std::exchange(rewound, true) && rewind()) {
        --loops_;
      } else {
        cut_off_ = container_.judge_end();
        break;
      }
      continue;
    }
    const AVStream& stream = *container_->streams[data->stream_index];
    const track* owner = track_of(stream);
    if (owner == nullptr) {
      if ((stream.disposition & AV_DISPOSITION_ATTACHED_PIC) == 0 && !replaced_.contains(stream.index)) {
        left_out_.add(omission_of(stream));
      }
      continue;
    }
    if (is_picture(stream)) {
      count_picture(*data);
    }
    return source_packet{static_cast<std::size_t>(owner - tracks_.data()), std::move(data), owner->format};
  }
  return std::nullopt;
}

}  // namespace touchline::ingest
