#include "edge/delivery/delivery_counter.h"

#include <gmock/gmock.h>

#include "edge/simulated_edge.h"

namespace touchline::edge {
namespace {

struct counting_deliveries : ::testing::Test {
  counting_deliveries() { match.info.mutable_choices()->set_pixels(true); }

  void close(segment_number number, int parts) {
    feed::held_seal held;
    held.sealed.set_number(number);
    while (held.sealed.parts_size() < parts) {
      held.sealed.add_parts();
    }
    match.seals.push_back(std::make_shared<feed::held_seal>(held));
  }

  /// Part 0 is the whole.
  std::function<void()> callback(segment_number number, std::uint16_t part, std::uint16_t sponsor = 0) {
    return counter.callback_for({{.viewer = &viewer, .match = &match, .number = number, .part = part}},
                                {number, sponsor, 0});
  }

  testing::fake_world world{1};
  util::scheduler& clock = world[0];
  testing::fake_session_store store{clock};
  delivery_counter counter{clock, store, [](const session_id&, const impression&) { return nullptr; }};
  viewer_slot viewer;
  feed::match match;
};

TEST_F(counting_deliveries, parts_count_once_all_have_come_with_one_sponsor) {
  close(7, 3);
  close(8, 3);
  for (const std::uint16_t part : {3, 1, 1, 2}) {
    callback(7, part)();
  }
  for (const std::uint16_t part : {2, 2, 3}) {
    callback(8, part)();
  }
  callback(8, 1, 1)();
  callback(9, 0)();
  EXPECT_THAT(store.delivered, ::testing::ElementsAre(7, 9));
}

TEST_F(counting_deliveries, a_segment_that_closes_after_its_parts_have_come_counts_if_they_were_all) {
  for (const segment_number number : {7, 8}) {
    callback(number, 1)();
    callback(number, 2)();
    world.run_for(3000);
    EXPECT_EQ(store.expected.use_count(), 2) << "the count is incomplete until the segment closes";
    close(number, number == 7 ? 2 : 3);
    world.run_for(1500);
    EXPECT_EQ(store.expected.use_count(), 1);
  }
  EXPECT_THAT(store.delivered, ::testing::ElementsAre(7));
}

TEST_F(counting_deliveries, asking_again_does_not_make_two_sponsors_one) {
  callback(7, 1, 0)();
  callback(7, 2, 1)();
  close(7, 2);
  callback(7, 2, 0)();
  world.run_for(3000);
  EXPECT_THAT(store.delivered, ::testing::IsEmpty());
}

TEST_F(counting_deliveries, asking_again_with_another_sponsor_does_not_undo_a_whole_segment) {
  callback(7, 1, 0)();
  callback(7, 2, 0)();
  close(7, 2);
  callback(7, 2, 1)();
  world.run_for(3000);
  EXPECT_THAT(store.delivered, ::testing::ElementsAre(7));
}

TEST_F(counting_deliveries, asking_again_with_another_sponsor_does_not_undo_the_first_parts) {
  close(7, 3);
  callback(7, 1, 0)();
  callback(7, 2, 0)();
  callback(7, 1, 1)();
  callback(7, 3, 0)();
  EXPECT_THAT(store.delivered, ::testing::ElementsAre(7));
}

TEST_F(counting_deliveries, the_order_of_sending_decides_and_not_that_of_the_reports) {
  close(7, 2);
  close(8, 2);
  callback(7, 1, 0)();
  const auto first_copy = callback(7, 2, 0);
  callback(7, 2, 1)();
  first_copy();

  callback(8, 1, 0)();
  const auto with_another = callback(8, 2, 1);
  callback(8, 2, 0)();
  with_another();
  EXPECT_THAT(store.delivered, ::testing::ElementsAre(7));
}

TEST_F(counting_deliveries, a_segment_that_is_started_again_counts_for_the_new_sponsor) {
  close(7, 2);
  callback(7, 1, 0)();
  callback(7, 1, 1)();
  callback(7, 2, 1)();
  EXPECT_THAT(store.delivered, ::testing::ElementsAre(7));
}

TEST_F(counting_deliveries, parts_are_remembered_for_as_long_as_their_segment_is_open) {
  callback(7, 1)();
  world.run_for(100'000);
  close(7, 2);
  world.run_for(20'000);
  callback(7, 2)();
  EXPECT_THAT(store.delivered, ::testing::ElementsAre(7));

  callback(8, 1)();
  world.run_for(100'000);
  EXPECT_EQ(store.expected.use_count(), 2);
  match.info.set_deleted(true);
  world.run_for(31'000);
  EXPECT_EQ(store.expected.use_count(), 1);
}

TEST_F(counting_deliveries, one_is_expected_for_as_long_as_its_response_is_followed) {
  std::function<void()> followed = callback(7, 0);
  EXPECT_EQ(store.expected.use_count(), 2);
  followed = nullptr;
  EXPECT_EQ(store.expected.use_count(), 1);
}

TEST_F(counting_deliveries, nothing_is_followed_without_pixels) {
  EXPECT_TRUE(callback(5, 0));
  match.info.mutable_choices()->set_pixels(false);
  EXPECT_FALSE(callback(5, 0));
}

}  // namespace
}  // namespace touchline::edge
