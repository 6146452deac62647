// Segments that come in parts, at three simulated origins.
#include <gmock/gmock.h>

#include "model/tunables.h"
#include "origin/ingest/requests/sponsor_requests.h"
#include "origin/ingest/routes/part_sink.h"
#include "pixels/real_video.h"
#include "support/multiplex.h"
#include "support/parts.h"
#include "three_origins.h"

namespace touchline::origin {
namespace {

using testing::first_parts;
using testing::nth_part;

constexpr std::uint32_t planned = 4;
constexpr millis part_ms = segment_period_ms / planned;

class parted_origins : public three_origins {
 public:
  using three_origins::three_origins;

  pending send_part(node_id id, segment_number number, std::uint32_t index,
                    std::string_view encoder = "main") {
    if (index + 1 == planned) {
      return send(id, put_segment(at(id), "final", number, time_of(number), first_parts(planned, encoder),
                                  {planned}));
    }
    arrived_parts arrived{planned};
    while (arrived.parts.size() <= index) {
      arrived.parts.push_back(blob::of(nth_part(arrived.parts.size(), encoder)));
    }
    return send(id, put_part(at(id), "final", number, time_of(number), arrived));
  }
  publish_result part(node_id id, segment_number number, std::uint32_t index,
                      std::string_view encoder = "main") {
    return await(send_part(id, number, index, encoder));
  }
  /// An upload of segment 0 that has brought two parts, and is still connected.
  std::shared_ptr<http::body_sink> upload_half(node_id id) {
    auto sink =
        make_part_sink(at(id), planned,
                       {[=, this](const arrived_parts& arrived) {
                          return put_part(at(id), "final", 0, time_of(0), arrived);
                        },
                        [=, this](std::string_view body, const arrived_parts& arrived) {
                          return put_segment(at(id), "final", 0, time_of(0), std::string(body), arrived);
                        }},
                       {.began_ms = world[id].now_ms()}, [](const publish_result&) {});
    sink->on_data(first_parts(2));
    return sink;
  }
  millis time_to_close_ms() {
    return world.run_until([this] { return feed(2).head(first_match) && next(2) == 1; }, 20'000);
  }
  std::string base(node_id id, segment_number number) { return read(id, seal(id, number).base_hash()); }
  segment_number next(node_id id) { return feed(id).head(first_match)->next; }

  static millis time_of(segment_number number) { return 1000 + (number * segment_period_ms); }
};

TEST(Parts, TheFirstFixesTheEventsAndEachTakesOneWrite) {
  parted_origins rig;
  rig.post(1, note(1, 900) + note(2, 1000));
  ASSERT_EQ(rig.part(0, 0, 0).status, 201);
  rig.post(1, note(3, 950));
  const std::size_t before = rig.stored.writes;
  for (std::uint32_t index = 1; index < planned; ++index) {
    rig.world.run_for(part_ms);
    EXPECT_EQ(rig.feed(2).head(three_origins::first_match)->open->parts_size(), index);
    EXPECT_EQ(rig.next(2), 0U);
    EXPECT_EQ(rig.part(0, 0, index).status, 201);
  }
  EXPECT_EQ(rig.stored.writes - before, planned - 1);
  EXPECT_EQ(rig.seal(0, 0).feed_seq(), 2U);
  EXPECT_EQ(rig.seal(0, 0).parts_size(), planned);
  EXPECT_EQ(rig.base(0, 0), first_parts(planned));
  EXPECT_EQ(rig.put(1, 0, 1000, first_parts(planned)).status, 200) << "the same bytes, whole";
  EXPECT_EQ(rig.put(1, 1, 3000).status, 201);
  EXPECT_EQ(rig.seal(1, 1).feed_seq(), 3U);
  EXPECT_EQ(rig.seal(1, 1).planned_parts(), 0U);
}

TEST(Parts, TheFirstFixesTheSponsors) {
  parted_origins rig;
  ASSERT_EQ(rig.part(0, 0, 0).status, 201);
  ASSERT_EQ(rig.await(rig.send(0, change_sponsor(rig.at(0), "final", "new", "{}"))).status, 201);
  for (std::uint32_t index = 1; index < planned; ++index) {
    ASSERT_EQ(rig.part(0, 0, index).status, 201);
  }
  ASSERT_EQ(rig.put(0, 1, 3000).status, 201);
  EXPECT_EQ(rig.seal(0, 0).sponsors_size(), 0);
  EXPECT_EQ(rig.seal(0, 1).sponsors_size(), 1);
}

TEST(Parts, ARepeatElsewhereCarriesOnFromWhereADeadOriginStopped) {
  parted_origins rig;
  rig.part(0, 0, 0);
  rig.part(0, 0, 1);
  rig.wipe(0);
  rig.world.run_for((2 * part_ms) + 500);
  for (const auto& [index, status] : {std::pair{0, 200}, {1, 200}, {2, 201}, {3, 201}}) {
    EXPECT_EQ(rig.part(1, 0, index).status, status);
  }
  EXPECT_EQ(rig.base(1, 0), first_parts(planned));
}

TEST(Parts, OtherBytesOrAnotherTimeNeverReplaceAPart) {
  parted_origins rig;
  rig.drop_commit_notices();
  rig.part(0, 0, 0);
  for (const publish_result& refused : {rig.part(1, 0, 0, "rival"), rig.part(2, 0, 3, "rival"),
                                        rig.put(1, 0, 1001, first_parts(planned)), rig.put(2, 0, 1000)}) {
    EXPECT_EQ(refused.status, 409);
    EXPECT_EQ(refused.expected, 1U);
  }
  EXPECT_EQ(rig.put(1, 0, 1000, first_parts(planned)).status, 201);
  EXPECT_EQ(rig.seal(1, 0).parts_size(), planned);
}

TEST(Parts, AnAbandonedSegmentClosesShortAndKeepsItsNumber) {
  parted_origins rig;
  rig.part(0, 0, 0);
  rig.part(0, 0, 1);
  rig.wipe(0);
  rig.world.run_for(tune::abandoned_after_ms() - 50);
  EXPECT_EQ(rig.next(1), 0U);
  rig.world.run_for(200);
  EXPECT_EQ(rig.base(2, 0), first_parts(2));
  const publish_result late = rig.part(1, 0, 3);
  EXPECT_EQ(late.status, 409);
  EXPECT_EQ(late.parts_kept, 2);
  EXPECT_EQ(late.expected, 1U);
  EXPECT_EQ(rig.part(1, 1, 0).status, 201);
}

TEST(Parts, ASealSaysWhetherThePublisherEndedItsSegment) {
  parted_origins rig;
  const auto upload = rig.upload_half(0);
  upload->on_end();
  rig.world.run_for(200);
  rig.part(0, 1, 0);
  rig.part(0, 2, 0);
  rig.world.run_for(200);
  EXPECT_EQ(rig.seal(0, 0).parts_size(), 2);
  EXPECT_FALSE(rig.seal(0, 0).closed_short());
  EXPECT_TRUE(rig.seal(0, 1).closed_short());
}

TEST(Parts, ASourceThatStallsLosesNoPartWhileItsUploadIsConnected) {
  for (const millis stall_ms : {1700, 2000, 3000, 4400}) {
    parted_origins rig;
    const auto upload = rig.upload_half(0);
    rig.world.run_for(stall_ms);
    upload->on_data(nth_part(2));
    rig.world.run_for(stall_ms);
    upload->on_data(nth_part(3));
    upload->on_end();
    rig.world.run_for(100);
    EXPECT_EQ(rig.base(0, 0), first_parts(planned)) << stall_ms;
  }
}

TEST(Parts, AnUploadThatStaysSilentIsGivenUpAfterTwoSegmentsAndAHalfSecond) {
  parted_origins rig;
  const auto upload = rig.upload_half(0);
  EXPECT_NEAR(rig.time_to_close_ms(), 4600, 100);
  EXPECT_EQ(rig.base(2, 0), first_parts(2));
}

TEST(Parts, AnUploadThatHasBrokenHoldsNothingOpen) {
  parted_origins rig;
  const auto upload = rig.upload_half(0);
  upload->on_abort();
  EXPECT_LT(rig.time_to_close_ms(), tune::abandoned_after_ms() + 150);
  EXPECT_EQ(rig.base(2, 0), first_parts(2));
}

TEST(Parts, NorDoesAnOriginThatHasItButCannotWrite) {
  parted_origins rig;
  const auto upload = rig.upload_half(0);
  rig.world.run_for(100);
  rig.etcd(0).reachable = false;
  EXPECT_LT(100 + rig.time_to_close_ms(), tune::abandoned_after_ms() + 150);
}

TEST(Parts, AnOriginThatFailsAmidAStallHoldsTheSegmentForNoLongerThanItsLastRenewal) {
  for (millis stall_ms = 1000; stall_ms < 3000; stall_ms += 100) {
    parted_origins rig;
    const auto upload = rig.upload_half(0);
    rig.world.run_for(stall_ms);
    rig.etcd(0).reachable = false;
    EXPECT_LT(rig.time_to_close_ms(), tune::abandoned_after_ms() + 150) << stall_ms;
  }
}

TEST(Parts, AnOriginThatIsStillLoadingSealsKnowsASegmentThatClosedShort) {
  parted_origins rig;
  rig.part(0, 0, 0);
  rig.part(0, 1, 0);
  for (millis after_ms = 0; after_ms < 20; ++after_ms) {
    rig.kill(1);
    rig.start(1);
    rig.world.run_for(after_ms);
    EXPECT_EQ(rig.part(1, 0, 3).parts_kept, 1) << after_ms;
  }
}

TEST(Parts, AnOutageOfEtcdAbandonsNothing) {
  parted_origins rig;
  rig.part(0, 0, 0);
  for (node_id id = 0; id < 3; ++id) {
    rig.etcd(id).reachable = false;
  }
  rig.world.run_for(10'000);
  for (node_id id = 0; id < 3; ++id) {
    rig.etcd(id).reachable = true;
  }
  ASSERT_TRUE(rig.becomes_healthy(1));
  rig.world.run_for(500);
  EXPECT_EQ(rig.part(1, 0, 3).status, 201);
}

TEST(Parts, WhateverFollowsAnOpenSegmentClosesItFirst) {
  parted_origins rig;
  rig.drop_commit_notices();
  rig.part(0, 0, 0);
  EXPECT_EQ(rig.put(1, 1, 1000).status, 422);
  EXPECT_EQ(rig.put(1, 2, 5000).expected, 1U);
  EXPECT_EQ(rig.next(1), 0U) << "a refused request closes nothing";
  const millis began_ms = rig.world.now_ms();
  EXPECT_EQ(rig.part(1, 1, 0).status, 201);
  EXPECT_EQ(rig.ask(2, put_init(rig.at(2), "final", "init", 2)).status, 201);
  EXPECT_EQ(rig.part(2, 2, 0).status, 201);
  EXPECT_EQ(rig.end(0).text, R"({"match":"final","segments":3})");
  EXPECT_LT(rig.world.now_ms() - began_ms, part_ms) << "none waits for the segment to be found abandoned";
  rig.world.run_for(300);
  for (segment_number number = 0; number < 3; ++number) {
    EXPECT_EQ(rig.base(0, number), first_parts(1));
    EXPECT_EQ(rig.seal(0, number).init_hash().empty(), number < 2);
  }
}

TEST(Parts, EachIsVerifiedBeforeItIsSealedIfItIsToTakeBands) {
  auto video =
      testing::encode_multiplex(pixels::moving_picture(10, 2, "320x180") + " " + pixels::base_arguments(180));
  const std::string_view sample = media::samples_of(video.chunks.at(2), 1).at(1);
  video.chunks[2].replace(sample.data() - video.chunks[2].data() + 20, 100, 100, '\xff');
  three_origins rig;
  model::catalogue choices;
  choices.set_pixels(true);
  rig.ask(0, create_match(rig.at(0), "banded", choices));
  rig.ask(0, put_init(rig.at(0), "banded", video.init));
  arrived_parts arrived{5};
  for (const int status : {201, 201, 422}) {
    arrived.parts.push_back(blob::of(video.chunks.at(arrived.parts.size())));
    EXPECT_EQ(rig.ask(0, put_part(rig.at(0), "banded", 0, 1000, arrived)).status, status);
  }
  EXPECT_EQ(rig.ask(1, put_segment(rig.at(1), "banded", 0, 1000, video.segment(0))).status, 422);
  rig.world.run_for(2000);
  EXPECT_EQ(rig.read(2, rig.feed(2).match("banded")->video().previous().base_hash()), video.segment(0, 2));
}

/// Two encoders send parts to any origin while origins die, and every view that any origin shows is recorded.
class contested_match {
 public:
  explicit contested_match(std::uint64_t seed) : rig_(seed) {}

  void play_turn() {
    const auto id = static_cast<node_id>(rig_.world.between(0, 2));
    send_next(encoders_.at(rig_.world.between(0, 5) / 5), id);
    rig_.send(id, post_events(rig_.at(id), "final", notes(1, ++seq_, 0)));
    if (rig_.world.between(0, 12) == 0) {
      rig_.world.run_for(rig_.world.between(0, 8));
      rig_.kill(id);
      rig_.world.run_for(rig_.world.between(0, 1) * 3500);
      rig_.start(id);
    }
    rig_.world.run_for(rig_.world.between(5, 60));
    for (node_id each = 0; each < 3; ++each) {
      if (const auto head = rig_.feed(each).head(three_origins::first_match); head && head->open) {
        record(*head->open);
      }
    }
  }

  void check_what_closed() {
    rig_.world.run_for(4000);
    ASSERT_GT(rig_.next(0), 5U);
    EXPECT_FALSE(rig_.feed(0).head(three_origins::first_match)->open);
    for (segment_number number = 0; number < rig_.next(0); ++number) {
      const model::seal sealed = rig_.seal(0, number);
      record(sealed);
      EXPECT_EQ(sealed.parts_size(), shown_.at(number).parts_size());
      const std::string base = rig_.base(0, number);
      EXPECT_THAT(base, ::testing::AnyOf(first_parts(sealed.parts_size()),
                                         first_parts(sealed.parts_size(), "standby")));
      EXPECT_TRUE(!confirmed_.contains(number) || base == first_parts(planned, confirmed_.at(number)));
    }
  }

 private:
  struct encoder {
    std::string_view name;
    segment_number number = 0;
    std::uint32_t index = 0;
    three_origins::pending sent;
  };

  void send_next(encoder& one, node_id id) {
    if (one.sent) {
      const publish_result result = one.sent->value_or(publish_result{503});
      const bool finished = result.status < 300 && one.index + 1 == planned;
      EXPECT_TRUE(!finished || confirmed_.try_emplace(one.number, one.name).first->second == one.name);
      one.number = result.expected.value_or(one.number + (finished ? 1 : 0));
      one.index = result.status < 300 && !finished ? one.index + 1 : 0;
    }
    one.sent = rig_.send_part(id, one.number, one.index, one.name);
  }

  void record(const model::seal& sealed) {
    model::seal& before = shown_.try_emplace(sealed.number(), sealed).first->second;
    EXPECT_EQ(sealed.feed_seq(), before.feed_seq());
    for (int index = 0; index < std::min(before.parts_size(), sealed.parts_size()); ++index) {
      EXPECT_EQ(sealed.parts(index).hash(), before.parts(index).hash());
    }
    before = sealed.parts_size() > before.parts_size() ? sealed : before;
  }

  parted_origins rig_;
  std::array<encoder, 2> encoders_{{{"main"}, {"standby"}}};
  std::uint64_t seq_ = 0;
  std::map<segment_number, model::seal> shown_;
  std::map<segment_number, std::string> confirmed_;  // to which encoder
};

TEST(Parts, NothingThatAnyOriginHasShownIsEverReplaced) {
  for (std::uint64_t seed = 1; seed <= 25; ++seed) {
    SCOPED_TRACE(seed);
    contested_match match(seed);
    for (int turn = 0; turn < 150; ++turn) {
      match.play_turn();
    }
    match.check_what_closed();
  }
}

}  // namespace
}  // namespace touchline::origin
