// A source's cues, from when they are read until their segment is sent. They go ahead of it, as WebVTT.
#pragma once

#include <map>
#include <vector>

#include "ingest/hls_file.h"
#include "media/subtitles/cues.h"

namespace touchline::ingest {

constexpr const char* unreadable_subtitles = "subtitles that cannot be read";

/// One with no cues only says that the track exists.
struct subtitle_batch {
  std::string track;  // as in Touchline-Subtitles
  std::vector<model::cue> cues;
};

/// For that header. `taken` has those of the source's other tracks, none of which may be the same.
std::string subtitle_attributes(const model::track& track, std::set<std::string>& taken);

class subtitle_queue {
 public:
  /// The batch came with the picture whose own timestamp is `picture_ms`. Both move by `shift_ms`.
  void add(const subtitle_batch& batch, millis picture_ms, millis shift_ms);
  /// A file for each track that is new, or has cues that start before `output` ends. Their times count from
  /// its start.
  std::vector<hls_file> take(media::time_span output);

 private:
  struct track {
    std::vector<model::cue> cues;
    bool announced = false;
  };

  std::map<std::string, track> tracks_;
};

}  // namespace touchline::ingest
