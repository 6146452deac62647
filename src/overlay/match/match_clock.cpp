#include "overlay/match/match_clock.h"

#include <algorithm>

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

}  // namespace

void begin_period(match_state& state, period_state::kind period, millis time_ms) {
  const period_rule rule = rule_of(period);
  const std::int64_t start_s = rule.running || !state.has_period() ? std::int64_t{rule.first_minute} * 60
                                                                   : clock_s(state.period(), time_ms);
  state.mutable_period()->set_name(period);
  state.mutable_period()->set_began_ms(time_ms);
  state.mutable_period()->set_start_s(start_s);
  state.mutable_period()->set_seq(state.feed_seq());
}

bool in_play(const match_state& state) {
  return !state.has_period() || rule_of(state.period().name()).running;
}

std::int64_t clock_s(const period_state& period, millis time_ms) {
  const millis elapsed_ms = rule_of(period.name()).running ? time_ms - period.began_ms() : 0;
  return period.start_s() + std::max<millis>(elapsed_ms, 0) / 1000;
}

}  // namespace touchline::overlay
