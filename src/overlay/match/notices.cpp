#include "overlay/match/notices.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include "overlay/input/events.h"
#include "overlay/match/match_clock.h"

namespace touchline::overlay {
namespace {

/// Of each kind, and of each figure. The earlier ones are kept in case the later are deleted.
constexpr int remembered = 8;

template <class Notice>
using notice_list = google::protobuf::RepeatedPtrField<Notice>;

template <class Notice>
void keep_newest(notice_list<Notice>& list, int of_each_name) {
  std::map<std::string, int> kept;
  for (Notice& each : std::exchange(list, {})) {
    std::string name;
    if constexpr (std::is_same_v<Notice, supplied_figure>) {
      name = each.name();
    }
    if ((kept.size() < max_supplied_figures || kept.contains(name)) && ++kept[name] <= of_each_name) {
      list.Add(std::move(each));
    }
  }
}

/// What the event `seq` says now takes the place of what it said before.
template <class Notice>
void revise(notice_list<Notice>& list, std::vector<Notice> said, millis time_ms, std::uint64_t seq) {
  const auto before = std::ranges::find(list, seq, &Notice::seq);
  if (said.empty() && before == list.end()) {
    return;
  }
  for (Notice& each : said) {
    each.set_seq(seq);
    each.set_time_ms(before == list.end() ? time_ms : std::min(time_ms, before->time_ms()));
  }
  std::ranges::remove_copy(list, std::back_inserter(said), seq, &Notice::seq);
  std::ranges::stable_sort(said, std::greater{}, [](const Notice& each) { return moment_of(each); });
  list.Assign(said.begin(), said.end());
  keep_newest(list, remembered);
}

template <class Notice>
void stamp(notice_list<Notice>& list, moment ends_earlier) {
  millis latest_ms = 0;
  for (Notice& each : list | std::views::reverse) {
    if (!each.has_time_ms()) {
      each.set_time_ms(std::max(latest_ms, each.seq() > ends_earlier.second ? ends_earlier.first : 0));
    }
    latest_ms = each.time_ms();
  }
}

moment period_start(const match_state& state) {
  return {state.period().began_ms(), state.period().seq()};
}

moment last_verdict(const match_state& state) {
  moment last = period_start(state);
  for (const incident& each : state.incidents()) {
    last = each.has_cancels() ? std::max(last, moment_of(each)) : last;
  }
  return last;
}

/// Some feeds stamp a retraction with the time of what it cancels. Only its place in the feed then dates it.
bool has_undated_verdict(const match_state& state, const var_check& check) {
  const auto& all = state.incidents();
  return std::ranges::any_of(all, [&](const incident& each) {
    const auto cancelled = std::ranges::lower_bound(all, each.ref(), {}, &incident::seq);
    return each.has_cancels() && each.seq() > check.seq() && cancelled != all.end() &&
           cancelled->seq() == each.ref() && cancelled->time_ms() >= each.time_ms();
  });
}

}  // namespace

void apply_notices(match_state& state, const event_content& content, millis time_ms, std::uint64_t seq) {
  std::vector<added_time> added;
  if (content.added_minutes) {
    added.emplace_back().set_minutes(*content.added_minutes);
  }
  std::vector<var_check> checks;
  if (content.var_is_running) {
    checks.emplace_back().set_running(*content.var_is_running);
    checks.back().set_began_ms(time_ms);
  }
  revise(*state.mutable_added(), std::move(added), time_ms, seq);
  revise(*state.mutable_var(), std::move(checks), time_ms, seq);
  revise(*state.mutable_supplied(), content.figures, time_ms, seq);
  revise(*state.mutable_lower_thirds(), content.lower_thirds, time_ms, seq);
}

void move_notices_with_period(match_state& state, millis began_ms) {
  const auto move = [began_ms, &period = state.period()](auto& list) {
    for (auto& each : list) {
      if (each.seq() > period.seq() && each.time_ms() >= began_ms) {
        each.set_time_ms(std::max(each.time_ms(), period.began_ms()));
      }
    }
  };
  move(*state.mutable_added());
  move(*state.mutable_var());
}

void stamp_notices(match_state& state) {
  stamp(*state.mutable_added(), period_start(state));
  stamp(*state.mutable_var(), last_verdict(state));
  stamp(*state.mutable_supplied(), {});
}

void keep_notices_in_force(match_state& state) {
  const bool time_is_added = !state.added().empty() && state.added(0).minutes() > 0 &&
                             moment_of(state.added(0)) > period_start(state);
  const bool var_is_running = !state.var().empty() && state.var(0).running() &&
                              moment_of(state.var(0)) > last_verdict(state) &&
                              !has_undated_verdict(state, state.var(0));
  keep_newest(*state.mutable_added(), time_is_added ? 1 : 0);
  keep_newest(*state.mutable_var(), var_is_running ? 1 : 0);
  keep_newest(*state.mutable_supplied(), 1);
}

}  // namespace touchline::overlay
