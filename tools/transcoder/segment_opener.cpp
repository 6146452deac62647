#include "transcoder/segment_opener.h"

extern "C" {
#include <libavutil/time.h>
}

#include <algorithm>
#include <array>
#include <string_view>
#include <utility>

#include "util/log.h"

namespace touchline::ingest {
namespace {

constexpr unsigned retry_after_us = 250'000;
/// Asking again would bring the same answer.
constexpr std::array refusals{AVERROR_HTTP_BAD_REQUEST, AVERROR_HTTP_UNAUTHORIZED, AVERROR_HTTP_FORBIDDEN,
                              AVERROR_HTTP_NOT_FOUND};

bool may_pass(std::string_view url, int result) {
  return result < 0 && (url.starts_with("http") || url.starts_with("crypto+http")) &&
         std::ranges::count(refusals, result) == 0;
}

}  // namespace

void segment_opener::take_over(AVFormatContext& context, std::optional<std::int64_t> patience_us) {
  patience_us_ = patience_us;
  context.opaque = this;
  close_ = std::exchange(context.io_close2, [](AVFormatContext* asking, AVIOContext* stream) {
    auto& self = *static_cast<segment_opener*>(asking->opaque);
    self.any_broke_off_ |= stream->error < 0;
    return self.close_(asking, stream);
  });
  if (context.duration <= 0) {  // it is live
    return;
  }
  open_once_ = std::exchange(context.io_open, [](AVFormatContext* asking, AVIOContext** stream,
                                                 const char* url, int flags, AVDictionary** options) {
    return static_cast<segment_opener*>(asking->opaque)->open(asking, stream, url, flags, options);
  });
}

int segment_opener::open(AVFormatContext* context, AVIOContext** stream, const char* url, int flags,
                         AVDictionary** options) {
  const std::int64_t began_us = av_gettime_relative();
  for (bool first = true; !given_up_; first = false) {
    av::dictionary copy;  // an attempt takes out those that it knows
    av_dict_copy(copy.get(), options != nullptr ? *options : nullptr, 0);
    result_ = open_once_(context, stream, url, flags, copy.get());
    if (!may_pass(url, result_)) {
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

}  // namespace touchline::ingest
