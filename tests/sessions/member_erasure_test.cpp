#include <gtest/gtest.h>

#include "sessions/model/member_sessions.h"

namespace touchline::sessions {
namespace {

TEST(member_erasure, repair_from_a_replica_that_missed_it_brings_nothing_back) {
  const member_session later{9, 300, {1, 0, 8}};
  const member_sessions stale{.open = {{3, 100, {1, 0, 7}}}, .first_unclaimed = 4};
  const member_sessions erased = from_wire(to_wire({.open = {later}, .erased_ms = 200}));
  for (auto [held, given] : {std::pair(stale, erased), std::pair(erased, stale)}) {
    held.merge(given);
    EXPECT_EQ(held, (member_sessions{.open = {later}, .erased_ms = 200}));
  }
}

}  // namespace
}  // namespace touchline::sessions
