// Origins that are short of processor for the video that they must verify.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "origin/three_origins.h"
#include "pixels/real_video.h"
#include "support/multiplex.h"

namespace touchline::origin {
namespace {

class SlowVerifier : public ::testing::Test {
 protected:
  SlowVerifier() {
    model::catalogue choices;
    choices.set_pixels(true);
    rig.ask(0, create_match(rig.at(0), "banded", choices));
    rig.ask(0, put_init(rig.at(0), "banded", video().init));
  }
  static const testing::chunked_output& video() {
    static const auto made = testing::encode_multiplex(pixels::moving_picture(5, 12, "320x180") + " " +
                                                       pixels::base_arguments(180));
    return made;
  }
  /// As a publisher does, it repeats the request after a 503.
  int publish(segment_number number) {
    int status = 503;
    for (int tries = 0; status == 503 && tries < 10; ++tries) {
      status = rig.ask(0, put_segment(rig.at(0), "banded", number, 1000 + (2000 * number),
                                      video().segment(number)))
                   .status;
    }
    return status;
  }

  three_origins rig;
};

TEST_F(SlowVerifier, RepeatsOfARequestShareOneVerification) {
  rig.verification_ms = 10'000;
  EXPECT_EQ(publish(0), 201);
  rig.world.run_for(60'000);
  EXPECT_EQ(rig.verifications, 1);
}

TEST_F(SlowVerifier, AVerdictOutlivesItsRequest) {
  rig.verification_ms = 10'000;
  EXPECT_EQ(rig.ask(0, put_segment(rig.at(0), "banded", 0, 1000, video().segment(0))).status, 503);
  rig.world.run_for(20'000);
  EXPECT_EQ(publish(0), 201);
  EXPECT_EQ(rig.verifications, 1);
}

TEST_F(SlowVerifier, AnOriginSaysSoWhileItIsSlowerThanTheVideo) {
  const publishing& origin = *rig.machines.at(0).parts;
  rig.verification_ms = 2600;
  for (segment_number number = 0; number < 5; ++number) {
    EXPECT_EQ(origin.verifies_too_slowly(), number == 4) << number;
    ASSERT_EQ(publish(number), 201);
  }
  rig.verification_ms = 1900;
  ASSERT_EQ(publish(5), 201);
  rig.world.run_for(9000);
  EXPECT_FALSE(origin.verifies_too_slowly());
}

/// A queue by itself, whose jobs take as long as they are told to.
class SlowQueue : public ::testing::Test {
 protected:
  /// The rest of publishing takes 600 ms, and then the next segment of the backlog comes.
  void verify(millis takes_ms) {
    queue.verify(std::to_string(++segments), 2000, [] { return publish_result{}; }, [](const auto&) {});
    world.run_for(takes_ms);
    finish();
    world.run_for(600);
  }

  testing::fake_world world{1};
  std::function<void()> finish;
  verification_queue queue{world[0], [this](const auto& work, auto done) {
                             work();
                             finish = std::move(done);
                           }};
  int segments = 0;
};

TEST_F(SlowQueue, StaysBehindThoughSomeVerdictsComeInTime) {
  for (int count = 0; count < 4; ++count) {
    verify(2600);
  }
  for (int count = 0; count < 20; ++count) {
    verify(count % 2 == 0 ? 1900 : 2600);
    ASSERT_TRUE(queue.is_behind()) << count;
  }
  world.run_for(10'000);
  verify(2600);
  EXPECT_FALSE(queue.is_behind()) << "one late verdict does not bring a warning back";
}

TEST_F(SlowQueue, KnownIssueOnlyVerifyingAndStoringTogetherAreTooSlow) {
  for (int count = 0; count < 20; ++count) {
    verify(1900);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(queue.is_behind()), "");
}

TEST_F(SlowVerifier, AndBeforeAVeryLongVerificationEnds) {
  rig.verification_ms = 60'000;
  rig.send(0, put_segment(rig.at(0), "banded", 0, 1000, video().segment(0)));
  rig.world.run_for(11'000);
  EXPECT_TRUE(rig.machines.at(0).parts->verifies_too_slowly());
}

}  // namespace
}  // namespace touchline::origin
