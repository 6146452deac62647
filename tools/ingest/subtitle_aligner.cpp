#include "ingest/subtitle_aligner.h"

#include "ingest/source_timeline.h"

namespace touchline::ingest {

void subtitle_aligner::add(std::int64_t discontinuities, std::vector<model::cue> cues) {
  files_.push_back({discontinuities, std::move(cues)});
}

/// The picture's playlist may lack the tag, so it is not waited for without end.
bool subtitle_aligner::awaits_discontinuity(const file& next, const picture& newest) const {
  return next.discontinuities >
             std::max(newest.discontinuities, given_discontinuities_.value_or(next.discontinuities)) &&
         held_ms_ < 2 * max_hole_us / 1000;
}

std::vector<model::cue> subtitle_aligner::take(const picture& newest) {
  if (last_ && last_->discontinuities != newest.discontinuities) {
    jump_ms_ = newest.time_ms - last_->time_ms - last_->duration_ms;
  }
  last_ = newest;
  std::vector<model::cue> cues;
  for (; !files_.empty() && !awaits_discontinuity(files_.front(), newest); files_.pop_front()) {
    given_discontinuities_ = files_.front().discontinuities;
    held_ms_ = 0;
    for (model::cue& each : files_.front().cues) {
      // The subtitles' playlist may lack the tag too, and then its cues are nearer as they are.
      const millis ahead_ms = each.start_ms() - newest.time_ms;
      if (files_.front().discontinuities < newest.discontinuities &&
          std::abs(ahead_ms + jump_ms_) < std::abs(ahead_ms)) {
        media::shift(each, jump_ms_);
      }
      cues.push_back(std::move(each));
    }
  }
  held_ms_ += files_.empty() ? 0 : newest.duration_ms;
  return cues;
}

}  // namespace touchline::ingest
