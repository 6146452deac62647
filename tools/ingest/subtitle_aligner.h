// An HLS source's timestamps start anew at each discontinuity, and its subtitles are fetched apart from its
// pictures, so a file of cues can come on either side of one. This gives every cue the newest picture's
// timestamps.
#pragma once

#include <deque>
#include <optional>

#include "media/subtitles/cues.h"

namespace touchline::ingest {

class subtitle_aligner {
 public:
  struct picture {
    std::int64_t discontinuities = 0;  // its segment's discontinuity sequence number
    millis time_ms = 0;                // its own timestamp
    millis duration_ms = 0;
  };

  void add(std::int64_t discontinuities, std::vector<model::cue> cues);
  /// For each picture. Cues from beyond the next discontinuity are held until the pictures reach it.
  std::vector<model::cue> take(const picture& newest);

 private:
  struct file {
    std::int64_t discontinuities = 0;
    std::vector<model::cue> cues;
  };

  [[nodiscard]] bool awaits_discontinuity(const file& next, const picture& newest) const;

  std::deque<file> files_;
  std::optional<picture> last_;
  millis jump_ms_ = 0;                                 // of the timestamps, at the latest discontinuity
  millis held_ms_ = 0;                                 // of picture, for which the first file has waited
  std::optional<std::int64_t> given_discontinuities_;  // of the last file that was given
};

}  // namespace touchline::ingest
