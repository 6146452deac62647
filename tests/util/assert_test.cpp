#include "util/assert.h"

#include <gtest/gtest.h>

namespace touchline::util {
namespace {

TEST(assertion, stops_the_process_and_names_the_condition) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const int replicas = 2;
  TOUCHLINE_ASSERT(replicas == 2);
  EXPECT_DEATH(TOUCHLINE_ASSERT(replicas == 3), "assertion failed.*replicas == 3");
}

}  // namespace
}  // namespace touchline::util
