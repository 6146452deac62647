#include <gtest/gtest.h>

#include "util/priority.h"

namespace touchline::util {
namespace {

TEST(priority_share, is_earned_however_short_the_turns_of_others_are) {
  const priority_set ready =
      priority_set().set(index_of(priority::writes)).set(index_of(priority::handshakes));
  for (const std::int64_t turn_us : {1, 19, 39, 2000}) {
    priority_arbiter arbiter;
    std::int64_t waited_us = 0;
    for (; arbiter.next(ready) == priority::writes && waited_us < 1'000'000; waited_us += turn_us) {
      arbiter.charge(priority::writes, turn_us, ready);
    }
    EXPECT_NEAR(waited_us, 240'000, priority_arbiter::slice_us) << turn_us;
  }
}

}  // namespace
}  // namespace touchline::util
