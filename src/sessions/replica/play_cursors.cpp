#include "sessions/replica/play_cursors.h"

#include <algorithm>
#include <tuple>

namespace touchline::sessions {
namespace {

/// Longer than any failover or refetch.
constexpr millis min_play_ms = 14'000;
/// Screens on poor lines stall, but still move on at this share of the pace of play.
constexpr double min_pace = 0.5;
/// They also catch up. A cursor that is faster counts for less, since it may be made of one player's refills.
constexpr double max_pace = 1.5;
/// Nobody watches faster.
constexpr millis max_front_pace = 2;
/// Draws are dated by the rounds that report them, which each edge sends at times of its own.
constexpr millis report_delay_ms = 2 * segment_period_ms;
/// Of one segment. It bounds the work.
constexpr std::size_t max_copies = 16;

struct cursor {
  segment_number first_number = 0;
  segment_number number = 0;
  millis first_age_ms = 0;
  millis age_ms = 0;  // of its newest draw
  millis played_ms = 0;
  millis idle_ms = 0;  // beyond a segment and a round. One player's bursts can fill such gaps in turn.

  [[nodiscard]] millis life_ms() const { return first_age_ms - age_ms; }
};

/// Each copy goes to the cursor that is nearest in the match, then to the one for which it is most nearly
/// due, and then to the oldest.
void move_cursors(std::vector<cursor>& cursors, segment_number number, const std::vector<millis>& ages_ms,
                  millis segment_ms) {
  std::vector<std::tuple<segment_number, millis, std::size_t, std::size_t>> pairs;
  for (std::size_t index = 0; index < cursors.size(); ++index) {
    const cursor& each = cursors[index];
    for (std::size_t copy = 0; number - each.number <= max_step && copy < ages_ms.size(); ++copy) {
      if (const millis later_ms = each.age_ms - ages_ms[copy]; later_ms > -report_delay_ms) {
        pairs.emplace_back(number - each.number, std::abs(later_ms - segment_ms), index, copy);
      }
    }
  }
  std::ranges::sort(pairs);
  std::vector<bool> taken(ages_ms.size());
  for (const auto& [step, off_pace_ms, index, copy] : pairs) {
    if (cursor& moved = cursors[index]; moved.number != number && !taken[copy]) {
      taken[copy] = true;
      moved.number = number;
      moved.idle_ms += std::max<millis>(moved.age_ms - ages_ms[copy] - segment_ms - segment_period_ms, 0);
      moved.age_ms = std::min(moved.age_ms, ages_ms[copy]);
      moved.played_ms += segment_ms;
    }
  }
  for (std::size_t copy = 0; copy < ages_ms.size(); ++copy) {
    if (!taken[copy]) {
      cursors.push_back({number, number, ages_ms[copy], ages_ms[copy]});
    }
  }
}

/// The draw that reaches furthest from a segment in that span of time, with no gap. They are in order of
/// number.
timed_draw front_of(const std::vector<timed_draw>& draws, timed_draw from, millis age_ms, millis span_ms) {
  for (const timed_draw& each : draws) {
    if (each.number > from.number && each.number <= from.number + max_step && each.age_ms <= age_ms &&
        each.age_ms >= age_ms - span_ms) {
      from = each;
    }
  }
  return from;
}

/// The overlapping refills of one player that keeps seeking hold many cursors, but as a whole get no
/// further, or run away. Refills come in bursts, so running away is judged by when each front was reached.
bool moves_with_its_front(const cursor& one, const std::vector<timed_draw>& draws, millis segment_ms) {
  const millis span_ms = segment_ms + report_delay_ms;
  const timed_draw first =
      front_of(draws, {one.first_number, 1, one.first_age_ms}, one.first_age_ms, span_ms);
  const timed_draw last = front_of(draws, {one.number, 1, one.age_ms}, span_ms, span_ms);
  const millis gained_ms = (millis{last.number} - first.number) * segment_ms;
  return gained_ms <= max_front_pace * (first.age_ms - last.age_ms) &&
         static_cast<double>(gained_ms) >= min_pace * static_cast<double>(one.first_age_ms - span_ms);
}

}  // namespace

millis time_to_tell_ms(millis segment_ms) {
  return std::max(min_play_ms, segment_ms * 3 / 2);  // to a third segment
}

std::uint32_t screens_playing(std::vector<timed_draw> draws, millis segment_ms) {
  std::ranges::stable_sort(draws, {}, &timed_draw::number);
  std::vector<cursor> cursors;
  for (auto draw = draws.begin(); draw != draws.end();) {
    const segment_number number = draw->number;
    std::vector<millis> ages_ms;
    for (; draw != draws.end() && draw->number == number; ++draw) {
      ages_ms.resize(std::min(ages_ms.size() + draw->copies, max_copies), draw->age_ms);
    }
    move_cursors(cursors, number, ages_ms, segment_ms);
  }
  std::uint32_t screens = 0;
  double worth = 0;
  for (const cursor& each : cursors) {
    if (each.life_ms() < time_to_tell_ms(segment_ms) || each.age_ms > segment_ms + report_delay_ms) {
      continue;
    }
    const auto share_of_life = [&each](millis time_ms) {
      return static_cast<double>(time_ms) / static_cast<double>(each.life_ms());
    };
    if (const double pace = share_of_life(each.played_ms);
        pace >= min_pace && moves_with_its_front(each, draws, segment_ms)) {
      ++screens;
      worth += std::min(pace, share_of_life(each.life_ms() - each.idle_ms)) * std::min(max_pace / pace, 1.0);
    }
  }
  return screens >= several_screens && worth >= min_screens_worth ? screens : 0;
}

}  // namespace touchline::sessions
