#include "origin/etcd/etcd_startup.h"

#include <algorithm>
#include <tuple>

namespace touchline::origin {
namespace {

using enum member_phase;
using reports = std::vector<member_report>;

/// How long the others get to form a quorum before a member concludes that they need it.
constexpr millis grace_if_some_down_ms = 200;
constexpr millis grace_if_all_running_ms = 5000;
constexpr millis grace_after_restore_ms = 10'000;

std::size_t count(const reports& members, std::initializer_list<member_phase> phases) {
  return std::ranges::count_if(
      members, [&](const member_report& member) { return std::ranges::count(phases, member.phase) > 0; });
}

std::size_t quorum_with(const reports& others) {
  return (others.size() + 1) / 2 + 1;
}

bool intact_may_start(const reports& others, millis waited_ms) {
  if (count(others, {running, silent}) < quorum_with(others)) {
    return waited_ms >= grace_if_some_down_ms;
  }
  return count(others, {silent}) < quorum_with(others) && waited_ms >= grace_if_all_running_ms;
}

/// A confirmed write is in a quorum of logs. One that has gone back in time may lack it, and so do those that
/// are absent or empty. With five members, that leaves room for one of the latter.
bool shows_enough_logs(const reports& others) {
  const std::size_t spare = others.size() < 4 ? 0 : (others.size() - 2) / 2;
  return count(others, {stopped, silent}) == 0 ||
         count(others, {doubtful, intact, running}) + spare >= others.size();
}

bool doubtful_may_start(const member_report& self, const reports& others) {
  const std::size_t newer = std::ranges::count_if(others, [&](const member_report& other) {
    return other.phase == doubtful && std::tie(other.last, other.name) > std::tie(self.last, self.name);
  });
  return shows_enough_logs(others) && count(others, {running, intact}) + newer < quorum_with(others);
}

/// The others who must agree to found etcd.
reports founders_with(const member_report& self, const reports& others, millis waited_ms) {
  reports present = others;
  std::erase_if(present,
                [](const member_report& other) { return other.phase == stopped || other.phase == silent; });
  const std::size_t restored = 1 + std::ranges::count(present, true, &member_report::restored);
  return self.restored && restored >= quorum_with(others) && waited_ms >= grace_after_restore_ms ? present
                                                                                                 : others;
}

bool may_start(const member_report& self, const reports& other_voters, millis waited_ms) {
  return self.phase == intact ? intact_may_start(other_voters, waited_ms)
                              : doubtful_may_start(self, other_voters);
}

/// A voter that the map lacks will not start, so it counts as one without a log.
reports other_voters_of(const member_report& runner, const member_report& self, const reports& others) {
  reports found;
  for (const std::string& name : runner.voters) {
    if (const auto known = std::ranges::find(others, name, &member_report::name); name != self.name) {
      found.push_back(known == others.end() ? member_report{name, emptied} : *known);
    }
  }
  return found;
}

/// A host that has lost its disk has no map, so it goes by the logs of those that run.
bool votes(const member_report& member, const reports& others) {
  return std::ranges::any_of(others, [&](const member_report& runner) {
    return runner.phase == running &&
           (runner.voters.empty() || std::ranges::count(runner.voters, member.name) > 0);
  });
}

reports voters_among(const reports& others) {
  reports voters = others;
  std::erase_if(voters, [&](const member_report& member) { return !votes(member, others); });
  return voters;
}

bool log_may_start(const member_report& self, const reports& others, millis waited_ms) {
  reports by_map = others;
  std::erase_if(by_map, [](const member_report& other) { return other.learner; });
  const auto needs_it = [&](const member_report& runner) {
    return runner.running_ms >= grace_if_all_running_ms && std::ranges::count(runner.voters, self.name) > 0 &&
           may_start(self, other_voters_of(runner, self, others), waited_ms);
  };
  return (!self.learner && may_start(self, by_map, waited_ms)) || std::ranges::any_of(others, needs_it);
}

}  // namespace

startup_step next_step(const member_report& self, const reports& others, millis waited_ms) {
  const auto step_if = [](bool safe, startup_step step) { return safe ? step : startup_step::wait; };
  if (self.phase == founding && self.saw_all_unused && count(others, {running, working}) > 0) {
    return startup_step::found;  // none runs until all have the same id
  }
  if (count(others, {working}) > 0) {
    return startup_step::rejoin;
  }
  const reports founders = founders_with(self, others, waited_ms);
  switch (self.phase) {
    case unused:
      return step_if(count(founders, {unused, founding}) == founders.size(), startup_step::agree_to_found);
    case founding:  // none runs until all have agreed, so one that is unused never mistakes a survivor
      if (common_founding_id(others) > self.founding_id) {
        return startup_step::agree_to_found;
      }
      return step_if(std::ranges::all_of(founders,
                                         [&](const member_report& other) {
                                           return other.phase == running ||
                                                  other.founding_id == self.founding_id;
                                         }),
                     startup_step::found);
    case doubtful:
    case intact:
      return step_if(log_may_start(self, others, waited_ms), startup_step::start_from_log);
    default:
      return startup_step::wait;
  }
}

std::uint64_t common_founding_id(const reports& others) {
  return others.empty() ? 0 : std::ranges::max(others, {}, &member_report::founding_id).founding_id;
}

bool standby_may_be_ahead(const reports& others) {
  return std::ranges::any_of(others, [&](const member_report& standby) {
    return !votes(standby, others) && standby.phase == running &&
           std::ranges::none_of(voters_among(others), [&](const member_report& voter) {
             return voter.phase == running && standby.last.index > 0 &&
                    voter.last.index >= standby.last.index;
           });
  });
}

std::string why_waiting(const member_report& self, const reports& others) {
  const bool has_log = self.phase == doubtful || self.phase == intact;
  if (self.restored) {
    return "This member has been restored. Restore the other origin hosts too, and start them. Stop any that "
           "cannot be restored.";
  }
  if (const reports voters = voters_among(others); !has_log && votes(self, others) &&
                                                   count(voters, {running}) == 1 &&
                                                   count(voters, {unused, emptied}) == voters.size() - 1) {
    return "Only one log is left, and it may lack the last confirmed writes. To go on from it, run "
           "'touchline recover follow-survivor' here.";
  }
  if (self.phase == doubtful && !shows_enough_logs(others)) {
    return "This log may be a restored copy, so it must be compared with the others. Start them. If one "
           "will "
           "never return, run 'touchline recover trust-disk' here.";
  }
  if (self.phase == emptied && count(others, {unused, founding, emptied}) == others.size()) {
    return "Every member has lost its log. To found an empty store, run 'touchline recover empty' on each.";
  }
  return "Start the other members, or read their logs.";
}

}  // namespace touchline::origin
