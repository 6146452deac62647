#include "transcoder/key_frame.h"

#include <optional>

namespace touchline::ingest {
namespace {

constexpr std::int64_t max_key_interval_us = std::int64_t{64} * AV_TIME_BASE;

/// From the input's position on.
std::optional<std::int64_t> last_key_frame_us(AVFormatContext& context, const AVStream& picture,
                                              std::int64_t time_us) {
  std::optional<std::int64_t> found_us;
  for (const av::packet data(av_packet_alloc()); av_read_frame(&context, data.get()) >= 0;
       av_packet_unref(data.get())) {
    if (data->stream_index != picture.index || data->dts == AV_NOPTS_VALUE) {
      continue;
    }
    av_packet_rescale_ts(data.get(), picture.time_base, av::microseconds);
    if (data->dts > time_us) {
      break;
    }
    if ((data->flags & AV_PKT_FLAG_KEY) != 0 && data->pts <= time_us) {
      found_us = data->dts;
    }
  }
  return found_us;
}

}  // namespace

std::int64_t key_frame_before_us(AVFormatContext& context, const AVStream& picture, std::int64_t time_us) {
  for (std::int64_t back_us = AV_TIME_BASE; back_us <= max_key_interval_us; back_us *= 2) {
    if (avformat_seek_file(&context, -1, INT64_MIN, time_us - back_us, time_us - back_us, 0) < 0) {
      break;
    }
    if (const std::optional<std::int64_t> found_us = last_key_frame_us(context, picture, time_us)) {
      return *found_us;
    }
  }
  return time_us;
}

}  // namespace touchline::ingest
