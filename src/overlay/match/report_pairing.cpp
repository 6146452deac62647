#include "overlay/match/report_pairing.h"

#include <map>
#include <span>
#include <string_view>

#include "overlay/match/best_matching.h"
#include "overlay/match/incident_lists.h"
#include "overlay/match/match_clock.h"

namespace touchline::overlay {
namespace {

/// For clocks that differ. A side cannot score again this soon.
constexpr millis max_skew_ms = 15'000;
/// Bounds the work for a feed gone wild. The longest shoot-outs on record, from two sources, have fewer.
constexpr std::size_t max_reports_a_passage = 128;

struct sourced_report {
  const incident* what;
  const incident* retraction = nullptr;
  bool is_after_play = false;
  bool is_from_timekeeper = false;  // its source has sent a period before it, as a supplier does
  std::optional<std::size_t> group;
};

/// Those that name a source, in order of their stamps.
std::vector<sourced_report> sourced_reports(const match_state& state) {
  std::map<std::uint64_t, const incident*> retractions;
  for (const incident& each : state.incidents()) {
    if (each.type() == incident::retract) {
      retractions.emplace(each.ref(), &each);
    }
  }
  std::vector<sourced_report> reports;
  for (const incident_list* list : {&state.incidents(), &state.substitutions(), &state.kicks()}) {
    for (const incident& each : *list) {
      if (each.source().empty() || each.type() == incident::retract) {
        continue;
      }
      sourced_report& added = reports.emplace_back(sourced_report{.what = &each});
      if (const auto found = retractions.find(first_seq(each)); found != retractions.end()) {
        added.retraction = found->second;
      }
      for (const period_state& period : state.periods()) {
        if (period.began_ms() <= each.time_ms()) {
          added.is_after_play =
              period.name() == period_state::shootout || period.name() == period_state::full_time;
          added.is_from_timekeeper |= period.source() == each.source();
        }
      }
    }
  }
  std::ranges::sort(reports, {}, [](const sourced_report& each) { return moment_of(*each.what); });
  return reports;
}

bool is_attempt(const incident& report) {
  return report.type() == incident::goal || report.type() == incident::shootout_kick;
}

/// The type, team and outcome. After play, many feeds send a scored kick as a goal.
auto gist_of(const sourced_report& report) {
  const bool is_kick =
      report.is_after_play && report.what->type() == incident::shootout_kick && report.what->scored();
  return std::tuple(is_kick ? incident::goal : report.what->type(), report.what->team(),
                    report.what->scored() && !is_kick);
}

bool name_one_player(const incident& one, const incident& other) {
  const auto names_as = [](const incident& report, const std::string& player) {
    const std::string with_side = (report.team() == home_side ? "home:" : "away:") + player;
    return !player.empty() && (report.player() == player || report.player() == with_side ||
                               std::ranges::count(report.earlier_players(), player) > 0);
  };
  return names_as(one, other.player()) || names_as(other, one.player());
}

/// A report that leaves something out agrees with any that gives it.
bool agree_on_details(const incident& one, const incident& other, bool is_near) {
  const auto sends_off = [](const incident& card) {
    return card.colour() == "red" || card.colour() == "second_yellow";
  };
  // No side scores twice at once, whoever is said to have scored.
  const bool is_one_goal = is_near && (one.type() == incident::goal || other.type() == incident::goal);
  return (is_one_goal || one.player().empty() || other.player().empty() || name_one_player(one, other)) &&
         (one.colour().empty() || other.colour().empty() || one.colour() == other.colour() ||
          (sends_off(one) && sends_off(other))) &&
         one.off() == other.off() && one.on() == other.on();
}

/// False only if `report` is known to be a supplier's, and `other` a desk's.
bool may_be_by_hand(const sourced_report& report, const sourced_report& other) {
  return !report.is_from_timekeeper || other.is_from_timekeeper;
}

/// A desk enters only what is not yet on air.
bool may_be_entered_before(const sourced_report& report, const sourced_report& other) {
  return report.what->seq() < other.what->seq() && may_be_by_hand(report, other);
}

/// Whether a desk's goal or kick is stamped when it cannot have happened, since another source has a
/// different one too close to it and none like it. Sides take kicks in turn, so one side's are twice as far
/// apart.
bool has_lagging_stamps(std::span<const sourced_report> passage) {
  const auto stands = [](const sourced_report& each) {
    return is_attempt(*each.what) && each.retraction == nullptr;
  };
  return std::ranges::any_of(passage, [&](const sourced_report& typed) {
    bool clashes = false;
    for (const sourced_report& other : passage) {
      if (!is_attempt(*other.what) || other.what->source() == typed.what->source()) {
        continue;
      }
      const millis gap_ms = std::abs(other.what->time_ms() - typed.what->time_ms());
      if (gap_ms <= max_skew_ms && gist_of(other) == gist_of(typed)) {
        return false;
      }
      const bool has_turn_between = typed.is_after_play && other.what->team() == typed.what->team();
      clashes |= stands(other) && may_be_entered_before(typed, other) &&
                 gap_ms <= (has_turn_between ? 2 : 1) * max_skew_ms;
    }
    return clashes && stands(typed);
  });
}

/// Whoever reports an incident that is already cancelled means it to count, unless he reports the same
/// decision against it too. That is not so of a supplier, which has not seen what a desk has done.
bool puts_back(const sourced_report& report, const sourced_report& cancelled) {
  return may_be_by_hand(report, cancelled) && cancelled.retraction != nullptr &&
         cancelled.retraction->seq() < report.what->seq() &&
         (report.retraction == nullptr ||
          std::abs(report.retraction->time_ms() - cancelled.retraction->time_ms()) > max_typing_ms);
}

/// Whether the last of these may be a desk's late entry of the first. A desk enters a goal before it is
/// disallowed, and unless it is known to lag, before the next goal or kick comes.
bool may_be_typed_late(std::span<const sourced_report> stretch, bool lags) {
  const sourced_report& early = stretch.front();
  const sourced_report& late = stretch.back();
  const auto is_between = [&](const incident& each) {
    return early.what->time_ms() < each.time_ms() && each.time_ms() < late.what->time_ms();
  };
  const auto parts_them = [&](const sourced_report& each) {
    const bool is_another = each.what->source() == early.what->source() ||
                            each.what->source() == late.what->source() || gist_of(each) != gist_of(early);
    return is_attempt(*each.what) && each.retraction == nullptr && is_between(*each.what) && is_another;
  };
  return may_be_entered_before(late, early) &&
         (early.retraction == nullptr || late.retraction != nullptr || !is_between(*early.retraction)) &&
         (lags || !is_attempt(*early.what) || std::ranges::none_of(stretch, parts_them));
}

/// How well the first and last of these fit as one incident, or 0 if they are two. Each term outweighs the
/// next. The gap is squared so that reports which are otherwise alike pair in order. Where stamps lag,
/// nearness earns goals and kicks nothing, so the two sequences are aligned to give the most pairs.
std::int64_t fit_of(std::span<const sourced_report> stretch, bool lags) {
  const sourced_report& early = stretch.front();
  const sourced_report& late = stretch.back();
  const millis gap_ms = late.what->time_ms() - early.what->time_ms();
  const bool is_near = gap_ms <= max_skew_ms;
  const bool happens_once = early.what->type() == incident::substitution;
  if (gap_ms > max_typing_ms || gist_of(early) != gist_of(late) ||
      !agree_on_details(*early.what, *late.what, is_near) || puts_back(early, late) ||
      puts_back(late, early) || !(is_near || happens_once || may_be_typed_late(stretch, lags))) {
    return 0;
  }
  const auto term = [](bool holds, unsigned bit) {
    return static_cast<std::int64_t>(std::uint64_t{holds ? 1U : 0U} << bit);
  };
  return term(is_near && !(lags && is_attempt(*early.what)), 52) + term(true, 46) +
         term(name_one_player(*early.what, *late.what), 40) +
         term((early.retraction == nullptr) == (late.retraction == nullptr), 34) - gap_ms * gap_ms;
}

/// By group: the best fit of `passage[index]` with any report in it.
matching_row fits_with_groups(std::span<const sourced_report> passage, std::size_t index, bool lags) {
  matching_row fits;
  for (std::size_t other = 0; other < passage.size(); ++other) {
    const auto [first, last] = std::minmax(index, other);
    const std::optional<std::size_t> group = passage[other].group;
    const std::int64_t fit = group ? fit_of(passage.subspan(first, last - first + 1), lags) : 0;
    if (group && fit > 0) {
      fits[*group] = std::max(fits[*group], fit);
    }
  }
  return fits;
}

/// Each source in turn is matched with the incidents of those before it.
void group_reports(std::span<sourced_report> passage, std::vector<report_group>& groups) {
  std::map<std::string_view, std::vector<std::size_t>> by_source;
  for (std::size_t index = 0; index < passage.size(); ++index) {
    by_source[passage[index].what->source()].push_back(index);
  }
  if (by_source.size() < 2) {
    return;
  }
  const bool lags = has_lagging_stamps(passage);
  for (const auto& [source, indexes] : by_source) {
    std::vector<matching_row> rows;
    std::ranges::transform(indexes, std::back_inserter(rows),
                           [&](std::size_t index) { return fits_with_groups(passage, index, lags); });
    for (const auto& [group, row] : best_matching(rows)) {
      passage[indexes[row]].group = group;
    }
    for (const std::size_t index : indexes) {
      const std::size_t group = passage[index].group.value_or(groups.size());
      passage[index].group = group;
      (group < groups.size() ? groups[group] : groups.emplace_back()).push_back(passage[index].what);
    }
  }
}

}  // namespace

std::vector<report_group> pair_reports(const match_state& state) {
  std::vector<sourced_report> reports = sourced_reports(state);
  std::vector<report_group> groups;
  const auto is_lull = [](const sourced_report& before, const sourced_report& after) {
    return after.what->time_ms() - before.what->time_ms() > max_typing_ms;
  };
  // Nothing pairs across a lull, so each passage of play is matched by itself.
  for (std::span<sourced_report> rest = reports; !rest.empty();) {
    const auto most = rest.first(std::min(rest.size(), max_reports_a_passage));
    const auto last = std::ranges::adjacent_find(most, is_lull);
    const std::span passage(most.begin(), last == most.end() ? last : last + 1);
    group_reports(passage, groups);
    rest = rest.subspan(passage.size());
  }
  std::erase_if(groups, [](const report_group& group) { return group.size() < 2; });
  for (report_group& group : groups) {
    std::ranges::sort(group, {}, &incident::seq);
  }
  return groups;
}

}  // namespace touchline::overlay
