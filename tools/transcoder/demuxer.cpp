#include "transcoder/demuxer.h"

extern "C" {
#include <libavdevice/avdevice.h>
#include <libavutil/avstring.h>
#include <libavutil/display.h>
#include <libavutil/opt.h>
#include <libavutil/parseutils.h>
#include <libavutil/time.h>
}

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <filesystem>
#include <map>
#include <ranges>
#include <span>
#include <utility>

#include "ingest/source_timeline.h"
#include "media/language.h"
#include "transcoder/key_frame.h"
#include "util/log.h"

namespace touchline::ingest {
namespace {

/// How much of the input may be read to find its streams.
constexpr std::int64_t max_probe_us = 5'000'000;
/// A track that has had nothing for this long can take another stream.
constexpr std::int64_t stopped_after_us = 1'000'000;
/// A little over the longest pause that is filled. Nothing else tells a reader that its peer has gone.
constexpr std::int64_t default_max_silence_us = max_hole_us + 2'000'000;
constexpr std::uint32_t scte35_stream_type = 0x86;
/// The short names of ffmpeg's command line.
const std::map<std::string, std::string> option_aliases{{"r", "framerate"},
                                                        {"s", "video_size"},
                                                        {"pix_fmt", "pixel_format"},
                                                        {"ar", "sample_rate"},
                                                        {"ac", "channels"}};

std::string location_of(const input_options& input) {
  if (input.url == "-") {
    return "pipe:";
  }
  // What comes before a colon in a file's name would be taken for a protocol.
  std::error_code not_a_file;
  return std::filesystem::exists(input.url, not_a_file) ? "file:" + input.url : input.url;
}

std::int64_t parse_duration_us(const std::string& option, const std::string& value) {
  std::int64_t duration_us = 0;
  av::check(av_parse_time(&duration_us, value.c_str(), 1), "read --input-option " + option);
  return duration_us;
}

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
    : input_(input), left_out_(left_out) {
  avdevice_register_all();
  context_ = open(input);
  if (std::string_view(context_->iformat->name) == "dash" && context_->duration <= 0) {
    throw std::runtime_error(
        fmt::format("{} is live DASH, of which FFmpeg repeats and skips segments. Give the source's HLS "
                    "playlist, or send it by SRT or RTMP",
                    input.shown()));
  }
  if (std::string_view(context_->iformat->name) == "mpegts" && context_->pb->seekable == 0) {
    context_->pb = codec_watch_.emplace(context_->pb).stream();
    context_->flags |= AVFMT_FLAG_CUSTOM_IO;
  }
  const int mapped_streams = static_cast<int>(context_->nb_streams);
  av::check(avformat_find_stream_info(context_.get(), nullptr), "find the streams of " + input.shown());
  choose_streams(input, commentaries, mapped_streams);
  const bool has_end =
      context_->duration > 0 && context_->duration_estimation_method != AVFMT_DURATION_FROM_BITRATE;
  recording_ =
      !input.is_always_live() && (std::string_view(context_->iformat->name) == "lavfi" ||
                                  (has_end && context_->pb != nullptr && context_->pb->seekable != 0));
  if (skip_us_ != 0 && !rewind()) {
    throw std::runtime_error(fmt::format("ffmpeg cannot seek in {}", input.shown()));
  }
}

/// Gives the container, if an option names it.
const AVInputFormat* demuxer::read_options(const input_options& input, av::dictionary& options) {
  const AVInputFormat* container = nullptr;
  for (const std::string& option : input.ffmpeg) {
    const std::pair<std::string, std::string> fields = absl::StrSplit(option, absl::MaxSplits('=', 1));
    const auto& [name, value] = fields;
    if (name == "f") {
      container = av_find_input_format(value.c_str());
      av::check(container == nullptr ? AVERROR_DEMUXER_NOT_FOUND : 0, "read --input-option " + option);
    } else if (name == "stream_loop") {
      av::check(absl::SimpleAtoi(value, &loops_) ? 0 : AVERROR(EINVAL), "read --input-option " + option);
    } else if (name == "ss") {
      skip_us_ = parse_duration_us(option, value);
    } else if (name == "t") {
      remaining_us_ = parse_duration_us(option, value);
    } else if (name == "rw_timeout") {
      av::check(absl::SimpleAtoi(value, &max_silence_us_.emplace()) ? 0 : AVERROR(EINVAL),
                "read --input-option " + option);
    } else {
      options.set(option_aliases.contains(name) ? option_aliases.at(name) : name, value);
    }
  }
  return container;
}

av::input demuxer::open(const input_options& input) {
  av::dictionary options;
  options.set("analyzeduration", std::to_string(max_probe_us));
  const bool takes_rtmp_calls = input.listen && input.scheme() == "rtmp";
  if (input.listen && !takes_rtmp_calls) {
    if (input.scheme().starts_with("rtmp")) {
      throw std::runtime_error(
          "--listen can check a stream key only with rtmp://. Put a TLS proxy before that");
    }
    input.scheme() == "srt" ? options.set("mode", "listener") : options.set("listen", "1");
  }
  const AVInputFormat* container = read_options(input, options);
  limit_silence(input, options);
  AVFormatContext* opened = nullptr;
  if (takes_rtmp_calls) {
    AVIOContext* flv =
        rtmp_listener_.emplace(input.url, max_silence_us_ ? *max_silence_us_ / 1000 : -1).stream();
    opened = avformat_alloc_context();
    opened->pb = flv;
    container = av_find_input_format("flv");
  }
  if (const int error = avformat_open_input(&opened, location_of(input).c_str(), container, options.get());
      error < 0) {
    throw std::runtime_error(fmt::format("ffmpeg cannot read {}: {}.{}", input.shown(), av::describe(error),
                                         input.is_always_live() && !input.listen
                                             ? " Is the source running? If it calls us, add --listen."
                                             : ""));
  }
  av::input context(opened);
  if (const AVDictionaryEntry* unknown = av_dict_get(*options.get(), "", nullptr, AV_DICT_IGNORE_SUFFIX)) {
    throw std::runtime_error(fmt::format("{} has no input option '{}'", input.shown(), unknown->key));
  }
  return context;
}

void demuxer::limit_silence(const input_options& input, av::dictionary& options) {
  const std::string scheme = input.scheme();
  const bool is_rtsp = scheme.starts_with("rtsp");
  if (!max_silence_us_ &&
      (scheme == "tcp" || scheme.starts_with("http") || scheme.starts_with("rtmp") || is_rtsp)) {
    max_silence_us_ = default_max_silence_us;
  }
  if (max_silence_us_ && *max_silence_us_ <= 0) {  // no limit, as in FFmpeg
    max_silence_us_.reset();
  }
  if (max_silence_us_ && !(input.listen && scheme == "rtmp")) {
    av_dict_set_int(options.get(), is_rtsp ? "timeout" : "rw_timeout", *max_silence_us_,
                    AV_DICT_DONT_OVERWRITE);
  }
}

bool demuxer::polls() const {
  return av_match_name(context_->iformat->name, "hls,dash") != 0;
}

const AVProgram* demuxer::programme_of(int stream) const {
  return av_find_program_from_stream(context_.get(), nullptr, stream);
}

/// The first. Of a playlist's variants, the largest.
const AVStream* demuxer::choose_picture() const {
  const AVStream* best = nullptr;
  for (const AVStream* stream : std::span(context_->streams, context_->nb_streams)) {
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
       (programme = av_find_program_from_stream(context_.get(), programme, stream.index)) != nullptr;) {
    for (const unsigned index : std::span(programme->stream_index, programme->nb_stream_indexes)) {
      if (std::cmp_equal(index, tracks_[picture_track].stream)) {
        return false;
      }
      has_picture = has_picture || is_picture(*context_->streams[index]);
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
           return is_sound(*context_->streams[index]) && may_carry(tag_of(*context_->streams[index]), stream);
         });
}

/// The first `mapped_streams` were known before probing: in MPEG-TS, from the first programme map.
void demuxer::choose_streams(const input_options& input, std::size_t commentaries, int mapped_streams) {
  const AVStream* picture = choose_picture();
  if (picture == nullptr) {
    throw std::runtime_error(fmt::format("{} has no video", input.shown()));
  }
  tracks_ = {{picture->index}};
  first_streams_ = static_cast<int>(context_->nb_streams);
  // Probing adds each version of a programme map to the last. So a picture that it adds after a picture and
  // its sound is of a later version, as is all that follows.
  bool is_later = false;
  for (AVStream* stream : std::span(context_->streams, context_->nb_streams)) {
    is_later = is_later || (is_picture(*stream) && stream->index >= mapped_streams &&
                            stream->index > picture->index && !languages_.empty() && !polls() &&
                            programme_of(stream->index) != nullptr && !is_of_another_programme(*stream));
    if (stream == picture) {
      rate_ = plausible_rate(av_guess_frame_rate(context_.get(), stream, nullptr));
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
  if (awaits_sound(*context_) && input.is_always_live()) {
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
    const AVStream* each = context_->streams[index];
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
  const std::int64_t start_us =
      (context_->start_time == AV_NOPTS_VALUE ? 0 : context_->start_time) + skip_us_;
  start_us_ = skip_us_ != 0 && tracks_[picture_track].heard_us == 0 ? std::optional(start_us) : std::nullopt;
  // MPEG-TS is searched by decoding time, and its first picture is decoded before the stream's start.
  std::int64_t target_us = skip_us_ == 0 ? start_us - AV_TIME_BASE : start_us;
  if (skip_us_ != 0 && recording_ && av_match_name(context_->iformat->name, "mpegts,mpeg") != 0) {
    target_us = key_frame_before_us(*context_, *context_->streams[tracks_[picture_track].stream], start_us);
  }
  return avformat_seek_file(context_.get(), -1, INT64_MIN, target_us, target_us, 0) >= 0 ||
         avformat_seek_file(context_.get(), -1, INT64_MIN, start_us, start_us, 0) >= 0;
}

/// Each track keeps its PID.
void demuxer::start_afresh() {
  log::info("a stream's codec has changed");
  AVFormatContext* opened = avformat_alloc_context();
  opened->pb = codec_watch_.value().stream();
  av::check(avformat_open_input(&opened, nullptr, context_->iformat, nullptr), "follow a change of codec");
  const av::input before = std::exchange(context_, av::input(opened));
  const std::span streams(opened->streams, opened->nb_streams);
  for (track& each : tracks_) {
    const auto same = each.stream < 0
                          ? streams.end()
                          : std::ranges::find(streams, before->streams[each.stream]->id, &AVStream::id);
    const bool suits =
        same != streams.end() && (&each == &tracks_[picture_track] ? is_picture(**same) : is_sound(**same));
    each.stream = suits ? (*same)->index : -1;
    each.format.reset();
  }
  first_streams_ = 0;
  replaced_.clear();
  further_.clear();
}

/// FFmpeg reports a failed poll as the end. Only a playlist that has ended has a duration when it is opened.
bool demuxer::playlist_has_ended() {
  try {
    return open(input_)->duration > 0;
  } catch (const std::runtime_error&) {
    return false;
  }
}

/// A demuxer or a protocol may report a time-out as the end, or as any other error.
void demuxer::note_end(int result, std::int64_t waited_us) {
  const int cause = context_->pb != nullptr && context_->pb->error < 0 ? context_->pb->error : result;
  if (max_silence_us_ && (waited_us >= *max_silence_us_ || cause == AVERROR(ETIMEDOUT))) {
    throw std::runtime_error(
        fmt::format("nothing has come from the input for {} s, so its connection is given up",
                    *max_silence_us_ / AV_TIME_BASE));
  }
  const bool poll_failed = polls() && !recording_ && !playlist_has_ended();
  cut_off_ = cause == AVERROR(ECONNRESET) || poll_failed;
  log::info("the input has ended",
            {{"cause", poll_failed ? "its playlist could not be read" : av::describe(cause)}});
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
    av::packet data(av_packet_alloc());
    const std::int64_t began_us = av_gettime_relative();
    const int result = av_read_frame(context_.get(), data.get());
    if (result == AVERROR(EAGAIN)) {
      av_usleep(10'000);
      continue;
    }
    if (result == AVERROR_EOF && codec_watch_ && codec_watch_->resume()) {
      start_afresh();
      continue;
    }
    if (result == AVERROR_EOF && loops_ != 0 && !std::exchange(rewound, true) && rewind()) {
      --loops_;
      continue;
    }
    if (result < 0) {
      note_end(result, av_gettime_relative() - began_us);
      break;
    }
    const AVStream& stream = *context_->streams[data->stream_index];
    const track* owner = track_of(stream);
    if (owner == nullptr) {
      if ((stream.disposition & AV_DISPOSITION_ATTACHED_PIC) == 0 && !replaced_.contains(stream.index)) {
        left_out_.add(omission_of(stream));
      }
      continue;
    }
    av_packet_rescale_ts(data.get(), stream.time_base, av::microseconds);
    if (is_picture(stream)) {
      count_picture(*data);
    }
    return source_packet{static_cast<std::size_t>(owner - tracks_.data()), std::move(data), owner->format};
  }
  return std::nullopt;
}

}  // namespace touchline::ingest
