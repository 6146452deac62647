// Whether a segment can be served, waited for, or neither.
#pragma once

#include <cstdint>

#include "feed/follower.h"
#include "http/http_server.h"
#include "model/types.h"

namespace touchline::edge {

enum class availability : std::uint8_t { present, coming, too_far_ahead, too_old, after_the_end, unknown };

/// 0 before the first.
inline segment_number newest(const feed::match& match) {
  return match.next() == 0 ? 0 : match.next() - 1;
}

availability availability_of(const feed::match& match, std::uint64_t number, bool current);

/// It is held here, but was sealed over five minutes before `network_ms`.
bool aged_out(const feed::match& match, std::uint64_t number, millis network_ms);

/// Answers a request for a segment that is neither present nor coming.
void refuse(const http::response_handle& reply, availability why, const feed::match& match);

}  // namespace touchline::edge
