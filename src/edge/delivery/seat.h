// One viewer's claim on the front of the delivery queue. seating.h decides who has a seat.
#pragma once

#include <optional>

#include "feed/follower.h"

namespace touchline::edge {

/// Each seal gives a viewer one turn, for that segment or an earlier one. So a player that is behind keeps
/// pace in its turns, and catches up in what is spare. It can save two, and any whose segments can still be
/// on time.
class turns {
 public:
  /// Whether there is one for that part, which has come. Part 0 is the whole segment.
  [[nodiscard]] bool allow(const feed::match& match, segment_number number, std::uint16_t part,
                           millis now_ms) const {
    return continues(number, part) || first_left(match, number, now_ms) < std::max(match.next(), number + 1);
  }
  void take(const feed::match& match, segment_number number, std::uint16_t part, millis now_ms);

 private:
  [[nodiscard]] bool continues(segment_number number, std::uint16_t part) const {
    return number == last_number_ && last_part_ != 0 && part > last_part_;
  }
  [[nodiscard]] segment_number first_left(const feed::match& match, segment_number from, millis now_ms) const;

  segment_number next_ = 0;  // the seal after that of the last turn taken
  segment_number last_number_ = 0;
  std::uint16_t last_part_ = 0;
};

struct seat {
  struct stream {
    // What it asked for last.
    std::optional<track_id> track;
    segment_number number = 0;
    edge::turns turns;
  };

  stream& of(bool is_sound) { return is_sound ? sound : picture; }

  stream picture;
  stream sound;
  std::optional<millis> since_ms;  // that it has watched from. Nothing until it asks for a segment.
};

}  // namespace touchline::edge
