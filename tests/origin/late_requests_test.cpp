// A write that the network held back reaches an origin before the news that its client has gone.
#include "origin/ingest/uploads/encoder_requests.h"
#include "origin/three_origins.h"

namespace touchline::origin {
namespace {

constexpr millis round_trip_ms = 300;

submission from_afar(three_origins& origins, submission job, bool has_gone) {
  const util::scheduler& clock = origins.world[0];
  const millis known_ms = clock.now_ms() + round_trip_ms;
  job.source = {clock.now_ms(), [=, &clock] { return has_gone && clock.now_ms() >= known_ms; },
                [=] { return known_ms; }};
  return job;
}

TEST(LateRequests, AnInitWaitsToLearnWhetherItsClientHasGone) {
  three_origins origins;
  const auto init = [&](const std::string& bytes) { return put_init(origins.at(0), "final", bytes, {}); };
  ASSERT_EQ(origins.ask(0, init("newer")).status, 201);
  EXPECT_EQ(origins.ask(0, from_afar(origins, init("older"), true)).status, 503);
  EXPECT_EQ(origins.ask(0, init("newer")).status, 200) << "it is still the match's init";
  EXPECT_EQ(origins.ask(0, from_afar(origins, init("newest"), false)).status, 201);
}

TEST(LateRequests, VideoDoesNotWaitForADistantOperator) {
  three_origins origins;
  const auto edit = origins.send(0, from_afar(origins, correct_delay(origins.at(0), "final", 1000), false));
  EXPECT_EQ(origins.put(0, 0, origins.wall_ms()).status, 201);
  EXPECT_FALSE(edit->has_value());
  EXPECT_EQ(origins.await(edit).status, 200);
}

}  // namespace
}  // namespace touchline::origin
