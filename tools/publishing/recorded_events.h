// A user's own events, replayed at their own pace. Every stamp moves by the same amount, so that the first
// event falls at the start of the video; nothing else about an event changes.
#pragma once

#include <string_view>
#include <vector>

#include "publishing/sources.h"

namespace touchline::publishing {

class recorded_events final : public event_source {
 public:
  /// Throws, naming the line and the cause, unless all of it can be replayed.
  explicit recorded_events(std::string_view json_lines);

  /// A match that holds events already is taken to hold the first of these. Throws if it holds more.
  void begin(std::uint64_t next_seq, millis start_ms, millis played_ms) override;
  [[nodiscard]] bool is_tied_to_video() const override { return true; }
  std::vector<overlay::event> until(millis match_ms) override;

  /// Numbered, with the file's own stamps.
  [[nodiscard]] const std::vector<overlay::event>& all() const { return events_; }
  [[nodiscard]] std::size_t unplayed() const { return events_.size() - next_; }
  /// From the first stamp to the latest.
  [[nodiscard]] millis length_ms() const;

 private:
  std::vector<overlay::event> events_;
  std::size_t next_ = 0;
  millis shift_ms_ = 0;
};

}  // namespace touchline::publishing
