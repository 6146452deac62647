#include "transcoder/container.h"

extern "C" {
#include <libavdevice/avdevice.h>
#include <libavutil/avstring.h>
#include <libavutil/parseutils.h>
#include <libavutil/time.h>
}

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <utility>

#include "ingest/source_timeline.h"
#include "media/dash_manifest.h"
#include "util/log.h"

namespace touchline::ingest {
namespace {

/// How much of the input may be read to find its streams.
constexpr std::int64_t max_probe_us = 5'000'000;
/// A little over the longest pause that is filled. Nothing else tells a reader that its peer has gone.
constexpr std::int64_t default_max_silence_us = max_hole_us + 2'000'000;
/// How much longer than its packets a whole recording may say that it is.
constexpr std::int64_t max_shortfall_us = 1'000'000;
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

}  // namespace

container::container(const input_options& input) : input_(input), read_began_us_(av_gettime_relative()) {
  avdevice_register_all();
  context_ = open(input);
  finished_playlist_ = polls() && context_->duration > 0;
  if (is("dash")) {
    check_dash();
  }
  if (is("hls")) {
    segments_.take_over(*context_, max_silence_us_);
    context_->interrupt_callback = {
        [](void* self) { return static_cast<container*>(self)->is_lost() ? 1 : 0; }, this};
  }
  bytes_ = context_->pb != nullptr && !polls() ? avio_size(context_->pb) : 0;
  if (is("mpegts") && context_->pb->seekable == 0) {
    context_->pb = codec_watch_.emplace(context_->pb).stream();
    context_->flags |= AVFMT_FLAG_CUSTOM_IO;
  }
  mapped_streams_ = static_cast<int>(context_->nb_streams);
  av::check(avformat_find_stream_info(context_.get(), nullptr), "find the streams of " + input.shown());
  const bool has_end =
      context_->duration > 0 && context_->duration_estimation_method != AVFMT_DURATION_FROM_BITRATE;
  recording_ =
      !input.is_always_live() && (is("lavfi") || finished_playlist_ ||
                                  (has_end && context_->pb != nullptr && context_->pb->seekable != 0));
}

/// Gives the format, if an option names it.
const AVInputFormat* container::read_options(const input_options& input, av::dictionary& options) {
  const AVInputFormat* format = nullptr;
  for (const std::string& option : input.ffmpeg) {
    const std::pair<std::string, std::string> fields = absl::StrSplit(option, absl::MaxSplits('=', 1));
    const auto& [name, value] = fields;
    if (name == "f") {
      format = av_find_input_format(value.c_str());
      av::check(format == nullptr ? AVERROR_DEMUXER_NOT_FOUND : 0, "read --input-option " + option);
    } else if (name == "stream_loop") {
      av::check(absl::SimpleAtoi(value, &range_.loops) ? 0 : AVERROR(EINVAL),
                "read --input-option " + option);
    } else if (name == "ss") {
      range_.skip_us = parse_duration_us(option, value);
    } else if (name == "t") {
      range_.length_us = parse_duration_us(option, value);
    } else if (name == "rw_timeout") {
      av::check(absl::SimpleAtoi(value, &max_silence_us_.emplace()) ? 0 : AVERROR(EINVAL),
                "read --input-option " + option);
    } else {
      options.set(option_aliases.contains(name) ? option_aliases.at(name) : name, value);
    }
  }
  return format;
}

av::input container::open(const input_options& input) {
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
  const AVInputFormat* format = read_options(input, options);
  limit_silence(input, options);
  AVIOContext* flv = nullptr;
  if (takes_rtmp_calls) {
    flv = rtmp_listener_.emplace(input.url, max_silence_us_ ? *max_silence_us_ / 1000 : -1).stream();
    format = av_find_input_format("flv");
  }
  AVFormatContext* opened = avformat_alloc_context();
  opened->pb = flv;
  if (const int error = avformat_open_input(&opened, location_of(input).c_str(), format, options.get());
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

/// FFmpeg has read it once, and keeps no copy.
std::string container::read_manifest() {
  av::dictionary options;
  read_options(input_, options);
  limit_silence(input_, options);
  AVIOContext* opened = nullptr;
  const std::string what = fmt::format("read {} again", input_.shown());
  av::check(avio_open2(&opened, context_->url, AVIO_FLAG_READ, nullptr, options.get()), what);
  const std::unique_ptr<AVIOContext, av::freed_by<avio_closep>> stream(opened);
  std::string text;
  for (int byte = avio_r8(opened); avio_feof(opened) == 0; byte = avio_r8(opened)) {
    text += static_cast<char>(byte);
  }
  av::check(opened->error, what);
  return text;
}

/// Refuses what FFmpeg would misread.
void container::check_dash() {
  const auto refuse = [this](std::string_view cause) {
    throw std::runtime_error(fmt::format("{} {}", input_.shown(), cause));
  };
  if (!finished_playlist_) {
    refuse(
        "is live DASH, of which FFmpeg repeats and skips segments. Give the source's HLS playlist, or send "
        "it by SRT or RTMP");
  }
  const media::segment_list_features lists = media::read_segment_lists(read_manifest());
  if (lists.byte_ranges && (lists.start_number || !input_.scheme().starts_with("http"))) {
    refuse(
        "lists byte ranges of a single file, which FFmpeg misreads. Delete its SegmentList elements, and "
        "each file is read whole");
  }
  if (lists.start_number) {
    refuse(
        "has a startNumber in a SegmentList, and FFmpeg would skip that many segments. Delete that "
        "attribute");
  }
}

void container::limit_silence(const input_options& input, av::dictionary& options) {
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

bool container::is(const char* formats) const {
  return av_match_name(context_->iformat->name, formats) != 0;
}

av::packet container::read() {
  av::packet data(av_packet_alloc());
  read_began_us_ = av_gettime_relative();
  while ((result_ = av_read_frame(context_.get(), data.get())) == AVERROR(EAGAIN)) {
    av_usleep(10'000);
  }
  waited_us_ = av_gettime_relative() - read_began_us_;
  if (result_ < 0) {
    return nullptr;
  }
  const AVStream& stream = *context_->streams[data->stream_index];
  av_packet_rescale_ts(data.get(), stream.time_base, av::microseconds);
  if (data->pts != AV_NOPTS_VALUE) {
    const std::int64_t end_us = data->pts + data->duration;
    packets_end_us_ = std::max(packets_end_us_, end_us);
    if (stream.codecpar->codec_type == AVMEDIA_TYPE_VIDEO) {
      const std::int64_t back_us = std::exchange(picture_end_us_, end_us) - end_us;
      restarted_us_ += back_us > max_shortfall_us ? back_us : 0;
    }
  }
  return data;
}

av::input container::start_afresh() {
  if (result_ != AVERROR_EOF || !codec_watch_ || !codec_watch_->resume()) {
    return nullptr;
  }
  log::info("a stream's codec has changed");
  AVFormatContext* opened = avformat_alloc_context();
  opened->pb = codec_watch_->stream();
  av::check(avformat_open_input(&opened, nullptr, context_->iformat, nullptr), "follow a change of codec");
  return std::exchange(context_, av::input(opened));
}

/// A demuxer may report a failure of its connection as the end.
int container::cause() const {
  return context_->pb != nullptr && context_->pb->error < 0 ? context_->pb->error : result_;
}

/// A source that has only paused is waited for.
bool container::is_lost() const {
  return segments_.any_broke_off() && av_gettime_relative() - read_began_us_ > max_held_picture_us;
}

bool container::is_short(std::int64_t end_us) const {
  const std::int64_t start_us = context_->start_time == AV_NOPTS_VALUE ? 0 : context_->start_time;
  return end_us + restarted_us_ - start_us < context_->duration - max_shortfall_us;
}

/// FFmpeg skips each segment that it cannot read, and then reports the end. Of DASH it does not tell which.
/// An HLS playlist's duration may be a sum of rounded lengths, so that counts only after a fault.
bool container::lacks_its_end() const {
  if (finished_playlist_) {
    return result_ != AVERROR_EOF || segments_.last_failed() ||
           ((is("dash") || segments_.any_broke_off()) && is_short(picture_end_us_));
  }
  const bool states_duration = !polls() && !input_.is_always_live() && context_->duration > 0 &&
                               context_->duration_estimation_method == AVFMT_DURATION_FROM_STREAM;
  return (states_duration && is_short(packets_end_us_)) ||
         (cause() != AVERROR_EOF && bytes_ > 0 && avio_tell(context_->pb) < bytes_);
}

/// FFmpeg reports a failed poll as the end. Only a playlist that has ended has a duration when it is opened.
bool container::playlist_has_ended() {
  try {
    return open(input_)->duration > 0;
  } catch (const std::runtime_error&) {
    return false;
  }
}

bool container::judge_end() {
  if (is_lost()) {
    throw std::runtime_error(
        fmt::format("no picture has come from {} since a segment broke off", input_.shown()));
  }
  if (max_silence_us_ && (waited_us_ >= *max_silence_us_ || cause() == AVERROR(ETIMEDOUT))) {
    throw std::runtime_error(
        fmt::format("nothing has come from the input for {} s, so its connection is given up",
                    *max_silence_us_ / AV_TIME_BASE));
  }
  if (lacks_its_end()) {
    throw std::runtime_error(fmt::format("{} could not be read to its end", input_.shown()));
  }
  const bool poll_failed = polls() && !finished_playlist_ && !playlist_has_ended();
  log::info("the input has ended",
            {{"cause", poll_failed ? "its playlist could not be read" : av::describe(cause())}});
  return cause() == AVERROR(ECONNRESET) || poll_failed;
}

}  // namespace touchline::ingest
