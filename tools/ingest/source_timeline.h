// Puts a source's packets on one timeline that only goes forward, whatever their timestamps do. The picture
// leads: where its timestamps jump, the timeline is spliced. Each sound follows the picture's splices, which
// keeps it in sync, and is moved by itself only if it has strayed far from the picture. Times are
// microseconds.
#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <optional>

namespace touchline::ingest {

/// The longest hole in the timestamps that is kept, to be filled with the last frame or with silence.
constexpr std::int64_t max_hole_us = 10'000'000;
/// After that publishing stops, so that a standby can take over from a source that has lost its picture.
constexpr std::int64_t max_held_picture_us = 30'000'000;

class source_timeline {
 public:
  struct stamp {
    std::int64_t time_us = 0;  // a picture's is its decoding time
    std::int64_t duration_us = 0;
  };

  /// These two give what to add to the packet's timestamps. A hole that is longer than `hole_us` is closed.
  std::int64_t place_picture(stamp packet, std::int64_t hole_us = max_hole_us);
  std::int64_t place_sound(std::size_t track, stamp packet);

  /// For a picture that has no decoding time.
  [[nodiscard]] std::int64_t picture_shift_us() const { return shift_us_; }
  /// Where the picture has got to, or would have if sound has gone on without it for a while.
  [[nodiscard]] std::int64_t position_us() const;

 private:
  struct sound {
    std::int64_t since_picture_us = 0;
    std::optional<std::int64_t> stray_shift_us;
  };

  std::optional<stamp> picture_;  // the last, on the timeline
  /// Where sound alone has taken the timeline. A demuxer gives the last pictures before a loss only after it.
  std::int64_t held_until_us_ = std::numeric_limits<std::int64_t>::min();
  std::int64_t shift_us_ = 0;
  std::int64_t earlier_shift_us_ = 0;  // for sound from before the last splice that comes after it
  std::int64_t spliced_us_ = 0;
  std::map<std::size_t, sound> sounds_;
};

}  // namespace touchline::ingest
