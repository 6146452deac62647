#include "transcoder/segment_opener.h"

extern "C" {
#include <libavutil/opt.h>
#include <libavutil/time.h>
}

#include <algorithm>
#include <array>
#include <cstdlib>
#include <string_view>
#include <utility>

#include "util/log.h"

namespace touchline::ingest {
namespace {

constexpr unsigned retry_after_us = 250'000;
/// Asking again would bring the same answer.
constexpr std::array refusals{AVERROR_HTTP_BAD_REQUEST, AVERROR_HTTP_UNAUTHORIZED, AVERROR_HTTP_FORBIDDEN,
                              AVERROR_HTTP_NOT_FOUND};

bool is_http(std::string_view url) {
  return url.starts_with("http") || url.starts_with("crypto+http");
}

bool may_pass(std::string_view url, int result) {
  return result < 0 && is_http(url) && std::ranges::count(refusals, result) == 0;
}

}  // namespace

void segment_opener::take_over(AVFormatContext& context) {
  context.opaque = this;
  close_ = context.io_close2;
  library_open = std::exchange(context.io_open, [](AVFormatContext* asking, AVIOContext** stream,
                                                   const char* url, int flags, AVDictionary** options) {
    auto* self = static_cast<segment_opener*>(asking->opaque);
    const bool is_listed = self != nullptr && stream != &asking->pb && asking->iformat != nullptr &&
                           std::string_view(asking->iformat->name) == "hls";
    return is_listed ? self->open({asking, stream, url, flags, options != nullptr ? *options : nullptr})
                     : library_open(asking, stream, url, flags, options);
  });
}

void segment_opener::start(AVFormatContext& context, std::optional<std::int64_t> patience_us) {
  context.io_close2 = [](AVFormatContext* asking, AVIOContext* stream) {
    auto& self = *static_cast<segment_opener*>(asking->opaque);
    self.any_broke_off_ |= stream->error < 0;
    return self.close_(asking, stream);
  };
  started_ = true;
  is_recording_ = context.duration > 0;
  patience_us_ = patience_us;
  result_ = 0;
  playlist_url_ = playlist_url_.empty() ? context.url : playlist_url_;
}

int segment_opener::open(const request& file) {
  const std::int64_t began_us = av_gettime_relative();
  for (bool first = true; !given_up_ && !settings_changed(); first = false) {
    result_ = !started_ || inits_.knows(file.stream) ? open_and_examine(file) : open_once(file);
    if (!is_recording_ || settings_changed() || !may_pass(file.url, result_)) {
      break;
    }
    if (first) {
      log::warn("a segment of the input cannot be read, and is asked for again",
                {{"cause", av::describe(result_)}});
    }
    av_usleep(retry_after_us);
    given_up_ = patience_us_ && av_gettime_relative() - began_us >= *patience_us_;
  }
  return result_;
}

int segment_opener::open_and_examine(const request& file) {
  if (const int result = open_once(file); result < 0) {
    return result;
  }
  AVIOContext& stream = **file.stream;
  // Only HTTP starts at a byte range by itself.
  if (const AVDictionaryEntry* offset = av_dict_get(file.options, "offset", nullptr, 0);
      offset != nullptr && !is_http(file.url)) {
    avio_seek(&stream, std::strtoll(offset->value, nullptr, 10), SEEK_SET);
  }
  const std::int64_t start = avio_tell(&stream);
  const std::string head = av::read_bytes(stream, init_watch::header_bytes);
  if (head.starts_with("#EXTM3U")) {
    playlist_url_ = file.url;
  }
  inits_.examine(file.stream, head, stream);
  if (inits_.knows(file.stream)) {
    // A request on a connection that is kept does not come through here.
    av_opt_set_int(file.context->priv_data, "http_persistent", 0, 0);
  }
  const int error = settings_changed() ? AVERROR_EXIT : stream.error;
  if (error >= 0 && avio_tell(&stream) - start <= stream.buf_ptr - stream.buffer &&
      avio_seek(&stream, start, SEEK_SET) >= 0) {
    return 0;
  }
  close_(file.context, std::exchange(*file.stream, nullptr));
  return error < 0 ? error : open_once(file);  // what was read has left the buffer
}

int segment_opener::open_once(const request& file) {
  av::dictionary copy;  // an attempt takes out those that it knows
  av_dict_copy(copy.get(), file.options, 0);
  return library_open(file.context, file.stream, file.url, file.flags, copy.get());
}

}  // namespace touchline::ingest
