// What a publisher plays: one source of video and one of events. Either can be generated or read from files.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "model/types.h"
#include "overlay/input/events.h"

namespace touchline::publishing {

/// In the order in which they are sent.
enum class file_kind : std::uint8_t { init, segment, playlist, master_playlist };

/// What an HLS encoder uploads under hls/.
struct encoder_file {
  std::string name;
  std::string bytes;
  file_kind kind = file_kind::init;
  std::string headers;  // whole lines
};

struct base_segment {
  std::string bytes;
  millis duration_ms = segment_period_ms;
  shared_bytes init;  // null unless the bytes are fMP4
  // A ladder goes under hls/, where the origins number it, so it must be all of the match's video.
  std::vector<encoder_file> files;  // these go first
  std::string name;                 // of `bytes` there, which are left out if it has files and no name
};

class video_source {
 public:
  virtual ~video_source() = default;

  /// Asked for consecutive numbers, which start above 0 in a resumed match. Nothing once it has run out.
  virtual std::optional<base_segment> segment(segment_number number) = 0;
  /// For how long the segments before this one play.
  [[nodiscard]] virtual millis start_ms(segment_number number) const { return segment_period_ms * number; }
};

class event_source {
 public:
  virtual ~event_source() = default;

  /// Called once, first. `start_ms` is the own time of the first segment that will be sent, which is
  /// `played_ms` into the video.
  virtual void begin(std::uint64_t next_seq, millis start_ms, millis played_ms) = 0;
  /// Each event has its place in the video. A resumed run has new own times, and would show at once any that
  /// had been stored ahead of it, so none is.
  [[nodiscard]] virtual bool is_tied_to_video() const { return false; }
  /// The events that enter the feed by this time on the match's clock and have not been given yet.
  virtual std::vector<overlay::event> until(millis match_ms) = 0;
};

}  // namespace touchline::publishing
