#include "origin/etcd/etcd_startup.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>

namespace touchline::origin {
namespace {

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

member_report asking(member_report member, std::set<std::string> compared) {
  member.compared = std::move(compared);
  return member;
}

TEST(NewestLog, GoesOnAloneEvenIfItIsTheStandbys) {
  const member_report asker = asking({"b", emptied}, {"a", "d"});
  const member_report standby =
      asking({.name = "d", .phase = intact, .last = {2, 20}, .learner = true}, asker.compared);
  expect_started({asking({"a", intact, {2, 10}}, asker.compared), asker, {"c", emptied}, standby}, "d");
  expect_started({asking({"a", doubtful, {3, 15}}, asker.compared), asker, {"c", stopped}, standby}, "a");
  expect_started({{"a", emptied}, asker, {"c", emptied}, standby}, "d");
  EXPECT_EQ(next_step(standby, {{"a", emptied}, asker, {"c", emptied}}, 0), startup_step::start_alone);
}

TEST(NewestLog, IsChosenOnlyOnceEveryLogIsShownAndNoOtherQuorumCanBe) {
  const member_report asker = asking({"b", emptied}, {"a", "d"});
  for (const member_phase hidden : {running, stopped, silent}) {
    const members others{asker, {"c", emptied}, {"d", hidden}};
    EXPECT_EQ(next_step({"a", intact, {2, 10}}, others, 60'000), startup_step::wait);
    EXPECT_NE(why_waiting({"a", intact}, others).find("follow-survivor' for d"), std::string::npos);
  }
  expect_started({asking({"a", intact, {2, 10}}, {"a"}), {"b", silent}, {"c", silent}}, "");
}

TEST(NewestLog, WaitsUntilTheOthersHaveAgreedToWaitForIt) {
  const member_report asker = asking({"c", intact, {2, 10}}, {"a", "b", "c"});
  const member_report a{"a", intact, {2, 10}};
  const member_report b{"b", intact, {2, 10}};
  expect_started({a, b, asker}, "");
  expect_started({asking(a, asker.compared), asking(b, asker.compared), asker}, "c");
  expect_started({asking(a, asker.compared), asking(b, asker.compared), {"c", silent}}, "");
}

TEST(NewestLog, NeedsNoComparisonIfThereIsNoStandby) {
  EXPECT_FALSE(may_vote_for_survivor({"c", emptied},
                                     {{"a", running}, {"b", running}, {"d", emptied}, {"e", emptied}}));
  EXPECT_TRUE(may_vote_for_survivor({"b", emptied}, {{"a", running}, {"c", emptied}}));
  const members with_standby{{"a", running}, {"c", emptied}, {"d", running}};
  EXPECT_FALSE(may_vote_for_survivor({"b", emptied}, with_standby));
  EXPECT_NE(why_waiting({"b", emptied}, with_standby).find("follow-survivor"), std::string::npos);
}

}  // namespace
}  // namespace touchline::origin
