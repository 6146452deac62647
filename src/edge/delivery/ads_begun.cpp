#include "edge/delivery/ads_begun.h"

#include <algorithm>
#include <utility>

#include "sessions/model/segment_ranges.h"

namespace touchline::edge {
namespace {

constexpr std::size_t max_ranges = 64;
/// A joiner who asks sooner has had no time to play elsewhere.
constexpr millis prompt_joiner_ms = 500;

void add(segment_ranges& ranges, segment_range more) {
  if (!ranges.empty() && ranges.back().first <= more.first && more.first <= ranges.back().last + 1) {
    ranges.back().last = std::max(ranges.back().last, more.last);
    return;
  }
  sessions::add_ranges(ranges, {more});
  if (ranges.size() > max_ranges) {  // it forgets the end of the match that the viewer is not at
    ranges.erase(more.first <= ranges[max_ranges / 2].first ? ranges.end() - 1 : ranges.begin());
  }
}

/// The first segment from that one on which the ranges lack.
segment_number first_lacking(const segment_ranges& ranges, segment_number from) {
  const auto found = std::ranges::lower_bound(ranges, from, {}, &segment_range::last);
  return found != ranges.end() && found->first <= from ? found->last + 1 : from;
}

}  // namespace

std::optional<segment_range> ads_begun::note_request(segment_number number,
                                                     std::optional<segment_number> break_first, millis now_ms,
                                                     millis segment_ms) {
  const std::optional<segment_number> before = std::exchange(last_, number);
  const millis away_ms = now_ms - std::exchange(asked_ms_, now_ms);
  add(here_, {number, number});
  if (!break_first) {
    return std::nullopt;
  }
  const segment_number from = std::max(*break_first, before ? *before + 1 : 0);
  // Meanwhile it may have played elsewhere, and caught up there.
  const millis reach = std::max<millis>(reordering, 1 + (2 * away_ms / std::max<millis>(segment_ms, 1)));
  const bool seeks = before ? number > *before + reach : just_joined_ && away_ms < prompt_joiner_ms;
  if (seeks || has_had(from, number, true)) {
    return std::nullopt;
  }
  const segment_range passed{from, number - 1};
  add(elsewhere_, passed);
  return before || just_joined_ ? std::optional(passed) : std::nullopt;
}

void ads_begun::note_skip(segment_range passed) {
  for (const segment_range& each : std::exchange(elsewhere_, {})) {
    if (each.first < passed.first) {
      elsewhere_.push_back({each.first, std::min(each.last, passed.first - 1)});
    }
    if (each.last > passed.last) {
      elsewhere_.push_back({std::max(each.first, passed.last + 1), each.last});
    }
  }
}

bool ads_begun::has_had(segment_number first, segment_number end, bool trusts_others) const {
  while (first < end) {
    const segment_number next =
        std::max(first_lacking(here_, first), trusts_others ? first_lacking(elsewhere_, first) : 0);
    if (std::exchange(first, next) == next) {
      return false;
    }
  }
  return true;
}

}  // namespace touchline::edge
