#include "sessions/replica/copy_counter.h"

#include <gtest/gtest.h>

#include "sessions/client/batches.h"
#include "support/fake_world.h"

namespace touchline::sessions {
namespace {

TEST(copy_counter, finds_three_screens_and_keeps_their_edges_however_long_the_segments_are) {
  for (const std::uint32_t segment_ms : {10'000, 15'000, 60'000}) {
    testing::fake_world world(1);
    copy_counter counter(world[0]);
    wire::answer answer;
    for (std::uint32_t draw = 0; draw < 10; ++draw) {
      world.run_for(draw % 3 == 0 ? segment_ms : 0);
      wire::batch batch = batch_of(1, {0, 1, 2});
      wire::draw_report& report = *batch.mutable_drawn();
      report.set_edge(draw % 3);
      report.set_serial(draw + 1);
      report.set_segment_ms(segment_ms);
      for (const std::uint32_t field : {0U, draw / 3, 1U}) {
        report.add_draws(field);
      }
      answer.Clear();
      counter.observe(0, batch, answer);
    }
    ASSERT_EQ(answer.shared_size(), 1) << segment_ms;
    EXPECT_FALSE(answer.shared(0).only_suspected()) << segment_ms;
    EXPECT_EQ(answer.shared(0).edges(), 3) << segment_ms;
  }
}

TEST(copy_counter, takes_an_edges_word_for_a_hold_after_a_restart_but_only_once) {
  testing::fake_world world(1);
  copy_counter counter(world[0]);
  for (std::uint32_t round = 0; round < 30; ++round, world.run_for(segment_period_ms)) {
    wire::batch batch = batch_of(1, {0, 1, 2});
    batch.mutable_drawn()->set_serial(round + 1);
    batch.mutable_drawn()->set_segment_ms(segment_period_ms);
    batch.mutable_drawn()->add_held(0);
    wire::answer answer;
    counter.observe(0, batch, answer);
    EXPECT_EQ(answer.shared_size() == 1 && !answer.shared(0).only_suspected(), round < 6) << round;
  }
}

}  // namespace
}  // namespace touchline::sessions
