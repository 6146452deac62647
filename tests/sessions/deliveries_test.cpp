#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "sessions/edge_metrics.h"
#include "sessions/model/record_codec.h"
#include "sessions/simulated_shard.h"
#include "sessions/storage/partition.h"

namespace touchline::sessions {
namespace {

void write(partition& into, const record& update, bool receipts_closed = false) {
  std::string packed;
  pack(packed, {1, 2}, update);
  wire::answer answer;
  into.merge(packed, {.answer = &answer, .from_viewers = true, .receipts_closed = receipts_closed});
}

record delivery(segment_number first, segment_number last) {
  return {.control = control_ref({.delivered = {{first, last}}})};
}

std::uint64_t delivered_in(const partition& contents) {
  wire::answer answer;
  wire::batch asked;
  asked.set_query(wire::delivery_counts);
  contents.count_stretches(asked, answer);
  return answer.stretches().empty() ? 0 : answer.stretches().at(0).by_sponsor(0);
}

TEST(deliveries, count_once_and_only_while_unacknowledged) {
  partition held;
  write(held, delivery(0, 6));
  write(held, delivery(4, 9));
  write(held, delivery(12, 14));
  EXPECT_EQ(delivered_in(held), 13U);
  EXPECT_EQ(held.summary().by_sponsor_size(), 0);
  write(held, {.runs = {{2, 3}, {9, 12}}});
  EXPECT_EQ(delivered_in(held), 9U);

  partition copy;
  copy.merge(held.pack_all());
  EXPECT_EQ(delivered_in(copy), 9U);
  EXPECT_EQ(copy.digests(), held.digests());
}

TEST(deliveries, are_refused_where_receipts_are) {
  partition held;
  write(held, delivery(0, 1), true);
  EXPECT_EQ(delivered_in(held), 0U);
  write(held, {.control = control_ref({.ended_from = 5})});
  write(held, delivery(3, 9));
  EXPECT_EQ(delivered_in(held), 2U);
}

struct delivery_writing : testing::simulated_shard {
  delivery_writing() { cluster.counts_deliveries = true; }

  delivery_totals figure() {
    world.run_for(3000);
    return await<std::optional<delivery_totals>>(
               [&](const auto& done) { cluster[home].accounts().deliveries_of(testing::match, {}, done); })
        .value();
  }
  bool incomplete() { return figure().incomplete; }
};

struct deliveries_of_an_ended_session : delivery_writing {
  void deliver(std::initializer_list<segment_number> segments) {
    for (const segment_number number : segments) {
      at(outsider()).note_delivery(testing::match, viewer.session, {number, 0});
    }
  }
  /// Returns what a session that replaced it would go without.
  segment_ranges end_from(segment_number from) {
    const auto ended = await<std::optional<end_result>>(
        [&](const auto& done) { at(home).end(testing::match, viewer.session, from, done); });
    world.run_for(15'000);
    return ended.value().earned;
  }
};

TEST_F(deliveries_of_an_ended_session, count_up_to_its_end_as_receipts_do_and_mark_nothing) {
  ASSERT_TRUE(end_from(5).empty());
  deliver({4, 5});
  EXPECT_EQ(figure().by_sponsor, testing::counts{1});
  EXPECT_FALSE(incomplete());
}

TEST_F(deliveries_of_an_ended_session, survive_a_revocation_that_comes_two_seconds_later) {
  deliver({4, 5});
  world.run_for(2000);
  end_from(0);
  EXPECT_EQ(figure().by_sponsor, testing::counts{2});
  EXPECT_FALSE(incomplete());
}

TEST_F(deliveries_of_an_ended_session, leave_the_figure_complete_if_each_is_counted_somewhere) {
  deliver({5});
  world.run_for(15'000);
  deliver({4, 5, 6});
  ASSERT_TRUE(record(home, {6, 0}));
  end_from(5);
  EXPECT_EQ(figure().by_sponsor, testing::counts{2});
  EXPECT_FALSE(incomplete());
}

TEST_F(deliveries_of_an_ended_session, that_its_successor_may_earn_are_not_taken_at_a_restart) {
  deliver({4, 5});
  ASSERT_TRUE(end_from(5).empty());
  EXPECT_EQ(figure().by_sponsor, testing::counts{1});
  restart_edges();
  EXPECT_EQ(figure().by_sponsor, testing::counts{1});
}

TEST_F(deliveries_of_an_ended_session, known_issue_are_taken_by_a_replica_that_missed_the_end) {
  cut_off_last_two();
  at(replicas[4]).note_delivery(testing::match, viewer.session, {5, 0});
  const bool successor_may_earn_it = end_from(5).empty();
  world.heal();
  world.run_for(15'000);
  const bool counted = !figure().by_sponsor.empty();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(successor_may_earn_it && counted), "");
}

TEST_F(delivery_writing, is_incomplete_if_an_edge_stops_before_it_hears_what_became_of_a_response) {
  std::shared_ptr<void> expected = at(outsider()).expect_delivery(testing::match, viewer.session);
  EXPECT_TRUE(incomplete());
  expected.reset();
  EXPECT_FALSE(incomplete());

  expected = at(outsider()).expect_delivery(testing::match, viewer.session);
  world.run_for(500);
  cluster.kill(outsider());
  expected.reset();
  EXPECT_TRUE(incomplete());
}

TEST_F(delivery_writing, loses_under_3_s_in_a_crash_and_says_how_much_that_can_be) {
  const node_id edge = outsider();
  std::vector<std::pair<session_id, lease_id>> watching;
  for (std::uint64_t index = 0; index < 20; ++index) {
    const session_claims session{.session = {0, 1, 1000 + index}, .match = testing::match};
    watching.emplace_back(session.session, at(edge).attach(session, true));
  }
  for (std::uint32_t tenth = 0; tenth < 200; ++tenth) {  // each viewer has its own phase of 2 s
    const auto& [session, lease] = watching[tenth % 20];
    at(edge).note_fetch(lease);
    at(edge).note_delivery(testing::match, session, {tenth / 20, 0});
    world.run_for(100);
  }
  cluster.kill(edge);
  const delivery_totals left = figure();
  EXPECT_GE(left.by_sponsor.at(0), 200 - 15);
  EXPECT_LE(left.by_sponsor.at(0), 200);
  EXPECT_EQ(left.missing_viewer_s, 20 * 3);
}

/// An edge may send overlays for as long as it has a lease. The parameter is how soon it is cut off.
struct cut_off_edge : delivery_writing, ::testing::WithParamInterface<millis> {
  void expect_a_mark_if_it_could_deliver(lease_id lease) {
    world.run_for(GetParam());
    world.isolate({outsider()});
    const bool could = world.run_until([&] { return leased(outsider(), lease).has_value(); }, 1000) < 1000;
    cluster.kill(outsider());
    EXPECT_TRUE(!could || incomplete());
    EXPECT_TRUE(could || GetParam() < 500);
  }
};
INSTANTIATE_TEST_SUITE_P(after_ms, cut_off_edge, ::testing::Values(0, 1, 3, 10, 30, 100, 500));

TEST_P(cut_off_edge, has_left_its_mark_before_it_can_serve_a_joiner) {
  expect_a_mark_if_it_could_deliver(at(outsider()).attach(viewer, true));
}

TEST_P(cut_off_edge, has_left_its_mark_before_it_can_serve_a_viewer_who_had_paused) {
  const lease_id lease = at(outsider()).attach(viewer, true);
  world.run_for(10'000);
  ASSERT_FALSE(incomplete()) << "a place that is idle keeps no mark";
  at(outsider()).note_fetch(lease);
  expect_a_mark_if_it_could_deliver(lease);
}

TEST_P(cut_off_edge, has_left_its_mark_before_it_can_serve_a_viewer_who_was_moved_there) {
  const lease_id lease = at(outsider()).attach(viewer, false);
  ASSERT_FALSE(incomplete()) << "the viewer may never come";
  at(outsider()).note_fetch(lease);
  expect_a_mark_if_it_could_deliver(lease);
}

TEST_P(cut_off_edge, has_left_its_mark_if_the_match_got_its_first_ad_after_the_join) {
  cluster.counts_deliveries = false;
  const lease_id lease = at(outsider()).attach(viewer, true);
  world.run_for(3000);
  cluster.counts_deliveries = true;
  world.run_for(1000);
  expect_a_mark_if_it_could_deliver(lease);
}

TEST_F(delivery_writing, is_incomplete_if_the_power_fails_as_soon_as_an_edge_can_deliver) {
  const lease_id lease = at(outsider()).attach(viewer, true);
  ASSERT_LT(world.run_until([&] { return leased(outsider(), lease).has_value(); }, 1000), 1000);
  restart_edges();
  EXPECT_TRUE(incomplete());
}

TEST_F(delivery_writing, goes_on_while_the_disks_are_full) {
  for (const node_id node : replicas) {
    cluster[node].media.full = true;
  }
  const lease_id lease = at(outsider()).attach(viewer, true);
  EXPECT_LT(world.run_until([&] { return leased(outsider(), lease).has_value(); }, 1000), 300);
}

TEST_F(delivery_writing, known_issue_looks_complete_if_the_power_fails_while_the_disks_are_slow) {
  const auto disks = [&] {
    std::vector<testing::disk_media::contents> all;
    for (const node_id node : cluster.edges()) {
      all.push_back(cluster[node].media.stored);
    }
    return all;
  };
  world.run_for(5000);
  const auto with_no_viewer = disks();
  for (const node_id node : replicas) {
    cluster[node].media.latency_ms = 500;
  }
  const lease_id lease = at(outsider()).attach(viewer, true);
  ASSERT_LT(world.run_until([&] { return leased(outsider(), lease).has_value(); }, 1000), 1000);
  for (const node_id node : replicas) {
    cluster[node].media.latency_ms = 1;
  }
  ASSERT_TRUE(disks() == with_no_viewer);
  restart_edges();
  const bool is_marked = incomplete();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_marked), "");
}

TEST(deliveries, are_incomplete_once_one_of_two_replicas_has_lost_its_disk) {
  testing::sim_cluster cluster{1, {.sites = 2}};
  cluster.counts_deliveries = true;
  cluster.world.run_for(5000);
  const node_id lost = cluster.edges()[0];
  const session_claims viewer{.session = {0, 1, 1000}, .match = testing::match};
  const lease_id lease = cluster[lost].edge->attach(viewer, true);
  cluster.world.run_for(10'000);
  cluster.world.isolate({lost});
  cluster[lost].edge->note_fetch(lease);
  cluster.world.run_for(500);
  ASSERT_TRUE(cluster[lost].edge->leased(lease, cluster.world[lost].now_ms()));
  cluster.kill(lost);
  cluster[lost].media.stored.clear();
  cluster.world.heal();
  cluster.start(lost);
  cluster.world.run_for(10'000);
  std::optional<delivery_totals> counted;
  cluster[lost].accounts().deliveries_of(testing::match, {}, [&](const auto& found) { counted = found; });
  cluster.world.run_for(3000);
  EXPECT_TRUE(counted.value().incomplete);
}

TEST_F(delivery_writing, never_costs_a_viewer_who_is_watching_its_lease) {
  const lease_id lease = at(outsider()).attach(viewer, true);
  world.run_for(500);
  for (int segment = 0; segment < 15; ++segment) {
    at(outsider()).note_fetch(lease);
    EXPECT_GE(world.run_until([&] { return !leased(outsider(), lease); }, 2000), 2000);
  }
}

TEST_F(delivery_writing, confirms_a_receipt_that_comes_after_a_pause) {
  const lease_id lease = at(outsider()).attach(viewer, true);
  world.run_for(10'000);
  at(outsider()).acknowledge(lease, {7, 0});
  world.run_for(3000);
  EXPECT_EQ(take_confirmed(outsider(), lease), std::vector<segment_number>{7});
}

TEST_F(delivery_writing, loses_nothing_if_an_edge_stops_as_soon_as_it_holds_none) {
  const node_id edge = outsider();
  const auto holds_some = [before = metrics().pending_deliveries.Value()] {
    return metrics().pending_deliveries.Value() > before;
  };
  std::shared_ptr<void> expected = at(edge).expect_delivery(testing::match, viewer.session);
  world.run_for(2000);
  EXPECT_TRUE(holds_some());
  at(edge).note_delivery(testing::match, viewer.session, {0, 0});
  expected.reset();
  EXPECT_LT(world.run_until([&] { return !holds_some(); }, 20'000), 12'000);
  cluster.kill(edge);
  world.run_for(5000);
  const auto counted = await<std::optional<delivery_totals>>(
      [&](const auto& done) { cluster[home].accounts().deliveries_of(testing::match, {}, done); });
  EXPECT_FALSE(counted.value().by_sponsor.empty());
  EXPECT_FALSE(counted.value().incomplete);
}

TEST_F(delivery_writing, loses_nothing_however_long_an_edge_is_cut_off) {
  const node_id edge = outsider();
  const double held_before = metrics().pending_deliveries.Value();
  world.isolate({edge});
  for (segment_number number = 0; number < 10; ++number) {
    at(edge).note_delivery(testing::match, viewer.session, {number, 0});
    world.run_for(2000);
  }
  world.run_for(300'000);
  world.heal();
  world.run_for(20'000);
  EXPECT_EQ(metrics().pending_deliveries.Value(), held_before);
  const auto counted = await<std::optional<delivery_totals>>(
      [&](const auto& done) { cluster[home].accounts().deliveries_of(testing::match, {}, done); });
  EXPECT_EQ(counted.value().by_sponsor, std::vector<std::uint64_t>{10});
  EXPECT_FALSE(counted.value().incomplete);
}

TEST_F(delivery_writing, takes_no_longer_after_a_freeze) {
  const node_id edge = outsider();
  at(edge).note_delivery(testing::match, viewer.session, {0, 0});
  world.run_for(3700);
  world[edge].pause();
  world.run_for(5000);
  world[edge].resume();
  world.run_for(2500);
  cluster.kill(edge);
  world.run_for(5000);
  const auto counted = await<std::optional<delivery_totals>>(
      [&](const auto& done) { cluster[home].accounts().deliveries_of(testing::match, {}, done); });
  EXPECT_FALSE(counted.value().by_sponsor.empty());
}

}  // namespace
}  // namespace touchline::sessions
