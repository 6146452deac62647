#include "edge/delivery/seat.h"

#include "model/tunables.h"

namespace touchline::edge {

segment_number turns::first_left(const feed::match& match, segment_number from, millis now_ms) const {
  from = std::max(from, next_);
  if (from + 1 >= match.next()) {
    return from;
  }
  const auto lasts = [&](segment_number turn) {
    const auto held = match.find(turn);
    return held && now_ms - held->arrived_local_ms <= promised_ms;
  };
  // A newcomer has saved none, or a wave of those who start behind would take twice its share.
  segment_number first = match.next() - (next_ == 0 ? 1 : 2);
  while (first > from && lasts(first - 1)) {
    --first;
  }
  return first;
}

void turns::take(const feed::match& match, segment_number number, std::uint16_t part, millis now_ms) {
  if (!continues(number, part)) {
    next_ = first_left(match, number, now_ms) + 1;
  }
  last_number_ = number;
  last_part_ = part;
}

}  // namespace touchline::edge
