#include "origin/etcd/etcd_startup.h"

#include <fmt/format.h>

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

bool is_absent(const member_report& member) {
  return member.phase == stopped || member.phase == silent;
}

bool waits_with_log(const member_report& member) {
  return member.phase == doubtful || member.phase == intact;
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

bool is_newer(const member_report& one, const member_report& other) {
  return std::tie(one.last, one.name) > std::tie(other.last, other.name);
}

bool doubtful_may_start(const member_report& self, const reports& others) {
  const std::size_t ahead = std::ranges::count_if(others, [&](const member_report& other) {
    const bool needs_no_turn = other.phase == intact && !other.compared.contains(self.name);
    return other.phase == running || needs_no_turn || (waits_with_log(other) && is_newer(other, self));
  });
  return shows_enough_logs(others) && ahead < quorum_with(others);
}

/// The others who must agree to found etcd.
reports founders_with(const member_report& self, const reports& others, millis waited_ms) {
  reports present = others;
  std::erase_if(present, is_absent);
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

reports voters_by_map(reports members) {
  std::erase_if(members, [](const member_report& member) { return member.learner; });
  return members;
}

bool compares_logs(const member_report& self, const reports& others) {
  return !next_compared(self, others).empty();
}

/// Those that have taken part in the comparison and are out of sight. They may have begun to vote.
std::vector<std::string> awaited(const member_report& self, const reports& others) {
  std::set<std::string> compared = self.compared;
  for (const member_report& other : others) {
    compared.insert(other.compared.begin(), other.compared.end());
  }
  std::vector<std::string> names;
  for (const member_report& other : others) {
    if (is_absent(other) && compared.contains(other.name)) {
      names.push_back(other.name);
    }
  }
  return names;
}

/// Those in reach that have not promised to wait for this member. One that runs etcd promises nothing.
std::vector<std::string> yet_to_promise(const member_report& self, const reports& others) {
  std::vector<std::string> names;
  for (const member_report& other : others) {
    if (other.phase == running || (!is_absent(other) && !other.compared.contains(self.name))) {
      names.push_back(other.name);
    }
  }
  return names;
}

/// It has promised, but nobody is asking any more, and all that took part are in sight.
bool only_remembers(const member_report& self, const reports& others) {
  return !self.asking && std::ranges::none_of(others, &member_report::asking) &&
         self.compared == next_compared(self, others) && awaited(self, others).empty();
}

/// Going on alone takes the newest log, and leaves it with no other voter.
bool may_have_gone_alone(const member_report& other, const member_report& self, bool all_promised) {
  if (other.phase == running) {
    return other.running_ms < grace_if_all_running_ms || std::ranges::count(other.voters, self.name) == 0;
  }
  // A voter will start, and show its voters. A standby will not, but it would have begun a new term.
  return waits_with_log(other) && is_newer(other, self) &&
         (!other.learner || all_promised || other.last.term > self.last.term);
}

bool is_released(const member_report& self, const reports& others) {
  const bool all_promised = yet_to_promise(self, others).empty();
  return only_remembers(self, others) && count(voters_by_map(others), {running}) < quorum_with(others) &&
         std::ranges::none_of(
             others,
             [&](const member_report& other) { return may_have_gone_alone(other, self, all_promised); });
}

bool absent_may_work(const member_report& self, reports members) {
  members.push_back(self);
  const reports voters = voters_by_map(std::move(members));
  return 2 * count(voters, {stopped, silent}) > voters.size();
}

bool may_start_alone(const member_report& self, const reports& others) {
  return waits_with_log(self) && yet_to_promise(self, others).empty() && !absent_may_work(self, others) &&
         std::ranges::none_of(others, [&](const member_report& other) {
           return waits_with_log(other) && is_newer(other, self);
         });
}

/// etcd takes the old id from whichever running member it asks first, and a standby's log has no vote.
/// Two that start together each ask the other for its version before they answer anything, and wait for good.
bool may_take_vote_back(const member_report& self, const reports& others) {
  const auto runner = std::ranges::find(others, running, &member_report::phase);
  if (runner == others.end() || waits_with_log(self) || std::ranges::any_of(others, waits_with_log)) {
    return false;
  }
  const auto names_all = [&](const member_report& other) {
    return other.phase != running ||
           (other.member_ids == runner->member_ids && other.voters.size() == others.size() + 1);
  };
  const auto goes_first = [&](const member_report& other) {
    return other.phase != running && !is_absent(other) && other.name < self.name;
  };
  return count(others, {running}) < quorum_with(others) && std::ranges::none_of(others, goes_first) &&
         std::ranges::all_of(others, names_all) &&
         yet_to_promise(self, others).size() == count(others, {running});
}

startup_step comparing_step(const member_report& self, const reports& others) {
  if (self.compared != next_compared(self, others) || !awaited(self, others).empty()) {
    return startup_step::wait;
  }
  if (may_take_vote_back(self, others)) {
    return startup_step::take_vote_back;
  }
  return may_start_alone(self, others) ? startup_step::start_alone : startup_step::wait;
}

std::string why_not_compared(const member_report& self, const reports& others) {
  if (const std::vector<std::string> names = yet_to_promise(self, others); !names.empty()) {
    return fmt::format(
        "The newest log will be followed. To show theirs, run 'touchline recover follow-survivor' for {} "
        "too.",
        fmt::join(names, " and "));
  }
  if (const std::vector<std::string> names = awaited(self, others); !names.empty()) {
    return fmt::format(
        "The newest log will be followed, but {} may have gone on already. Start every member, with an empty "
        "folder if its disk is lost.",
        fmt::join(names, " or "));
  }
  return "The absent members may have a quorum. Start them, with empty folders if their disks are lost.";
}

startup_step founding_step(const member_report& self, const reports& others, millis waited_ms) {
  const reports founders = founders_with(self, others, waited_ms);
  if (self.phase == unused && count(founders, {unused, founding}) == founders.size()) {
    return startup_step::agree_to_found;
  }
  if (self.phase != founding) {
    return startup_step::wait;
  }
  if (common_founding_id(others) > self.founding_id) {
    return startup_step::agree_to_found;
  }
  // None runs until all have agreed, so one that is unused never mistakes a survivor.
  const bool agreed = std::ranges::all_of(founders, [&](const member_report& other) {
    return other.phase == running || other.founding_id == self.founding_id;
  });
  return agreed ? startup_step::found : startup_step::wait;
}

bool log_may_start(const member_report& self, const reports& others, millis waited_ms) {
  const reports by_map = voters_by_map(others);
  const auto needs_it = [&](const member_report& runner) {
    return runner.running_ms >= grace_if_all_running_ms && std::ranges::count(runner.voters, self.name) > 0 &&
           may_start(self, other_voters_of(runner, self, others), waited_ms);
  };
  return (!self.learner && may_start(self, by_map, waited_ms)) || std::ranges::any_of(others, needs_it);
}

}  // namespace

startup_step next_step(const member_report& self, const reports& others, millis waited_ms) {
  if (self.phase == founding && self.saw_all_unused && count(others, {running, working}) > 0) {
    return startup_step::found;  // none runs until all have the same id
  }
  if (count(others, {working}) > 0) {
    return startup_step::rejoin;
  }
  if (const startup_step step = founding_step(self, others, waited_ms); step != startup_step::wait) {
    return step;
  }
  if (compares_logs(self, others)) {
    if (const startup_step step = comparing_step(self, others);
        step != startup_step::wait || !is_released(self, others)) {
      return step;
    }
  }
  return waits_with_log(self) && (self.trust == disk_trust::granted || log_may_start(self, others, waited_ms))
             ? startup_step::start_from_log
             : startup_step::wait;
}

std::uint64_t common_founding_id(const reports& others) {
  return others.empty() ? 0 : std::ranges::max(others, {}, &member_report::founding_id).founding_id;
}

std::set<std::string> next_compared(const member_report& self, const reports& others) {
  std::set<std::string> names = self.compared;
  if (self.asking || !names.empty() || std::ranges::any_of(others, &member_report::asking)) {
    names.insert(self.name);
    for (const member_report& other : others) {
      if (!is_absent(other)) {
        names.insert(other.name);
      }
    }
  }
  return names;
}

std::string why_waiting(const member_report& self, const reports& others) {
  if (self.phase == emptied && count(others, {unused, founding, emptied}) == others.size()) {
    return "Every member has lost its log. To found an empty store, run 'touchline recover empty' on each.";
  }
  if (compares_logs(self, others) && !only_remembers(self, others)) {
    return why_not_compared(self, others);
  }
  if (self.trust != disk_trust::none) {
    return std::string(self.trust == disk_trust::refused ? refused_trust_problem : awaited_trust_problem);
  }
  if (self.restored) {
    return "This member has been restored. Restore the other origin hosts too, and start them. Stop any that "
           "cannot be restored.";
  }
  if (!waits_with_log(self) && count(others, {doubtful, intact, running}) > 0 &&
      others.size() - count(others, {unused, emptied}) < quorum_with(others)) {
    return "Too few logs are left, and they may lack the last confirmed writes. Start every member that has "
           "one. "
           "To go on from the newest, run 'touchline recover follow-survivor' here.";
  }
  if (self.phase == doubtful && !shows_enough_logs(others)) {
    return "This log may be a restored copy, so it must be compared with the others. Start them. If one "
           "will "
           "never return, run 'touchline recover trust-disk' here.";
  }
  return "Start the other members, or read their logs.";
}

}  // namespace touchline::origin
