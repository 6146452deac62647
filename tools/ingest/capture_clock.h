// When each moment of a live source reached this host. No frame arrives before it was filmed, so the packet
// that came soonest gives the best bound, however long the decoder and the encoder then take.
//
// A packet's *offset* is its arrival less its media time. The least offset falls at once. It rises only after
// a gap: the offset stepped up, and then neither fell back, as it does when a queue drains, nor went on
// rising. After a splice it is learnt anew, even from a source that comes in bursts.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>

#include "util/types.h"

namespace touchline::ingest {

class capture_clock {
 public:
  /// For each video packet, as it is read. Arrivals are monotonic times.
  void observe(millis media_ms, millis arrived_ms);

  /// The timeline has been spliced before the next packet, so the offset so far says nothing of it.
  void splice() { trial_ = trial{}; }

  /// Whether packets come at the pace at which they play, so that no backlog hides their age.
  [[nodiscard]] bool keeps_pace() const { return is_steady(2); }
  /// While a backlog is being worked off, it is early by the longest that is expected. After observe().
  [[nodiscard]] millis arrival_ms(millis media_ms) const;

 private:
  struct window {
    millis opened_ms = 0;
    millis min_offset_ms = 0;
  };
  struct gap {
    millis media_ms = 0;   // where the latest step was
    millis length_ms = 0;  // of all steps that have not been made up for
  };

  /// Of the packets since a splice. The former offset stands until theirs has stopped falling.
  struct trial {
    std::optional<millis> from_media_ms;
    millis min_offset_ms = 0;
    millis fell_ms = 0;  // when it last did
  };

  void try_offset(millis media_ms, millis arrived_ms);
  void begin_stretch(millis media_ms, millis offset_ms);
  void close_window();
  [[nodiscard]] bool is_steady(std::size_t windows) const;
  millis& min_offset_ms() { return offsets_ms_.rbegin()->second; }

  std::map<millis, millis> offsets_ms_;  // the least, of each stretch between gaps, by where that starts
  std::optional<window> open_;
  std::deque<millis> minima_ms_;  // of the latest windows
  gap gap_;
  std::optional<trial> trial_;
  std::optional<millis> last_media_ms_;
  millis last_offset_ms_ = 0;
  millis offset_at_last_close_ms_ = 0;
  bool draining_ = false;
};

}  // namespace touchline::ingest
