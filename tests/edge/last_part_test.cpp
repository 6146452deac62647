// Which parts of an open segment carry its receipt.
#include "edge/delivery/last_part.h"

#include <gtest/gtest.h>

namespace touchline::edge {
namespace {

struct last_part : ::testing::Test {
  [[nodiscard]] model::seal next_seal(int parts) const {
    model::seal sealed;
    sealed.set_number(match.next());
    sealed.set_source_discontinuities(discontinuities);
    sealed.set_planned_parts(declared);
    sealed.set_closed_short(closed_short);
    sealed.set_duration_ms(parts * part_ms);
    while (sealed.parts_size() < parts) {
      sealed.add_parts()->set_duration_ms(part_ms);
    }
    return sealed;
  }
  void publish(int parts, int segments = 1) {
    for (; segments > 0; --segments) {
      match.seals.push_back(std::make_shared<feed::held_seal>(next_seal(parts)));
    }
  }
  /// How many parts the next segment has when it can first earn.
  [[nodiscard]] int parts_to_earn() const {
    int parts = 1;
    while (parts < declared && !reaches_usual_length(match, next_seal(parts), parts)) {
      ++parts;
    }
    return parts;
  }

  feed::match match;
  int declared = 4;
  int part_ms = 500;
  int discontinuities = 0;
  bool closed_short = false;
};

TEST_F(last_part, is_the_declared_one_after_short_segments) {
  publish(1, 2);
  EXPECT_EQ(parts_to_earn(), 4);
  publish(4, 10);
  publish(1, 5);
  EXPECT_EQ(parts_to_earn(), 4);
}

TEST_F(last_part, is_the_declared_one_however_many_segments_were_abandoned) {
  for (; discontinuities < 50; ++discontinuities) {
    publish(1);
  }
  EXPECT_EQ(parts_to_earn(), 4);
}

TEST_F(last_part, is_the_declared_one_after_segments_that_closed_short_with_no_jump_in_time) {
  closed_short = true;
  publish(2);
  publish(3);
  EXPECT_EQ(parts_to_earn(), 4);
}

TEST_F(last_part, is_the_declared_one_when_segments_are_longer_than_any_before) {
  part_ms = 1500;
  EXPECT_EQ(parts_to_earn(), 4);
  part_ms = 500;
  publish(4, 10);
  part_ms = 1500;
  EXPECT_EQ(parts_to_earn(), 4);
  part_ms = 500;
  declared = 12;
  EXPECT_EQ(parts_to_earn(), 12);
}

TEST_F(last_part, is_the_one_with_which_the_encoder_usually_ends) {
  declared = 8;
  publish(5, 2);
  EXPECT_EQ(parts_to_earn(), 5);
  publish(5, 8);
  publish(8);
  EXPECT_EQ(parts_to_earn(), 5);
  publish(1, 2);
  EXPECT_EQ(parts_to_earn(), 5);
}

TEST_F(last_part, is_known_at_once_to_be_the_same_after_a_discontinuity) {
  publish(3, 10);
  ++discontinuities;
  EXPECT_EQ(parts_to_earn(), 3);
}

TEST_F(last_part, earns_though_a_segment_is_a_frame_shorter_than_the_last) {
  part_ms = 680;
  publish(3, 10);
  part_ms = 666;
  EXPECT_EQ(parts_to_earn(), 3);
}

}  // namespace
}  // namespace touchline::edge
