// What a join waits for its flush, and how many flushes a crowd of joins costs.
#include "sessions/simulated_shard.h"

namespace touchline::testing {
namespace {

class FlushSharing : public simulated_shard {
 protected:
  void SetUp() override {
    simulated_shard::SetUp();
    world.network.distance_ms = [](node_id, node_id) { return millis{0}; };
  }
  void join(const std::function<void(const sessions::admission_result&)>& done) {
    ++member;
    at(home).admit(
        {.match = match, .member = member, .session = {0, 0, member}, .max_sessions = 5, .layout = {1}},
        done);
  }
  /// How long the last of them took.
  millis join_in_turn(int joins) {
    millis began_ms = 0;
    for (; joins > 0; --joins) {
      began_ms = world.now_ms();
      EXPECT_EQ(await<sessions::admission_result>([this](const auto& done) { join(done); }).status,
                sessions::admission_status::admitted);
    }
    return world.now_ms() - began_ms;
  }

  member_id member = 0;
};

TEST_F(FlushSharing, JoinsThatFollowOneAnotherWaitForNoCompany) {
  const millis began_ms = world.now_ms();
  join_in_turn(100);
  EXPECT_LT((world.now_ms() - began_ms) / 100, 30);
}

TEST_F(FlushSharing, ACrowdSharesItsFlushesAndLeavesNoWaitBehind) {
  const std::uint64_t before = cluster[replicas[1]].media.commits;
  for (const millis end_ms = world.now_ms() + 10'000; world.now_ms() < end_ms;
       world.run_for(world.between(0, 6))) {
    join([](const sessions::admission_result& result) {
      EXPECT_EQ(result.status, sessions::admission_status::admitted);
    });
  }
  EXPECT_LT(cluster[replicas[1]].media.commits - before, 150) << "for about 3,000 joins";
  EXPECT_LT(join_in_turn(20), 30);
}

}  // namespace
}  // namespace touchline::testing
