#include "rpc/call.h"

#include <gmock/gmock.h>

#include "support/fake_world.h"

namespace touchline::rpc {
namespace {

using ::testing::ElementsAre;
using ::testing::Pair;

struct Call : ::testing::Test {
  Call() {
    world.filter = [this](node_id, node_id to, channel, std::string_view bytes) {
      if (bytes == "request") {
        sent.emplace_back(world.now_ms() - began_ms, to);
      }
      return true;
    };
  }

  void start(std::size_t fanout, std::size_t reply_bytes = 0) {
    open.emplace(world[0], world[0],
                 call_options{.on = channel::feed_bulk,
                              .request = "request",
                              .peers = [this] { return peers; },
                              .fanout = fanout,
                              .retry_ms = 100,
                              .timeout_ms = 350,
                              .expected_reply_bytes = reply_bytes},
                 [this] {
                   timed_out_ms = world.now_ms() - began_ms;
                   open.reset();
                 });
  }

  testing::fake_world world{1};
  millis began_ms = world.now_ms();
  std::vector<node_id> peers{1, 2};
  std::vector<std::pair<millis, node_id>> sent;
  std::optional<call> open;
  millis timed_out_ms = 0;
};

TEST_F(Call, HedgesThenRetriesTheSilentThenTimesOut) {
  start(1);
  EXPECT_FALSE(open->replied(2));
  world.run_for(250);
  EXPECT_TRUE(open->replied(1));
  EXPECT_FALSE(open->replied(1));
  EXPECT_THAT(open->outstanding(), ElementsAre(2));
  world.run_for(1000);
  EXPECT_THAT(sent, ElementsAre(Pair(0, 1), Pair(100, 2), Pair(200, 1), Pair(200, 2), Pair(300, 2)));
  EXPECT_EQ(timed_out_ms, 350);
}

TEST_F(Call, TriesAnUnreachablePeerLastAndFindsPeersThatAppear) {
  world[1].kill();
  start(1);
  open->hedge();
  peers.push_back(3);
  world.run_for(100);
  EXPECT_THAT(sent, ElementsAre(Pair(0, 2), Pair(0, 1), Pair(100, 3)));
}

TEST_F(Call, AllowsForALargeReply) {
  start(1, 5'000'000);
  world.run_for(1000);
  EXPECT_THAT(sent, ElementsAre(Pair(0, 1), Pair(600, 2)));
  EXPECT_EQ(timed_out_ms, 850);
}

TEST_F(Call, AddsNothingToACongestedLinkUntilItHasDrained) {
  world.network.link_mbit_s = 1000;
  millis drained_ms = 0;
  world[0].on_drained(channel::feed_bulk, [&](node_id) { drained_ms = world.now_ms() - began_ms; });
  world[0].send(1, channel::feed_bulk, std::string(std::size_t{20} << 20, 'x'));
  start(all_peers);
  EXPECT_TRUE(open->replied(2));
  world.run_for(250);
  EXPECT_EQ(drained_ms, 167);
  EXPECT_THAT(sent, ElementsAre(Pair(0, 2), Pair(200, 1)));
}

TEST(CallTable, ForgetsACallThatHasEnded) {
  call_table<std::string> calls(7);
  const auto [id, state] = calls.add();
  state = "first";
  EXPECT_NE(calls.add().first, id);
  EXPECT_EQ(calls.find(id), &state);
  EXPECT_EQ(*calls.take(id), "first");
  EXPECT_EQ(calls.find(id), nullptr);
}

}  // namespace
}  // namespace touchline::rpc
