#include "util/match_counter.h"

#include <gmock/gmock.h>

namespace touchline::util {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

TEST(match_counter, keeps_the_matches_that_were_counted_last) {
  match_counter refusals("test_refusals_total", "");
  refusals.increment("derby");
  for (std::size_t other = 1; other < match_counter::max_matches; ++other) {
    refusals.increment("final");
    refusals.increment(std::to_string(other));
  }
  EXPECT_THAT(metrics_text(), HasSubstr("test_refusals_total{match=\"final\"} 99\n"));
  EXPECT_THAT(metrics_text(), HasSubstr("test_refusals_total{match=\"1\"} 1\n"));
  EXPECT_THAT(metrics_text(), Not(HasSubstr("derby")));
}

}  // namespace
}  // namespace touchline::util
