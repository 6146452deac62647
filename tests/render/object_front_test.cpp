// Three viewer loops on one cache. Each loop has its own processor, mailbox and copy of the feed.
#include <gtest/gtest.h>

#include "model/tunables.h"
#include "render/fake_site.h"

namespace touchline::render {
namespace {

class several_fronts : public ::testing::TestWithParam<int> {
 protected:
  static constexpr millis max_delay_ms = 3;

  several_fronts() {
    for (front_id number = 0; number < 3; ++number) {
      feeds.emplace_back(host_of(number)).match(1);
      loops.emplace_back(world, host_of(number), feeds.back(), control.cache(), number, max_delay_ms);
    }
  }

  testing::fake_world::node& host_of(front_id number) { return world[10 + number]; }

  /// The loops hear of it a little before or after the cache's news.
  millis publish() {
    control.publish();
    for (testing::fake_feed& each : feeds) {
      world.at(world.now_ms() + world.between(0, 3 * max_delay_ms), [&each] { each.publish(1); });
    }
    return world.now_ms();
  }

  void ask_everywhere(segment_number number, int combinations) {
    for (fake_loop& loop : loops) {
      for (int index = 0; index < combinations; ++index) {
        loop.ask(number, nth(index));
      }
    }
    world.run_for(100);
  }

  static void expect_own(const fake_loop& loop, std::size_t count) {
    ASSERT_EQ(loop.answers.size(), count);
    for (const auto& [who, answer] : loop.answers) {
      EXPECT_EQ(*answer.body.at(0), testing::fake_compositor::label(answer.number, answer.choice));
    }
  }

  testing::fake_world world{static_cast<std::uint64_t>(GetParam())};
  fake_control control{world, 0, site_of(1), 0.005, 4, max_delay_ms};
  std::deque<testing::fake_feed> feeds;
  std::deque<fake_loop> loops;
};

INSTANTIATE_TEST_SUITE_P(seeds, several_fronts, ::testing::Range(1, 6));

TEST_P(several_fronts, share_one_rendering_of_each_combination) {
  ask_everywhere(0, 50);
  publish();
  world.run_for(100);
  ask_everywhere(0, 60);
  EXPECT_EQ(control.compositor.rendered, 60U);
  for (const fake_loop& loop : loops) {
    expect_own(loop, 110);
  }
}

TEST_P(several_fronts, count_their_references_to_the_base_apart) {
  ask_everywhere(0, 2);
  publish();
  world.run_for(100);
  const auto base_of = [this](front_id loop, waiter who) { return loops[loop].answers.at(who).body.at(1); };
  const auto share_a_count = [](const shared_bytes& one, const shared_bytes& other) {
    return !one.owner_before(other) && !other.owner_before(one);
  };
  EXPECT_EQ(base_of(0, 1), base_of(1, 1));
  EXPECT_TRUE(share_a_count(base_of(0, 1), base_of(0, 2)));
  EXPECT_FALSE(share_a_count(base_of(0, 1), base_of(1, 1)));
}

TEST_P(several_fronts, deliver_nothing_before_their_own_feed_has_the_seal) {
  ask_everywhere(0, 5);
  control.publish();
  world.run_for(100);
  EXPECT_TRUE(loops[0].answers.empty());
  feeds[0].publish(1);
  expect_own(loops[0], 5);
}

TEST_P(several_fronts, send_plain_in_time_while_control_is_frozen) {
  control.batch_ms = 100;
  ask_everywhere(0, 5);
  const millis arrived_ms = publish();
  world.run_for(20);
  world[0].pause();
  world.run_for(3000);
  for (const fake_loop& loop : loops) {
    ASSERT_EQ(loop.answers.size(), 5U);
    for (const auto& [who, answer] : loop.answers) {
      EXPECT_TRUE(answer.plain);
      EXPECT_LT(answer.at_ms - arrived_ms, 1900);
    }
  }
}

TEST_P(several_fronts, are_not_held_up_by_one_that_is_frozen) {
  ask_everywhere(0, 5);
  host_of(1).pause();
  publish();
  world.run_for(50);
  expect_own(loops[0], 5);
  expect_own(loops[2], 5);
}

TEST_P(several_fronts, one_that_gives_up_costs_the_others_nothing_and_its_later_viewers_get_the_overlay) {
  control.batch_ms = 400;
  loops[1].time_to_write_ms = tune::render_deadline_ms();
  ask_everywhere(0, 2);
  publish();
  world.run_for(1500);
  expect_own(loops[0], 2);
  EXPECT_TRUE(loops[1].answers.at(1).plain);
  EXPECT_TRUE(loops[1].answers.at(2).plain);
  EXPECT_FALSE(loops[1].answers.at(loops[1].ask(0, nth(1))).plain);
}

TEST_P(several_fronts, work_stops_once_all_have_given_it_up) {
  control.batch_ms = 400;
  for (fake_loop& loop : loops) {
    loop.time_to_write_ms = tune::render_deadline_ms();
  }
  ask_everywhere(0, 20);
  publish();
  world.run_for(3000);
  EXPECT_LE(control.compositor.rendered, tune::batches_ahead());
}

TEST_P(several_fronts, join_what_needs_no_drawing_without_control) {
  control.compositor.has_bands = control.compositor.later_parts_only_join = true;
  for (testing::fake_feed* each : {&control.feed, &feeds.front()}) {
    each->publish_part(1);
    each->publish_part(1);
  }
  loops[0].ask_part(0, 2, nth(0));
  world.run_for(50);
  world[0].pause();
  loops[0].ask_part(0, 2, nth(1));
  expect_own(loops[0], 2);
  EXPECT_EQ(control.compositor.rendered, 2U);
}

TEST_P(several_fronts, let_go_of_what_the_cache_evicts_and_can_ask_for_it_again) {
  ask_everywhere(0, 5);
  publish();
  world.run_for(100);
  for (fake_loop& loop : loops) {
    loop.answers.clear();
  }
  ASSERT_GT(control.feed.base.use_count(), 1);
  world.run_for(tune::cache_age_ms() + (2 * segment_period_ms));
  EXPECT_EQ(control.feed.base.use_count(), 1);
  ask_everywhere(0, 5);
  expect_own(loops[2], 5);
}

}  // namespace
}  // namespace touchline::render
