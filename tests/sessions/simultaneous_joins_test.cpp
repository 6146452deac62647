// Joins of one member that reach the replicas in different orders. The answers to their writes can then show
// each of them only some of the others, and it takes the read that follows to keep the limit.
#include <set>

#include "sessions/simulated_shard.h"

namespace touchline::testing {
namespace {

using SimultaneousJoins = simulated_shard;

TEST_F(SimultaneousJoins, KeepToTheLimitThoughEachReplicaOrdersThemInItsOwnWay) {
  constexpr std::uint32_t limit = 2;
  const auto shards = static_cast<std::uint32_t>(cluster.map().shards_size());
  world.network.jitter_ms = 100;
  for (member_id member = 1; member <= 400; ++member) {
    std::set<session_id> admitted;
    std::set<session_id> ended;
    std::uint32_t answered = 0;
    for (std::uint32_t index = 0; index <= limit; ++index) {
      const node_id edge = cluster.edges()[(member + index) % cluster.edges().size()];
      const session_id joining{static_cast<shard_id>(world.random() % shards), 0, world.random()};
      at(edge).admit({.match = match,
                      .member = member,
                      .session = joining,
                      .max_sessions = limit,
                      .layout = {shards},
                      .newest = 20,
                      .first_receipt = 15,
                      .now_ms = world[edge].wall_ms()},
                     [&, joining](const sessions::admission_result& result) {
                       ++answered;
                       if (result.status == sessions::admission_status::admitted) {
                         admitted.insert(joining);
                       }
                       ended.insert(result.ended.begin(), result.ended.end());
                     });
    }
    ASSERT_LT(world.run_until([&] { return answered > limit; }, 10'000), 10'000);
    EXPECT_FALSE(admitted.empty()) << "member " << member;
    std::erase_if(admitted, [&](const session_id& each) { return ended.contains(each); });
    EXPECT_LE(admitted.size(), limit) << "member " << member;
  }
}

}  // namespace
}  // namespace touchline::testing
