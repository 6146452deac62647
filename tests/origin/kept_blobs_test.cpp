#include <gmock/gmock.h>

#include "origin/metadata/match_metadata.h"

namespace touchline::origin {
namespace {

TEST(KeptBlobs, ALogoIsKeptForAsLongAsASegmentShowsIt) {
  video_head head;
  head.set_format(stored_format);
  head.set_next(1);
  head.mutable_info()->mutable_choices()->add_sponsor_records()->set_logo_hash("present");
  head.mutable_open()->add_sponsors()->set_logo_hash("of the open segment");
  stored_seal stored;
  stored.mutable_sealed()->add_sponsors()->set_logo_hash("replaced");
  match_metadata match;
  ASSERT_TRUE(match.absorb({.kind = record::video_head}, {"", head.SerializeAsString(), 1}));
  ASSERT_TRUE(match.absorb({.kind = record::seal}, {"", stored.SerializeAsString(), 1}));
  std::set<std::string> hashes;
  match.list_blobs(hashes);
  EXPECT_THAT(hashes, ::testing::UnorderedElementsAre("present", "of the open segment", "replaced"));
}

}  // namespace
}  // namespace touchline::origin
