// A source's cues, from when they are read until their segment is sent. They go ahead of it, as WebVTT.
//
// A source's timestamps can start anew, and HLS's subtitles are fetched apart from its pictures, so a cue can
// come on either side of such a jump. It goes to the *run* of pictures whose timestamps it has.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "ingest/hls_file.h"
#include "media/subtitles/cues.h"

namespace touchline::ingest {

constexpr const char* unreadable_subtitles = "subtitles that cannot be read";

/// One with no cues only says that the track exists.
struct subtitle_batch {
  std::string track;  // as in Touchline-Subtitles
  std::vector<model::cue> cues;
  /// For a source whose cues have no ends: when these take the place of those before them.
  std::optional<millis> replaces_at_ms;
  millis length_ms = 0;   // that its file covers
  bool may_jump = false;  // its timestamps may not go on from the last batch's
};

/// For that header. `taken` has those of the source's other tracks, none of which may be the same.
std::string subtitle_attributes(const model::track& track, std::set<std::string>& taken);

class subtitle_queue {
 public:
  /// For each picture, with its own timestamp and what moves that to the timeline.
  void advance(millis picture_ms, millis shift_ms);
  /// It came with the newest picture.
  void add(const subtitle_batch& batch);
  /// A file for each track that is new, or has cues that start before `output` ends. Their times count from
  /// its start.
  std::vector<hls_file> take(media::time_span output);

 private:
  struct run {
    media::time_span stamps{-media::max_cue_time_ms, -media::max_cue_time_ms};  // of its pictures so far
    millis shift_ms = 0;
  };
  /// Its cue has the source's timestamps. The other times are on the timeline.
  struct entry {
    model::cue cue;
    millis latest_ms = 0;            // at which it could start, since no source sends cues further ahead
    std::optional<millis> shift_ms;  // once it is known to be of a run that has ended
    /// It seems to be of a run that has yet to begin. After that it is taken to be late.
    millis held_until_ms = -media::max_cue_time_ms;
  };
  struct track {
    std::vector<entry> entries;
    millis jumped_ms = -media::max_cue_time_ms;  // where the timeline was at its last batch that may jump
    millis last_start_ms = -media::max_cue_time_ms;
    bool announced = false;
    bool has_open_ends = false;  // so a cue is sent a segment at a time
  };

  [[nodiscard]] millis position_ms() const { return run_.stamps.end_ms + run_.shift_ms; }
  [[nodiscard]] entry place(model::cue cue, const track& own, millis length_ms) const;

  std::map<std::string, track> tracks_;
  run run_;
  run last_run_;
};

}  // namespace touchline::ingest
