#include "origin/etcd/etcd_startup.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <algorithm>

namespace touchline::origin {
namespace {

using ::testing::AnyOf;
using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using enum member_phase;
using members = std::vector<member_report>;

/// The names of those that run etcd once each has had turns to act, in the given order.
std::string started(members all, const std::vector<std::string>& voters_in_logs = {}) {
  for (int round = 0; round < 3; ++round) {
    for (member_report& self : all) {
      members others = all;
      std::erase_if(others, [&](const member_report& other) { return other.name == self.name; });
      const startup_step step = next_step(self, others, 60'000);
      if (step != startup_step::wait) {
        self.phase = step == startup_step::agree_to_found ? founding : running;
        if (self.phase == running) {
          self.voters = voters_in_logs;
          self.running_ms = 60'000;
        }
        self.founding_id =
            self.phase == founding ? std::max<std::uint64_t>(common_founding_id(others), 1) : 0;
      }
    }
  }
  std::string names;
  for (const member_report& member : all) {
    names += member.phase == running ? member.name : "";
  }
  std::ranges::sort(names);
  return names;
}

void expect_started(members all, const std::string& names,
                    const std::vector<std::string>& voters_in_logs = {}) {
  do {
    EXPECT_EQ(started(all, voters_in_logs), names);
  } while (std::ranges::next_permutation(all, {}, &member_report::name).found);
}

TEST(KnownIssue, TwoEtcdMembersGoOnAfterAPowerLossWithoutTheThird) {
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(started({{"a", doubtful}, {"b", doubtful}, {"c", stopped}}), "ab"), "");
}

TEST(etcd_startup, founding_needs_every_member_present_and_unused) {
  expect_started({{"a", unused}, {"b", unused}, {"c", unused}}, "abc");
  for (const member_phase third : {stopped, silent, emptied}) {
    expect_started({{"a", unused}, {"b", unused}, {"c", third}}, "");
  }
  for (const member_phase survivor : {doubtful, intact, running}) {
    expect_started({{"a", unused}, {"b", unused}, {"c", survivor}}, "c");
  }
  expect_started({{"a", founding, {}, 5}, {"b", founding, {}, 7}, {"c", unused}}, "abc");
}

TEST(etcd_startup, a_restored_majority_founds_etcd_without_the_absent) {
  const auto restored = [](const char* name) {
    return member_report{.name = name, .phase = unused, .saw_all_unused = true, .restored = true};
  };
  expect_started({restored("a"), restored("b"), {"c", silent}}, "ab");
  expect_started({restored("a"), {"b", unused}, {"c", silent}}, "");
  expect_started({restored("a"), {"b", stopped}, {"c", silent}}, "");
}

TEST(etcd_startup, a_founder_that_falls_behind_needs_only_one_of_the_others) {
  const auto step = [](bool saw_all_unused, member_phase first, member_phase second) {
    return next_step({.name = "a", .phase = founding, .founding_id = 7, .saw_all_unused = saw_all_unused},
                     {{.name = "b", .phase = first}, {.name = "c", .phase = second}}, 0);
  };
  EXPECT_EQ(step(true, silent, working), startup_step::found);
  EXPECT_EQ(step(true, stopped, running), startup_step::found);
  EXPECT_EQ(step(true, silent, stopped), startup_step::wait) << "they may not have settled on an id";
  // Its disk may be a copy, made at the founding, of a member that has voted since.
  EXPECT_EQ(step(false, silent, working), startup_step::rejoin);
  EXPECT_EQ(step(false, stopped, running), startup_step::wait);
}

TEST(etcd_startup, intact_logs_need_not_wait_for_an_absent_member) {
  expect_started({{"a", intact}, {"b", stopped}, {"c", intact}}, "ac");
}

TEST(etcd_startup, a_doubtful_log_votes_only_if_every_quorum_then_holds_the_newest) {
  expect_started({{"a", doubtful, {2, 5}}, {"b", stopped}, {"c", intact, {2, 5}}}, "c");
  expect_started({{"a", doubtful, {2, 5}}, {"b", silent}, {"c", doubtful, {2, 5}}}, "");
  expect_started({{"a", doubtful, {2, 5}}, {"b", doubtful, {2, 9}}, {"c", running}}, "bc");
  expect_started({{"a", doubtful, {2, 9}}, {"b", doubtful, {3, 7}}, {"c", doubtful, {2, 8}}}, "ab");
  expect_started({{"a", doubtful, {2, 5}}, {"b", doubtful, {2, 5}}, {"c", doubtful, {2, 5}}}, "bc");
  expect_started({{"a", emptied}, {"b", doubtful, {2, 9}}, {"c", doubtful, {2, 5}}}, "bc");
}

TEST(etcd_startup, a_quorum_of_the_logs_voters_starts_after_a_power_loss_at_each_step_of_a_change) {
  const members three{{"a", doubtful, {2, 9}}, {"b", doubtful, {2, 8}}, {"c", doubtful, {2, 7}}};
  expect_started(three, "ab", {"a", "b", "c"});
  expect_started(three, "abc", {"a", "b", "c", "added or removed"});
  expect_started(three, "abc", {"a", "b", "c", "removed", "removed too"});
  EXPECT_EQ(started(three, {"removed", "b", "c"}), "abc");  // a has yet to be promoted

  members four = three;
  four.push_back({.name = "d", .phase = doubtful, .last = {2, 9}, .learner = true});
  expect_started(four, "ab", {"a", "b", "c"});
  expect_started(four, "abd", {"a", "b", "c", "d"});  // d has yet to lose its vote
  four.at(0).phase = emptied;                         // it was added, and had not started
  expect_started(four, "bcd", {"a", "b", "c", "d"});
}

TEST(etcd_startup, four_of_five_go_on_after_a_power_loss) {
  const members four{
      {"a", doubtful, {2, 5}}, {"b", doubtful, {2, 9}}, {"c", doubtful, {2, 7}}, {"d", doubtful, {2, 8}}};
  for (const member_phase absent : {stopped, silent}) {
    members all = four;
    all.push_back({"e", absent});
    expect_started(all, "bcd");
    for (const member_phase lacking : {stopped, emptied}) {
      all.front().phase = lacking;
      expect_started(all, "");
    }
  }
}

// A write was confirmed by three of five. One of those has been rolled back, and one member is out of reach,
// where it may be running.
TEST(etcd_startup, every_quorum_of_five_then_has_each_confirmed_write) {
  constexpr std::uint64_t written = 9;
  const auto holders_among = [](const members& all, const std::string& names) {
    return std::ranges::count_if(all, [&](const member_report& each) {
      return names.find(each.name) != std::string::npos && each.last.index == written;
    });
  };
  std::vector<std::uint64_t> logs{1, 7, 8, written, written};
  do {
    members all;
    for (const std::uint64_t last : logs) {
      all.push_back(
          {std::string(1, static_cast<char>('a' + all.size())), all.empty() ? silent : doubtful, {2, last}});
    }
    const std::string voters = "a" + started(all);
    ASSERT_GE(voters.size(), 4U);
    EXPECT_LT(std::ssize(voters) - holders_among(all, voters), 3) << voters;
  } while (std::ranges::next_permutation(logs).found);
}

/// Its name if it starts, with a star if it goes on alone.
std::string take_turn(member_report& self, members others, bool asked, millis waited_ms) {
  if (self.phase == running || self.phase == stopped || self.phase == silent) {
    return "";
  }
  std::erase_if(others, [&](const member_report& other) { return other.name == self.name; });
  self.asking = asked || std::ranges::any_of(others, &member_report::asking) || self.asking;
  const startup_step step = next_step(self, others, waited_ms);
  if (step == startup_step::wait) {
    self.compared = next_compared(self, others);
    return "";
  }
  const auto runner = std::ranges::find(others, running, &member_report::phase);
  member_report begun = runner == others.end() ? member_report{.phase = running} : *runner;
  begun.name = self.name;
  begun.running_ms = waited_ms;
  if (step == startup_step::start_from_log) {
    begun.voters = {self.name};
    for (const member_report& other : others) {
      if (!other.learner) {
        begun.voters.push_back(other.name);
      }
    }
  }
  self = begun;
  return self.name + (step == startup_step::start_alone ? "*" : "");
}

/// Those that start after `asked` have been told to follow the survivor, in every order of turns.
std::set<std::string> followed(members first, std::string_view asked, millis waited_ms = 0) {
  std::set<std::string> outcomes;
  do {
    members all = first;
    std::string names;
    for (int round = 0; round < 6; ++round) {
      for (member_report& self : all) {
        names += take_turn(self, all, asked.find(self.name) != std::string_view::npos, waited_ms);
      }
    }
    outcomes.insert(names);
  } while (std::ranges::next_permutation(first, {}, &member_report::name).found);
  return outcomes;
}

member_report runner(const char* name, std::size_t voters, std::uint64_t first_id = 1) {
  return {
      .name = name, .phase = running, .voters = std::vector<std::string>(voters), .member_ids = {first_id}};
}

member_report promising(member_report member, std::set<std::string> compared) {
  member.compared = std::move(compared);
  member.asking = true;
  return member;
}

TEST(NewestLog, GoesOnAloneEvenIfItIsTheStandbys) {
  const member_report standby{.name = "d", .phase = intact, .last = {2, 20}, .learner = true};
  EXPECT_THAT(followed({{"a", intact, {2, 10}}, {"b", emptied}, {"c", emptied}, standby}, "b"),
              ElementsAre("d*"));
  EXPECT_THAT(followed({{"a", doubtful, {3, 15}}, {"b", emptied}, {"c", stopped}, standby}, "b"),
              ElementsAre("a*"));
  EXPECT_THAT(followed({{"a", emptied}, {"b", emptied}, {"c", emptied}, standby}, "b"), ElementsAre("d*"));
}

TEST(NewestLog, IsChosenOnlyOnceEveryLogIsShownAndNoOtherQuorumCanBe) {
  const std::set<std::string> all{"a", "b", "c", "d"};
  const member_report self = promising({"a", intact, {2, 10}}, all);
  for (const member_phase hidden : {running, stopped, silent}) {
    const members others{promising({"b", emptied}, all), promising({"c", emptied}, all), {"d", hidden}};
    EXPECT_EQ(next_step(self, others, 60'000), startup_step::wait);
    EXPECT_THAT(why_waiting(self, others),
                HasSubstr(hidden == running ? "follow-survivor' for d" : "d may have gone on"));
  }
  EXPECT_THAT(followed({{"a", intact, {2, 10}}, {"b", silent}, {"c", silent}}, "a"), ElementsAre(""));
}

TEST(NewestLog, WaitsUntilTheOthersHaveAgreedToWaitForIt) {
  const std::set<std::string> all{"a", "b", "c"};
  const member_report asker = promising({"c", intact, {2, 10}}, all);
  const member_report a{"a", intact, {2, 10}};
  const member_report b{"b", intact, {2, 10}};
  expect_started({a, b, asker}, "");
  expect_started({promising(a, all), {"b", emptied}, asker}, "");
  expect_started({promising(a, all), promising(b, all), asker}, "c");
  expect_started({promising(a, all), promising(b, all), {"c", silent}}, "");

  member_report trusted = promising(a, all);
  trusted.trust = disk_trust::granted;
  expect_started({trusted, promising(b, all), {"c", silent}}, "");
}

TEST(NewestLog, APromiseThatIsOnlyRememberedBindsItsMemberAndNoOther) {
  const member_report remembers{
      .name = "e", .phase = doubtful, .last = {2, 1}, .compared = {"a", "b", "c", "d", "e"}};
  expect_started(
      {{"a", doubtful, {3, 9}}, {"b", doubtful, {3, 9}}, {"c", doubtful, {3, 9}}, {"d", stopped}, remembers},
      "abc");
  member_report bound = remembers;
  bound.phase = intact;
  expect_started({{"a", stopped}, {"b", stopped}, {"c", intact}, {"d", intact}, bound}, "cd");
}

member_report remembering(member_report member, std::set<std::string> compared) {
  member.compared = std::move(compared);
  return member;
}

TEST(NewestLog, StartsAfterAPowerLossWhoeverRemembersAPromise) {
  for (unsigned promisers = 0; promisers < 8; ++promisers) {
    for (unsigned rebooted = 0; rebooted < 8; ++rebooted) {
      SCOPED_TRACE(::testing::Message() << "promisers " << promisers << ", rebooted " << rebooted);
      members all{{"a", intact, {2, 9}}, {"b", intact, {2, 8}}, {"c", intact, {2, 7}}};
      for (unsigned index = 0; index < all.size(); ++index) {
        if ((promisers >> index & 1U) != 0) {
          all.at(index).compared = {all.at(index).name};
        }
        if ((rebooted >> index & 1U) != 0) {
          all.at(index).phase = doubtful;
        }
      }
      const std::set<std::string> outcomes = followed(all, "", 60'000);
      EXPECT_THAT(outcomes, Each(::testing::MatchesRegex("a\\*|[abc]{2,3}")));
      if (rebooted == 7) {  // b and c may both lack a confirmed write
        EXPECT_THAT(outcomes, Each(AnyOf("a*", "ab", "ba")));
      }
    }
  }
}

TEST(NewestLog, ARememberedPromiseHoldsWhileAnotherMayHaveGoneOnAlone) {
  const member_report self = remembering({"c", intact, {2, 9}}, {"a", "b", "c"});
  const auto step_beside = [&](const member_report& other) {
    return next_step(self, {other, {"b", intact, {2, 5}}}, 60'000);
  };
  member_report begun{.name = "a", .phase = running, .voters = {"a", "b", "c"}, .running_ms = 60'000};
  EXPECT_EQ(step_beside(begun), startup_step::start_from_log);
  begun.running_ms = 100;  // it may have yet to remove the others
  EXPECT_EQ(step_beside(begun), startup_step::wait);
  for (const member_report& other :
       members{{"a", silent},
               {"a", stopped},
               {"a", intact, {2, 11}},
               {.name = "a", .phase = running, .voters = {"a"}, .running_ms = 60'000}}) {
    EXPECT_EQ(step_beside(other), startup_step::wait);
  }
}

TEST(NewestLog, ARememberedPromiseWaitsForAStandbyOnlyIfThatHasBegunANewTerm) {
  members all{remembering({"a", doubtful, {2, 8}}, {"a"}),
              {"b", doubtful, {2, 7}},
              {"c", doubtful, {2, 6}},
              {.name = "d", .phase = doubtful, .last = {2, 9}, .learner = true}};
  EXPECT_THAT(followed(all, "", 60'000), Each(AnyOf("ab", "ba")));
  all.back().last = {3, 12};
  EXPECT_THAT(followed(all, "", 60'000), ElementsAre("b"));
}

TEST(NewestLog, IsSuggestedToAnEmptiedMemberBesideAStandby) {
  member_report standby = runner("d", 3);
  standby.learner = true;
  EXPECT_THAT(why_waiting({"b", emptied}, {runner("a", 3), {"c", emptied}, standby}),
              HasSubstr("run 'touchline recover follow-survivor' here"));
}

TEST(NewestLog, IsElectedWithOnlyAsManyEmptyVotesAsMakeEveryLogNeeded) {
  for (const char* asked : {"c", "e", "cde"}) {
    EXPECT_THAT(
        followed({runner("a", 5), runner("b", 5), {"c", emptied}, {"d", emptied}, {"e", unused}}, asked),
        ElementsAre("c"));
    EXPECT_THAT(
        followed({runner("a", 5), {"b", stopped}, {"c", emptied}, {"d", emptied}, {"e", unused}}, asked),
        ElementsAre("cd"));
  }
  EXPECT_THAT(followed({runner("a", 3), {"b", stopped}, {"c", emptied}}, "c"), ElementsAre("c"));
}

TEST(NewestLog, GetsNoEmptyVoteWhileAnotherMayBeStarting) {
  const std::set<std::string> all{"a", "b", "c", "d", "e"};
  EXPECT_EQ(next_step(promising({"d", emptied}, all),
                      {runner("a", 5), runner("b", 5), {"c", stopped}, promising({"e", emptied}, all)}, 0),
            startup_step::wait);
}

TEST(NewestLog, GetsItsEmptyVotesOneAtATime) {
  const std::set<std::string> all{"a", "b", "c", "d", "e"};
  const auto empty = [&](const char* name) { return promising({name, emptied}, all); };
  EXPECT_EQ(next_step(empty("b"), {runner("a", 5), empty("c"), empty("d"), empty("e")}, 0),
            startup_step::take_vote_back);
  EXPECT_EQ(next_step(empty("c"), {runner("a", 5), empty("b"), empty("d"), empty("e")}, 0),
            startup_step::wait);
}

TEST(NewestLog, GetsNoEmptyVoteBesideAStandbyOrIfTheLogsNameOtherMembers) {
  EXPECT_THAT(followed({runner("a", 3), {"b", emptied}, {"c", emptied}, runner("d", 3)}, "b"),
              ElementsAre(""));
  EXPECT_THAT(
      followed({runner("a", 5), runner("b", 5, 2), {"c", emptied}, {"d", emptied}, {"e", emptied}}, "c"),
      ElementsAre(""));
}

TEST(NewestLog, IsNotWaitedForOnceEveryMemberIsUnused) {
  const std::set<std::string> all{"a", "b", "c"};
  expect_started(
      {promising({"a", unused}, all), promising({"b", unused}, all), promising({"c", unused}, all)}, "abc");
}

}  // namespace
}  // namespace touchline::origin
