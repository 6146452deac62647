#include "edge/availability.h"

#include <fmt/format.h>

#include "edge/edge_context.h"

namespace touchline::edge {

availability availability_of(const feed::match& match, std::uint64_t number, bool current) {
  constexpr segment_number most_ahead = 3;
  const bool ended = match.info.ended_ms() != 0;
  if (ended && number >= match.info.segment_count()) {
    return availability::after_the_end;
  }
  if (number < match.next()) {
    // A backlog that was sealed all at once ages by its own times.
    const auto held = match.find(number);
    const bool fresh =
        held && match.seals.back()->sealed.time_ms() - held->sealed.time_ms() <= feed::retention_ms;
    if (fresh) {
      return availability::present;
    }
    return held || current ? availability::too_old : availability::unknown;
  }
  if (!current) {
    return availability::unknown;
  }
  if (ended && match.seals.empty()) {
    return availability::too_old;
  }
  return number > newest(match) + most_ahead ? availability::too_far_ahead : availability::coming;
}

bool aged_out(const feed::match& match, std::uint64_t number, millis network_ms) {
  const auto held = number < match.next() ? match.find(number) : nullptr;
  return held && network_ms - held->sealed.sealed_ms() > feed::retention_ms;
}

void refuse(const http::response_handle& reply, availability why, const feed::match& match) {
  switch (why) {
    case availability::too_far_ahead:
      reply.problem(
          404, fmt::format("The newest segment is {}. Ask for one at most three past it.", newest(match)));
      break;
    case availability::too_old:
      reply.problem(
          410, fmt::format("That segment is more than five minutes old. The newest is {}.", newest(match)));
      break;
    case availability::after_the_end:
      reply.problem(410, fmt::format("The match has ended, after {} segments. Stop asking.",
                                     match.info.segment_count()));
      break;
    default:
      refuse_not_current(reply);
  }
}

}  // namespace touchline::edge
