#include "overlay/match/match_clock.h"

#include <algorithm>
#include <numeric>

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

/// A match has seven, and a feed may repeat them.
constexpr int max_periods = 64;

moment start_of(const period_state& period) {
  return {period.began_ms(), period.seq()};
}

period_state following(const period_state& before, period_state next) {
  if (!rule_of(next.name()).running) {
    next.set_start_s(clock_s(before, next.began_ms()));
    if (before.has_shootout_began_ms()) {
      next.set_shootout_began_ms(before.shootout_began_ms());
    }
  }
  return next;
}

void replace_period(match_state& state, std::uint64_t seq, std::optional<period_state> reported) {
  auto& periods = *state.mutable_periods();
  const auto known = std::ranges::find(periods, seq, &period_state::seq);
  if (known != periods.end()) {
    // An amendment is often stamped with the time of its sending.
    const auto has_ended_it = [&](const period_state& later) {
      return later.seq() > seq && start_of(later) < start_of(*reported);
    };
    if (reported && std::any_of(known + 1, periods.end(), has_ended_it)) {
      reported->set_began_ms(known->began_ms());
    }
    periods.erase(known);
  } else if (!reported) {
    return;
  }
  const auto says_the_same = [&](const period_state& each) {
    return each.name() == reported->name() && each.began_ms() == reported->began_ms();
  };
  if (reported && std::ranges::none_of(periods, says_the_same)) {
    if (reported->name() == period_state::shootout) {
      reported->set_shootout_began_ms(reported->began_ms());
    }
    periods.Add(*std::move(reported));
  }
  std::sort(periods.begin(), periods.end(),
            [](const period_state& a, const period_state& b) { return start_of(a) < start_of(b); });
  periods.DeleteSubrange(0, std::max(periods.size() - max_periods, 0));
  state.clear_period();
  if (!periods.empty()) {
    *state.mutable_period() = std::accumulate(periods.begin() + 1, periods.end(), periods[0], following);
  }
}

}  // namespace

void report_period(match_state& state, moment when, std::optional<period_state::kind> period,
                   const std::string& source) {
  std::optional<period_state> reported;
  if (period) {
    reported.emplace().set_name(*period);
    reported->set_began_ms(when.first);
    reported->set_start_s(std::int64_t{rule_of(*period).first_minute} * 60);
    reported->set_seq(when.second);
    reported->set_source(source);
  }
  replace_period(state, when.second, std::move(reported));
}

void list_present_period(match_state& state) {
  const period_state present = state.period();
  const auto last = state.periods().rbegin();
  if (state.has_period() &&
      (state.periods().empty() || start_of(*last) != start_of(present) || last->name() != present.name())) {
    replace_period(state, present.seq(), present);
  }
}

std::optional<moment> shootout_start(const match_state& state) {
  if (!state.period().has_shootout_began_ms()) {
    return std::nullopt;
  }
  const millis began_ms = state.period().shootout_began_ms();
  const auto first = std::ranges::find_if(state.periods(), [began_ms](const period_state& each) {
    return each.has_shootout_began_ms() && each.shootout_began_ms() == began_ms;
  });
  return moment{began_ms, first == state.periods().end() ? 0 : first->seq()};
}

std::optional<moment> end_of_extra_time(const match_state& state) {
  const auto& periods = state.periods();
  const auto played = std::find_if(periods.rbegin(), periods.rend(),
                                   [](const period_state& each) { return rule_of(each.name()).running; });
  if (played == periods.rend() || played == periods.rbegin() ||
      played->name() != period_state::extra_second || played.base()->name() != period_state::full_time) {
    return std::nullopt;
  }
  return start_of(*played.base());
}

bool in_play(const match_state& state) {
  return !state.has_period() || rule_of(state.period().name()).running;
}

std::int64_t clock_s(const period_state& period, millis time_ms) {
  const millis elapsed_ms = rule_of(period.name()).running ? time_ms - period.began_ms() : 0;
  return period.start_s() + std::max<millis>(elapsed_ms, 0) / 1000;
}

}  // namespace touchline::overlay
