#include "origin/ingest/seals/seal_draft.h"
#include "three_origins.h"

namespace touchline::origin {
namespace {

class Succession : public ::testing::Test {
 protected:
  Succession() {
    rig.post(0, notes(1, 3, rig.wall_ms()));
    rig.put(0, 0, rig.wall_ms());
  }
  bool allows(const std::function<void(video_head&)>& change, const transaction& along_with = {}) {
    const match_metadata& match = *rig.feed(0).match("final");
    video_head head = match.video();
    change(head);
    try {
      return replace_head(match, head, along_with).writes();
    } catch (const std::logic_error&) {
      return false;
    }
  }

  three_origins rig;
  const transaction next_seal{.puts = {{key_of(record::seal, three_origins::first_match, 1), ""}}};
};

TEST_F(Succession, ANumberIsTakenOnlyTogetherWithItsSeal) {
  EXPECT_TRUE(allows([](video_head& head) { head.set_next(2); }, next_seal));
  EXPECT_FALSE(allows([](video_head& head) { head.set_next(2); }));
  EXPECT_FALSE(allows([](video_head& head) { head.set_next(0); }));
  EXPECT_FALSE(allows([](video_head&) {}, next_seal));
  EXPECT_FALSE(allows([](video_head& head) { head.set_first(2); }));
}

TEST_F(Succession, TimesAndEventsOnlyGoForward) {
  EXPECT_FALSE(allows([](video_head& head) { head.mutable_previous()->set_time_ms(1); }));
  EXPECT_FALSE(allows([](video_head& head) { head.mutable_previous()->set_feed_seq(2); }));
  EXPECT_FALSE(allows([](video_head& head) { head.mutable_previous()->set_feed_seq(4); }));
}

TEST_F(Succession, PublishedPartsStay) {
  ASSERT_EQ(rig.ask(0, put_part(rig.at(0), "final", 1, rig.wall_ms() + 2000, {4, {blob::of("part")}})).status,
            201);
  EXPECT_TRUE(allows([](video_head& head) { head.mutable_open()->add_parts(); }));
  EXPECT_FALSE(allows([](video_head& head) { head.mutable_open()->mutable_parts(0)->set_hash("other"); }));
  EXPECT_FALSE(allows([](video_head& head) { head.clear_open(); }));
}

TEST_F(Succession, AnEndIsFinal) {
  rig.end(0);
  EXPECT_TRUE(allows([](video_head&) {}));
  EXPECT_FALSE(allows([](video_head& head) { head.set_next(2); }, next_seal));
  EXPECT_FALSE(allows([](video_head& head) { head.mutable_info()->clear_ended_ms(); }));
}

}  // namespace
}  // namespace touchline::origin
