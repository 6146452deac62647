#include "transcoder/playlist_watch.h"

extern "C" {
#include <libavutil/time.h>
}

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "ingest/source_timeline.h"
#include "media/hls_playlist.h"

namespace touchline::ingest {

void playlist_watch::check(std::int64_t began_us) {
  if (is_left_behind() || av_gettime_relative() - std::max(began_us, checked_us_) < max_hole_us) {
    return;
  }
  if (began_us > checked_us_) {
    next_number_.reset();
    changes_ = 0;
  }
  checked_us_ = av_gettime_relative();
  try {
    const std::uint64_t next = media::read_playlist(fetch_()).next_number;
    changes_ += std::exchange(next_number_, next).value_or(next) != next ? 1 : 0;
  } catch (const std::runtime_error&) {
    checked_us_ = av_gettime_relative();  // FFmpeg's own polls decide about a server that is away
  }
}

/// After one change, FFmpeg may not have polled yet.
bool playlist_watch::is_left_behind() const {
  return changes_ > 1;
}

}  // namespace touchline::ingest
