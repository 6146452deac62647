#include "edge/delivery/availability.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "edge/edge_context.h"
#include "feed/retention.h"
#include "model/replay.h"

namespace touchline::edge {

availability availability_of(const feed::match& match, std::uint64_t number, bool current) {
  constexpr segment_number max_ahead = 3;
  const bool ended = match.info.ended_ms() != 0;
  if (ended && number >= match.info.segment_count()) {
    return availability::after_the_end;
  }
  if (model::has_archive(match.info) && ended && match.seals.empty()) {
    return availability::unknown;
  }
  if (model::has_archive(match.info) && number < match.next()) {
    const model::seal& latest = match.newest_seal();
    const auto held = match.find(number);
    if (held ? held->sealed.played_ms() + model::rewind_ms(match.info) < latest.played_ms()
             : number < latest.first_archived()) {
      return availability::too_old;
    }
    return held ? availability::present : availability::archived;
  }
  if (number < match.next()) {
    const auto held = match.find(number);
    if (held && feed::retained_count(match, match.next() - number) == match.next() - number) {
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
  return number > newest(match) + max_ahead ? availability::too_far_ahead : availability::coming;
}

millis default_hold_ms(const feed::match& match) {
  constexpr int recent_segments = 8;
  millis longest_ms = std::max(segment_period_ms, millis{match.info.choices().max_segment_s()} * 1000);
  for (const auto& held : match.seals | std::views::reverse | std::views::take(recent_segments)) {
    longest_ms = std::max<millis>(longest_ms, held->sealed.duration_ms());
  }
  return std::min(3 * longest_ms, max_hold_ms);
}

void refuse(const http::response_handle& reply, availability why, const feed::match& match) {
  switch (why) {
    case availability::too_far_ahead:
      reply.problem(
          404, fmt::format("The newest segment is {}. Ask for one at most three past it.", newest(match)));
      break;
    case availability::too_old:
      reply.problem(410, fmt::format("That segment is more than {} behind the newest, {}. Ask for that one.",
                                     model::has_archive(match.info)
                                         ? fmt::format("{} s", match.info.choices().rewind_s())
                                         : "five minutes",
                                     newest(match)));
      break;
    case availability::after_the_end:
      reply.problem(410, fmt::format("The match has ended, after {} segments. Stop asking.",
                                     match.info.segment_count()));
      break;
    case availability::lost:
      reply.problem(410, "That segment is not in the archive. Go on to the next that the playlist has.");
      break;
    case availability::archived:
      reply.problem(503, "This machine could not read the archive. Ask the next URL.", "Retry-After: 1\r\n");
      break;
    default:
      refuse_not_current(reply);
  }
}

}  // namespace touchline::edge
