// A user's own events, replayed at their own pace. Every stamp moves by the same amount, and nothing else
// about an event changes. The first falls at the start of the video, unless that is their own recording.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "publishing/sources.h"

namespace touchline::publishing {

class recorded_events final : public event_source {
 public:
  /// Throws, naming the line and the cause, unless all of it can be replayed.
  explicit recorded_events(std::string_view json_lines);

  /// Keeps each event at its place in a recording that began at `start_ms`, by the file's own clock. Without
  /// that, stamps that are no dates count from the recording's start.
  void align_with_recording(std::optional<millis> start_ms);

  /// A match that holds events already is taken to hold the first of these. Throws if it holds more.
  void begin(std::uint64_t next_seq, millis start_ms, millis played_ms) override;
  [[nodiscard]] bool is_tied_to_video() const override { return true; }
  std::vector<overlay::event> until(millis match_ms) override;

  /// Numbered, with the file's own stamps.
  [[nodiscard]] const std::vector<overlay::event>& all() const { return events_; }
  [[nodiscard]] std::size_t unplayed() const { return events_.size() - next_; }
  /// From the start of the video to the latest stamp.
  [[nodiscard]] millis length_ms() const;

 private:
  std::vector<overlay::event> events_;
  std::size_t next_ = 0;
  millis video_start_ms_ = 0;  // by the file's own clock
  millis shift_ms_ = 0;
};

}  // namespace touchline::publishing
