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
  contents.count_deliveries(answer);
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
  bool incomplete() {
    world.run_for(3000);
    return await<std::optional<delivery_totals>>(
               [&](const auto& done) { cluster[home].accounts().deliveries_of(testing::match, done); })
        .value()
        .incomplete;
  }
};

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

TEST_F(delivery_writing, known_issue_is_incomplete_if_an_edge_is_cut_off_before_its_first_and_then_stops) {
  const lease_id lease = at(outsider()).attach(viewer, true);
  world.isolate({outsider()});
  ASSERT_NE(leased(outsider(), lease), std::nullopt);
  const auto expected = at(outsider()).expect_delivery(testing::match, viewer.session);
  at(outsider()).note_delivery(testing::match, viewer.session, {0, 0});
  world.run_for(500);
  cluster.kill(outsider());
  const bool said_so = incomplete();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(said_so), "said_so");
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
      [&](const auto& done) { cluster[home].accounts().deliveries_of(testing::match, done); });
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
      [&](const auto& done) { cluster[home].accounts().deliveries_of(testing::match, done); });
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
      [&](const auto& done) { cluster[home].accounts().deliveries_of(testing::match, done); });
  EXPECT_FALSE(counted.value().by_sponsor.empty());
}

}  // namespace
}  // namespace touchline::sessions
