#include "transcoder/hls_subtitles.h"

extern "C" {
#include <libavutil/time.h>
}

#include "media/subtitles/files.h"
#include "media/unsupported.h"

namespace touchline::ingest {
namespace {

constexpr std::int64_t max_wait_us = 500'000;

}  // namespace

// A server that has not answered since the last segment is not waited for again.
void hls_subtitles::expect_more() {
  if (!fetcher_->is_catching_up()) {
    wait_until_us_ = av_gettime_relative() + max_wait_us;
    fetcher_->hurry();
  }
}

void hls_subtitles::read(std::int64_t picture_us, std::vector<subtitle_batch>& into) {
  if (!std::exchange(announced_, true)) {
    into.push_back({attributes_});
  }
  while (fetcher_->is_recording() ? read_us_ <= picture_us && !fetcher_->is_over()
                                  : (av_gettime_relative() < wait_until_us_ && fetcher_->is_catching_up()) ||
                                        fetcher_->has_more()) {
    const std::optional<fetched_segment> segment = fetcher_->take();
    if (!segment) {
      continue;
    }
    const bool may_jump = !segment->follows && read_us_ > 0;
    read_us_ += segment->duration_us - segment->skip_us;
    try {
      media::cue_list list = media::read_subtitle_file(
          segment->bytes, media::read_init(segment->init).value_or(media::init_info{}));
      left_out_.add_all(list.left_out);
      into.push_back(
          {attributes_, std::move(list.cues), std::nullopt, segment->duration_us / 1000, may_jump});
    } catch (const media::unsupported&) {
      left_out_.add(unreadable_subtitles);
    }
  }
}

}  // namespace touchline::ingest
