#include "transcoder/connection.h"

extern "C" {
#include <libavutil/opt.h>
#include <libavutil/time.h>
}

#include <fmt/format.h>

#include <utility>

namespace touchline::ingest {
namespace {

/// SRT gives a silent peer up after 5 s, of which its latency may hide some, and RTP after 10 s. A hang-up
/// comes at once.
constexpr std::int64_t min_time_out_us = 2'000'000;
/// For formats whose bytes cannot be seen. It is more than a demuxer holds back, and gives at the close.
constexpr std::int64_t packets_of_progress = 8;

constexpr unsigned utf8_byte_order_mark = 0xefbbbf;

bool is_over_tcp(const std::string& scheme) {
  return scheme == "tcp" || scheme == "tls" || scheme.starts_with("http") || scheme.starts_with("rtmp") ||
         scheme.starts_with("rtsp");
}

[[noreturn]] void refuse_option(const input_options& input, const char* name) {
  throw std::runtime_error(fmt::format("{} has no input option '{}'", input.shown(), name));
}

}  // namespace

connection::connection(const read_settings& settings)
    : settings_(settings),
      interrupt_{[](void* self) { return static_cast<connection*>(self)->on_wait() ? 1 : 0; }, this},
      options_(settings.library_options),
      format_(settings.format),
      heard_us_(av_gettime_relative()),
      can_die_unnoticed_(is_over_tcp(settings.input.scheme())) {
  if (const input_options& input = settings.input; input.listen && input.scheme() != "rtmp") {
    input.scheme() == "srt" ? options_.set("mode", "listener") : options_.set("listen", "1");
  }
}

connection::~connection() {
  bytes_.reset();  // which calls on_wait()
}

/// FFmpeg calls this before each read, and ten times a second while it waits. True ends the wait.
bool connection::on_wait() {
  const std::int64_t now_us = av_gettime_relative();
  const std::int64_t bytes_read = bytes() != nullptr ? bytes()->bytes_read : 0;
  const bool awaits_caller = settings_.input.listen && bytes() == nullptr;
  if (awaits_caller || bytes_read != bytes_heard_ || packets_ >= packets_of_progress) {
    bytes_heard_ = bytes_read;
    packets_ = 0;
    heard_us_ = now_us;
  }
  silent_us_ = now_us - heard_us_;
  return hung_up_;
}

void connection::check(int result) const {
  if (result < 0) {
    throw std::runtime_error(fmt::format("ffmpeg cannot read {}: {}.{}", settings_.input.shown(),
                                         av::describe(result), advice(result)));
  }
}

const char* connection::advice(int error) const {
  const input_options& input = settings_.input;
  const std::string scheme = input.scheme();
  if (settings_.verifies_tls && (scheme == "rtsps" || (format_ != nullptr && is("dash")))) {
    return " FFmpeg cannot check the certificates of RTSPS, or of DASH's segments, so over TLS those need "
           "--input-option tls_verify=0.";
  }
  if (settings_.verifies_tls && error == AVERROR(EIO) &&
      (scheme.starts_with("http") || scheme == "rtmps" || scheme == "tls")) {
    return " If its certificate was refused, name its authority with --input-option ca_file=FILE, or take "
           "any "
           "with tls_verify=0.";
  }
  return input.is_always_live() && !input.listen ? " Is the source running? If it calls us, add --listen."
                                                 : "";
}

void connection::open() {
  const char* location = settings_.location.c_str();
  if (format_ == nullptr) {
    const AVProbeData name{.filename = location};
    int score = AVPROBE_SCORE_RETRY;
    format_ = av_probe_input_format2(&name, 0, &score);
  }
  if (format_ == nullptr || (format_->flags & AVFMT_NOFILE) == 0) {
    open_bytes();
  }
  if (format_ == nullptr) {
    const int probed = av_probe_input_buffer2(bytes(), &format_, location, nullptr, 0, 0);
    if (probed == AVERROR_INVALIDDATA && avio_rb24(bytes()) == utf8_byte_order_mark) {
      throw std::runtime_error(fmt::format(
          "{} starts with a byte order mark, which a playlist may not have. Save it as plain UTF-8",
          settings_.input.shown()));
    }
    check(probed);
  }
  is_file_ = is("dash") || (bytes_ && avio_size(bytes_.get()) > 0);
}

void connection::open_bytes() {
  const input_options& input = settings_.input;
  if (input.listen && input.scheme() == "rtmp") {
    listener_.emplace(input.url, [this] { return on_wait(); });
    format_ = av_find_input_format("flv");
    return;
  }
  if (input.listen && input.scheme().starts_with("rtmp")) {
    throw std::runtime_error(
        "--listen can check a stream key only with rtmp://. Put a TLS proxy before that");
  }
  AVIOContext* opened = nullptr;
  options_.set("tls_verify", settings_.verifies_tls ? "1" : "0");  // whatever the scheme, for a redirect
  check(avio_open2(&opened, settings_.location.c_str(), AVIO_FLAG_READ, &interrupt_, options_.get()));
  bytes_.reset(opened);
  av_dict_set(options_.get(), "tls_verify", nullptr, 0);
}

av::input connection::demux() {
  if (is("dash")) {  // its segments come by connections of FFmpeg's own, which inherit this one's options
    can_die_unnoticed_ = false;
    av_opt_set_int(bytes(), "rw_timeout", settings_.max_silence_us, AV_OPT_SEARCH_CHILDREN);
  }
  if (settings_.verifies_tls) {  // FFmpeg checks no certificate on a connection that a demuxer makes
    options_.set("protocol_blacklist", "tls");
  }
  AVFormatContext* opened = avformat_alloc_context();
  opened->pb = is("mov") ? cue_boxes_.emplace(*bytes()).stream() : bytes();
  opened->interrupt_callback = interrupt_;
  check(avformat_open_input(&opened, settings_.location.c_str(), format_, options_.get()));
  av::input context(opened);
  can_die_unnoticed_ = can_die_unnoticed_ || is("rtp,sdp");
  if (const AVDictionaryEntry* unknown = av_dict_get(*options_.get(), "", nullptr, AV_DICT_IGNORE_SUFFIX)) {
    refuse_option(settings_.input, unknown->key);
  }
  return context;
}

void connection::leave_to_hls() {
  can_die_unnoticed_ = false;
  const AVClass* demuxers = avformat_get_class();
  for (const AVDictionaryEntry* each = nullptr;
       (each = av_dict_get(*options_.get(), "", each, AV_DICT_IGNORE_SUFFIX)) != nullptr;) {
    if (av_opt_find(static_cast<void*>(&demuxers), each->key, nullptr, 0,
                    AV_OPT_SEARCH_CHILDREN | AV_OPT_SEARCH_FAKE_OBJ) == nullptr) {
      refuse_option(settings_.input, each->key);
    }
  }
}

bool connection::is_closed() const {
  return bytes() != nullptr && bytes()->eof_reached != 0;
}

/// A peer that closes after a long silence has given up on its own source, or on us. FFmpeg gives EIO for
/// an orderly close of SRT, of RTMP that it has dialled, and of HTTP with no length.
bool connection::broke(int cause) const {
  const std::string scheme = settings_.input.scheme();
  const int error = bytes() != nullptr ? bytes()->error : cause;
  if (hung_up_ || silent_us() >= settings_.max_silence_us ||
      ((scheme == "srt" || is("rtp,sdp")) && silent_us_ >= min_time_out_us)) {
    return true;
  }
  return error < 0 && error != AVERROR_EOF && error != AVERROR(EIO);
}

}  // namespace touchline::ingest
