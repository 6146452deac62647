// The status counts each viewer once, from reports that the machines make at different moments.
#include "edge/delivery/viewer_census.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <numeric>

#include "admin/viewer_count.h"
#include "edge/simulated_network.h"
#include "packages/rotation.h"

namespace touchline::testing {
namespace {

struct viewer_census : ::testing::Test {
  void begin(std::uint32_t people) {
    net.start_match(1);
    net.join(1, people, 4000);
    for (node_id id = 0; id < reports.size(); ++id) {
      net.world.run_for(330);
      keep_reporting(id);
    }
    net.run_s(10);
    ASSERT_EQ(net.viewers.size(), people);
  }
  void keep_reporting(node_id id) {
    simulated_edge& edge = net.edges[id];
    reports[id].set_viewers(edge.core.context().viewers.count());
    *reports[id].mutable_census() =
        edge::census_to_report(edge::take_census(edge.core.context().viewers, edge.feed, edge.host.now_ms()));
    reported_ms[id] = net.world.now_ms();
    edge.host.after(1000, [this, id] { keep_reporting(id); });
  }
  /// Adds up the reports of the last 3 s ten times a second, as an origin would.
  void watch_for_s(int seconds) {
    for (int step = 0; step < 10 * seconds; ++step) {
      net.world.run_for(100);
      std::vector<const admin::status_report*> recent;
      std::uint32_t places = 0;
      for (node_id id = 0; id < reports.size(); ++id) {
        recent.push_back(net.world.now_ms() - reported_ms[id] < 3000 ? &reports[id] : nullptr);
        places += recent.back() != nullptr ? reports[id].viewers() : 0;
      }
      if (step % 10 == 0) {
        counter.remember(recent, net.world.now_ms());
      }
      counts = counter.count(recent);
      totals.insert(std::reduce(counts.begin(), counts.end()));
      too_low_ms += std::reduce(counts.begin(), counts.end()) < net.viewers.size() ? 100 : 0;
      most_places = std::max(most_places, places);
    }
  }
  void freeze_first_for_s(int seconds) {
    net.edges[0].host.pause();
    watch_for_s(seconds);
    net.edges[0].host.resume();
    watch_for_s(90);
    EXPECT_EQ(most_places > net.viewers.size(), seconds * millis{1000} < edge::place_lifetime_ms);
    EXPECT_EQ(std::reduce(counts.begin(), counts.end()), net.viewers.size());
  }

  simulated_network net{{.sites = 3, .machines = 1, .capacity = 3000}};
  std::array<admin::status_report, 3> reports;
  std::array<millis, 3> reported_ms{};
  std::vector<std::uint32_t> counts;
  std::set<std::uint32_t> totals;
  std::uint32_t most_places = 0;
  admin::viewer_counter counter;
  millis too_low_ms = 0;
};

TEST_F(viewer_census, counts_for_a_goal_only_those_who_have_chosen_its_package) {
  begin(90);
  for (simulated_edge& edge : net.edges) {
    model::sponsor& record = *edge.feed.match(1).info.mutable_choices()->add_sponsor_records();
    model::package_entry& entry = *record.mutable_package()->add_entries();
    entry.set_sponsor(1);
    entry.set_goal(1);
    model::rotation& rotation = *edge.feed.in_each_seal.add_rotations();
    *rotation.add_entries() = entry;
    rotation.add_stages()->set_turn_segments(15);
    rotation.mutable_stages(0)->add_odds(packages::whole_share);
  }
  for (const std::size_t takers : {30, 7}) {
    for (std::size_t index = 0; index < net.viewers.size(); ++index) {
      simulated_network::viewer& who = net.viewers[index];
      who.session.first_choice = nth(1);  // which it is shown either way
      net.edges[who.at].sessions.set(who.session.session, nth(index < takers ? 0 : 1));
    }
    net.run_s(4);
    std::size_t counted = 0;
    for (const admin::status_report& report : reports) {
      counted += report.census().goals().empty() ? 0 : report.census().goals(0).viewers();
    }
    EXPECT_EQ(counted, takers);
  }
}

TEST_F(viewer_census, is_exact_while_viewers_leave_a_running_machine_and_come_back) {
  begin(90);
  net.edges[0].feed.set_state(false, true);
  watch_for_s(10);
  EXPECT_EQ(counts[0], 0U);
  net.edges[0].feed.set_state(true, false);
  net.edges[1].feed.set_state(false, true);
  net.edges[2].feed.set_state(false, true);
  watch_for_s(60);
  EXPECT_EQ(counts[0], 90U);
  EXPECT_GT(most_places, 90U);
  EXPECT_THAT(totals, ::testing::ElementsAre(90));
}

TEST_F(viewer_census, a_match_keeps_its_viewers_between_two_long_segments) {
  begin(90);
  simulated_edge& first = net.edges[0];
  const auto counted = [&] { return first.core.stats().playback().watched(first.core.context())[1]; };
  const auto watching = counted();
  ASSERT_GT(watching, 0U);
  const auto newest = std::make_shared<feed::held_seal>(*first.feed.match(1).seals.back());
  newest->sealed.set_duration_ms(6000);
  first.feed.match(1).seals.back() = newest;
  first.host.pause();  // so that it hears no request
  net.run_s(4);
  EXPECT_EQ(counted(), watching);
  net.run_s(6);
  EXPECT_EQ(counted(), 0U);
}

struct viewer_census_after_a_freeze : viewer_census, ::testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(seconds, viewer_census_after_a_freeze, ::testing::Values(3, 5, 8, 28, 70));

TEST_P(viewer_census_after_a_freeze, counts_nobody_twice) {
  begin(90);
  freeze_first_for_s(GetParam());
  EXPECT_EQ(*totals.rbegin(), 90U);
}

TEST_F(viewer_census, counts_nobody_twice_when_too_many_move_to_be_named) {
  begin(1500);
  freeze_first_for_s(8);
  EXPECT_EQ(*totals.rbegin(), 1500U);
  EXPECT_LE(too_low_ms, 300) << "the next report of their new machine has them";
  EXPECT_GE(*totals.begin(), 1000U) << "only the frozen machine's viewers are missing";
  // A known issue: until that report, those who have moved are counted nowhere.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(*totals.begin(), 1500U), "");
}

TEST_F(viewer_census, is_exact_when_too_many_leave_a_running_machine_to_be_named) {
  begin(1500);
  net.edges[0].feed.set_state(false, true);
  watch_for_s(15);
  EXPECT_THAT(totals, ::testing::ElementsAre(1500));
}

TEST_F(viewer_census, counts_nobody_twice_when_one_large_move_follows_another) {
  begin(1500);
  net.edges[0].host.pause();
  watch_for_s(7);
  net.edges[1].feed.set_state(false, true);
  watch_for_s(15);
  EXPECT_EQ(*totals.rbegin(), 1500U);
  EXPECT_LE(too_low_ms, 300);
  EXPECT_GE(*totals.begin(), 1000U);
}

}  // namespace
}  // namespace touchline::testing
