#include "rpc/retry.h"

#include <gmock/gmock.h>

#include <deque>

#include "rpc/peer_call.h"
#include "support/fake_world.h"

namespace touchline::rpc {
namespace {

TEST(RetryBudget, HasRoomForAFifthOfTheOpenCallsAndAtLeastThree) {
  for (const auto& [open, allowed] : {std::pair(5, 3), {100, 20}}) {
    retry_budget budget;
    std::deque<retry_state> calls;
    for (int call = 0; call < open; ++call) {
      calls.emplace_back(budget);
    }
    EXPECT_EQ(std::ranges::count_if(calls, &retry_state::try_retry), allowed);
    EXPECT_EQ(std::ranges::count_if(calls, &retry_state::try_retry), 0);
    calls.front().attempt_failed();
    EXPECT_TRUE(calls.back().try_retry());
  }
}

TEST(RetryLoop, DoublesItsPauseUntilItSucceeds) {
  testing::fake_world world(1);
  retry_budget budget;
  retry_loop loop(world[0], budget);
  std::vector<millis> pauses_ms;
  const auto fail = [&] {
    bool ran = false;
    loop.retry([&ran] { ran = true; });
    pauses_ms.push_back(world.run_until([&ran] { return ran; }, 5000));
  };
  for (int failures = 0; failures < 7; ++failures) {
    fail();
  }
  loop.reset();
  fail();
  EXPECT_THAT(pauses_ms, ::testing::ElementsAre(50, 100, 200, 400, 800, 1000, 1000, 50));
}

TEST(PeerCall, IsRepeatedOnlyAfterALossAndNeverBehindAQueue) {
  testing::fake_world world(1);
  world.network.link_mbit_s = 8;
  peer_call call(world[0], 1, channel::sessions);
  world[1].pause();
  world.run_for(5000);
  EXPECT_FALSE(call.retry_if_lost());

  world.cut_one_way(1, 0);
  world[1].send(0, channel::sessions, "reply");
  world[0].send(1, channel::sessions, std::string(100'000, 'x'));
  EXPECT_FALSE(call.retry_if_lost());
  EXPECT_FALSE(call.retry_unanswered());
  world.run_for(101);
  EXPECT_TRUE(call.retry_if_lost());
  EXPECT_FALSE(call.retry_if_lost());
}

}  // namespace
}  // namespace touchline::rpc
