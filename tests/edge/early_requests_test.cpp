#include "edge/delivery/early_requests.h"

#include <gtest/gtest.h>

namespace touchline::edge {
namespace {

TEST(early_requests, a_request_stops_counting_once_when_it_ends_or_its_segment_comes) {
  early_requests early;
  for (int each = 0; each < 3; ++each) {
    early.add({1, 7, 0});
  }
  early.add({2, 7, 0});
  early.remove({1, 7, 0});
  EXPECT_EQ(early.count(), 3);
  EXPECT_EQ(early.release([](early_requests::wanted key) { return key.match == 1; }), 2);
  early.remove({1, 7, 0});
  EXPECT_EQ(early.count(), 1);
  EXPECT_EQ(early.release([](early_requests::wanted key) { return key.match == 1; }), 0);
}

}  // namespace
}  // namespace touchline::edge
