#include "edge/delivery/viewer_census.h"

#include <algorithm>
#include <vector>

namespace touchline::edge {
namespace {

/// In each list of a report, or a mass reconnect would send every session's id to the origins each second.
constexpr int max_names = 256;

using named_viewer = census_part::named_viewer;

/// The lowest names are kept, so that two machines mostly name the same viewers. Returns how many of the
/// rest to count.
std::uint32_t list(std::vector<named_viewer> viewers, google::protobuf::RepeatedField<std::uint64_t>& names) {
  std::ranges::sort(viewers, {}, &named_viewer::name);
  std::uint32_t unnamed = 0;
  for (const named_viewer& each : viewers) {
    if (names.size() < max_names) {
      names.Add(each.name);
    } else if (each.probably_here) {
      ++unnamed;
    }
  }
  return unnamed;
}

bool has_missed_a_segment(const viewer_slot& viewer, const feed::follower& feed, millis now_ms) {
  const feed::match* match = feed.find(viewer.place.session.match);
  const millis segment_ms = match != nullptr ? match->newest_seal().duration_ms() : 0;
  return viewer.connected && viewer.visit.quiet_ms(now_ms) > 2 * std::max(segment_ms, segment_period_ms);
}

void count_for_goals(const viewer_slot& viewer, const feed::match& match, packages::goal_audiences& counts) {
  for (const model::rotation& rotation : match.newest_seal().rotations()) {
    if (rotation.package() == viewer.turn.package) {
      counts[{rotation.package(), packages::in_ads}] += viewer.in_ads ? 1 : 0;
      packages::count_viewer(rotation, match.info.choices(), viewer.place.session, viewer.turn.country,
                             counts);
    }
  }
}

void list_goals(match_id match, const packages::goal_audiences& counts, admin::viewer_census& census) {
  for (const auto& [goal, viewers] : counts) {
    admin::goal_audience& listed = *census.add_goals();
    listed.set_match(match);
    listed.set_package(goal.first);
    listed.set_sponsor(goal.second);
    listed.set_viewers(viewers);
  }
}

}  // namespace

census_part& census_part::operator+=(const census_part& other) {
  arriving += other.arriving;
  unnamed += other.unnamed;
  present.insert(present.end(), other.present.begin(), other.present.end());
  quiet.insert(quiet.end(), other.quiet.begin(), other.quiet.end());
  for (const auto& [match, counts] : other.goals) {
    for (const auto& [goal, viewers] : counts) {
      goals[match][goal] += viewers;
    }
  }
  return *this;
}

census_part take_census(const viewer_table& viewers, const feed::follower& feed, millis now_ms) {
  census_part part;
  for (const viewer_slot& each : viewers.slots()) {
    if (!each.taken || !each.visit.counts(now_ms)) {
      part.arriving += each.taken && !each.visit.is_quiet(now_ms) ? 1 : 0;
      continue;
    }
    const std::uint64_t name = each.place.session.session.random;
    const feed::match* match =
        each.turn.package != no_sponsor ? feed.find(each.place.session.match) : nullptr;
    if (match != nullptr && !(each.visit.is_quiet(now_ms) && has_missed_a_segment(each, feed, now_ms))) {
      count_for_goals(each, *match, part.goals[each.place.session.match]);
    }
    if (each.visit.is_quiet(now_ms)) {
      part.quiet.push_back({name, !has_missed_a_segment(each, feed, now_ms)});
    } else if (each.visit.may_be_shared(now_ms)) {
      part.present.push_back({name, true});
    } else {
      ++part.unnamed;
    }
  }
  for (const viewer_table::handover& each : viewers.recent_handovers()) {
    part.quiet.push_back({each.session.random, false});
  }
  return part;
}

admin::viewer_census census_to_report(census_part whole) {
  admin::viewer_census census;
  census.set_arriving(whole.arriving);
  census.set_overflowed(std::ssize(whole.quiet) > max_names);
  for (const auto& [match, counts] : whole.goals) {
    list_goals(match, counts, census);
  }
  whole.unnamed += list(std::move(whole.present), *census.mutable_present());
  census.set_unnamed(whole.unnamed + list(std::move(whole.quiet), *census.mutable_quiet()));
  return census;
}

}  // namespace touchline::edge
