#include "ingest/flv_filter.h"

#include <gmock/gmock.h>

#include "media/box_writer.h"

namespace touchline::ingest {
namespace {

std::string tag(int type, std::string_view body) {
  std::string bytes;
  media::append_number(bytes, type, 1);
  media::append_number(bytes, body.size(), 3);
  bytes.append(7, '\0').append(body);
  media::append_number(bytes, bytes.size(), 4);
  return bytes;
}

TEST(FlvFilter, PassesPlainTagsHoweverTheyAreCutAndNamesTheOthers) {
  const std::string plain = tag(9, "\x17\1frame") + tag(8, "\xaf\1sound") + tag(18, "\x90");
  flv_filter filter;
  std::string passed;
  const std::string all = plain + tag(8, "\x91Opus") + tag(9, "\x96\1avc1\1") + tag(9, "\xd4hvc1") + plain;
  for (const char byte : all) {
    passed += filter.pass({&byte, 1});
  }
  EXPECT_EQ(passed, plain + plain);
  EXPECT_EQ(filter.refusal(), "");
  EXPECT_THAT(filter.left_out(), testing::UnorderedElementsAre("Opus sound (Enhanced RTMP)",
                                                               "further video tracks (Enhanced RTMP)"));
}

TEST(FlvFilter, NamesThePicturesCodecBehindAModifier) {
  flv_filter filter;
  EXPECT_EQ(filter.pass(tag(9, "\x97\2...\1av01")), "");
  EXPECT_THAT(filter.refusal(), testing::HasSubstr("AV1 video by Enhanced RTMP"));
}

TEST(FlvFilter, LeavesBytesThatAreNotTagsToTheDemuxer) {
  EXPECT_EQ(flv_filter().pass("this is not a tag"), "this is not a tag");
}

}  // namespace
}  // namespace touchline::ingest
