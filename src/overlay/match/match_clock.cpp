#include "overlay/match/match_clock.h"

#include <algorithm>
#include <optional>

namespace touchline::overlay {
namespace {

struct period_rule {
  int first_minute;  // for a break: what the clock shows if no period came before it
  bool running;
};

period_rule rule_of(period_state::kind period) {
  switch (period) {
    case period_state::first_half:
      return {0, true};
    case period_state::half_time:
      return {45, false};
    case period_state::second_half:
      return {45, true};
    case period_state::extra_first:
      return {90, true};
    case period_state::extra_second:
      return {105, true};
    case period_state::shootout:
      return {120, false};
    default:
      return {90, false};
  }
}

std::optional<millis> shootout_began_ms(const period_state& period) {
  if (period.name() == period_state::shootout) {
    return period.began_ms();
  }
  return period.has_shootout_began_ms() ? std::optional(period.shootout_began_ms()) : std::nullopt;
}

}  // namespace

void begin_period(match_state& state, period_state::kind period, millis time_ms) {
  const period_rule rule = rule_of(period);
  const std::int64_t start_s = rule.running || !state.has_period() ? std::int64_t{rule.first_minute} * 60
                                                                   : clock_s(state.period(), time_ms);
  period_state begun;
  begun.set_name(period);
  begun.set_began_ms(time_ms);
  begun.set_start_s(start_s);
  begun.set_seq(state.feed_seq());
  if (const auto began_ms = shootout_began_ms(state.period());
      began_ms && period == period_state::full_time) {
    begun.set_shootout_began_ms(*began_ms);
  }
  *state.mutable_period() = std::move(begun);
}

bool is_of_shootout(const match_state& state, millis time_ms) {
  const auto began_ms = shootout_began_ms(state.period());
  return began_ms && time_ms >= *began_ms;
}

bool in_play(const match_state& state) {
  return !state.has_period() || rule_of(state.period().name()).running;
}

std::int64_t clock_s(const period_state& period, millis time_ms) {
  const millis elapsed_ms = rule_of(period.name()).running ? time_ms - period.began_ms() : 0;
  return period.start_s() + std::max<millis>(elapsed_ms, 0) / 1000;
}

}  // namespace touchline::overlay
