#include "transcoder/container.h"

extern "C" {
#include <libavutil/time.h>
}

#include <algorithm>
#include <cstdlib>
#include <span>
#include <utility>
#include <vector>

#include "util/log.h"

namespace touchline::ingest {
namespace {

/// How much longer than its packets a whole recording may say that it is.
constexpr std::int64_t max_shortfall_us = 1'000'000;

/// MP4 describes its own streams, and a segment of it may begin with pictures that do not decode alone.
int find_streams(AVFormatContext& context) {
  if (!av::is_one_of(*context.iformat, "mov")) {
    return avformat_find_stream_info(&context, nullptr);
  }
  std::vector<AVDictionary*> options(context.nb_streams);
  for (AVDictionary*& each : options) {
    av_dict_set(&each, "skip_frame", "nokey", 0);
  }
  const int result = avformat_find_stream_info(&context, options.data());
  for (AVDictionary*& each : options) {
    av_dict_free(&each);
  }
  return result;
}

}  // namespace

container::container(av::input opened, const input_options& input, omissions& left_out)
    : left_out_(left_out),
      context_(std::move(opened)),
      bytes_(context_->pb != nullptr ? avio_size(context_->pb) : 0),
      mapped_streams_(static_cast<int>(context_->nb_streams)) {
  const bool is_stream = context_->pb != nullptr && context_->pb->seekable == 0;
  if (is_stream && is("mpegts")) {
    context_->pb = codec_watch_.emplace(*context_->pb).stream();
  } else if (is_stream && is("flv,live_flv")) {
    context_->pb = flv_watch_.emplace(*context_->pb, left_out).stream();
  }
  const int result = find_streams(*context_);
  if (flv_watch_) {
    flv_watch_->check();
  }
  av::check(result, "find the streams of " + input.shown());
  const bool has_end = !input.is_always_live() && context_->duration > 0 &&
                       context_->duration_estimation_method != AVFMT_DURATION_FROM_BITRATE;
  states_duration_ = has_end && context_->duration_estimation_method == AVFMT_DURATION_FROM_STREAM;
  recording_ = is("lavfi,dash") || (has_end && context_->pb != nullptr && context_->pb->seekable != 0);
}

av::packet container::read() {
  av::packet data(av_packet_alloc());
  while ((result_ = av_read_frame(context_.get(), data.get())) == AVERROR(EAGAIN)) {
    av_usleep(10'000);
  }
  if (flv_watch_) {
    flv_watch_->check();
  }
  if (av::has_skipped_emsg() && is("dash")) {
    left_out_.add("emsg boxes in DASH (such as SCTE-35 cues)");
  }
  if (result_ < 0) {
    return nullptr;
  }
  const AVStream& stream = *context_->streams[data->stream_index];
  av_packet_rescale_ts(data.get(), stream.time_base, av::microseconds);
  if (const std::int64_t stamp_us = data->pts != AV_NOPTS_VALUE ? data->pts : data->dts;
      stamp_us != AV_NOPTS_VALUE) {
    const std::int64_t end_us = stamp_us + data->duration;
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

bool container::is_short(std::int64_t end_us, std::int64_t length_us) const {
  return end_us + restarted_us_ - start_us() < length_us - max_shortfall_us;
}

/// A file's duration is its length in some formats, and the time of its end in others. It may also count
/// chapters, which have no packets.
bool container::is_shorter_than_it_says() const {
  std::int64_t length_us = 0;
  for (const AVStream* stream : std::span(context_->streams, context_->nb_streams)) {
    if (av::is_picture(*stream) || av::is_sound(*stream)) {
      length_us = std::max(length_us, stream->duration > 0 ? av_rescale_q(stream->duration, stream->time_base,
                                                                          av::microseconds)
                                                           : context_->duration);
    }
  }
  return std::abs(packets_end_us_ - context_->duration) > max_shortfall_us &&
         is_short(packets_end_us_, std::min(length_us, context_->duration));
}

/// Of DASH, FFmpeg skips each segment that it cannot read, and then reports the end.
bool container::lacks_its_end() const {
  if (is("dash")) {
    return result_ != AVERROR_EOF || is_short(picture_end_us_, context_->duration);
  }
  return (states_duration_ && is_shorter_than_it_says()) ||
         (cause() != AVERROR_EOF && bytes_ > 0 && avio_tell(context_->pb) < bytes_);
}

}  // namespace touchline::ingest
