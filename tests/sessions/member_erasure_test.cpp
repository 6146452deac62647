#include <gtest/gtest.h>

#include "sessions/model/record_codec.h"

namespace touchline::sessions {
namespace {

member_sessions stored_and_read(const member_sessions& member) {
  std::string stored;
  pack_member(stored, {1, 2}, member);
  record_reader reader(stored);
  member_sessions read;
  if (const auto& member = reader.member(); reader.next() && member) {
    read.merge(member->added);
  }
  return read;
}

TEST(member_erasure, repair_from_a_replica_that_missed_it_brings_nothing_back) {
  const member_session later{9, 300, {1, 0, 8}};
  const member_sessions stale{.open = {{3, 100, {1, 0, 7}}}, .first_unclaimed = 4};
  const member_sessions erased = stored_and_read({.open = {later}, .erased = {0, 200}});
  for (auto [held, given] : {std::pair(stale, erased), std::pair(erased, stale)}) {
    held.merge(given);
    EXPECT_EQ(held, (member_sessions{.open = {later}, .erased = {0, 200}}));
  }
}

TEST(member_erasure, a_join_of_the_next_generation_outlives_it_with_its_own_time) {
  const member_sessions member{.open = {{9, 100, {1, 0, 8}, 1}}, .erased = {0, 200}};
  EXPECT_EQ(stored_and_read(member), member);
}

TEST(member_erasure, times_that_were_stored_without_a_generation_keep_their_meaning) {
  constexpr millis time_ms = 1'800'000'000'000;
  EXPECT_EQ(member_stamp::unpack(time_ms), (member_stamp{0, time_ms}));
  EXPECT_EQ((member_stamp{0, time_ms}).packed(), time_ms);
}

}  // namespace
}  // namespace touchline::sessions
