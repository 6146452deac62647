// Whether a segment can be served, waited for, or neither.
#pragma once

#include <cstdint>

#include "feed/follower.h"
#include "http/http_server.h"
#include "model/types.h"

namespace touchline::edge {

enum class availability : std::uint8_t {
  present,
  coming,
  too_far_ahead,
  too_old,
  after_the_end,
  unknown,
  archived,  // and not recalled
  lost,      // it could not be archived in time
};

/// The longest that any request is held. It is less than the silence that frees a slot.
constexpr millis max_hold_ms = 25'000;

/// 0 before the first.
inline segment_number newest(const feed::match& match) {
  return match.next() == 0 ? 0 : match.next() - 1;
}

/// The segment is further behind than any live player goes.
inline bool is_old(const feed::match& match, std::uint64_t number) {
  constexpr segment_number live_segments = 15;
  return number < match.next() &&
         match.next() - number > std::min<std::size_t>(live_segments, match.seals.size());
}

/// Whether a viewer who asks for that segment has gone back, and is not merely late. Stock players keep up to
/// this far behind the newest.
inline bool is_rewound(const feed::match& match, std::uint64_t number) {
  return match.info.choices().rewind_s() != 0 && is_old(match, number);
}

/// No clock is consulted, so a stall ages nothing. `current` is whether the node is in sync with the feed.
availability availability_of(const feed::match& match, std::uint64_t number, bool current);

/// Whether a segment that has not closed can be expected in parts: it or the one before it came so.
inline bool comes_in_parts(const feed::match& match, std::uint64_t number) {
  return number >= match.next() && (match.open_parts() > 0 || match.newest_seal().planned_parts() > 1);
}

/// How long a request with no `wait`, or a blocking playlist reload, is held: three of the match's segments,
/// from 6 s to 25 s.
millis default_hold_ms(const feed::match& match);

/// Answers a request for a segment that is neither present nor coming.
void refuse(const http::response_handle& reply, availability why, const feed::match& match);

}  // namespace touchline::edge
