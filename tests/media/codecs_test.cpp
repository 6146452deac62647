// Sample entries of codecs that no free encoder makes.
#include "media/codecs.h"

#include <gtest/gtest.h>

#include "util/bytes.h"

namespace touchline::media {
namespace {

constexpr std::size_t picture_fields = 78;
constexpr std::size_t sound_fields = 28;

std::string entry_with(std::size_t fixed_bytes, std::string_view child, std::string_view hex) {
  const std::string content = util::from_hex(hex).value();
  return std::string(fixed_bytes + 3, '\0') + static_cast<char>(8 + content.size()) + std::string(child) +
         content;
}

std::string name_of(std::string_view type, const std::string& content) {
  return codec_string({.type = type, .content = content});
}

TEST(CodecString, OfAc4IsThatOfItsFirstPresentation) {
  EXPECT_EQ(name_of("ac-4", entry_with(sound_fields, "dac4", "20a401000000001fffffffe00108f8")),
            "ac-4.02.01.00");
  // With a short programme id.
  EXPECT_EQ(name_of("ac-4", entry_with(sound_fields, "dac4",
                                       "20a401891a000000000000000000"
                                       "0208fb")),
            "ac-4.02.02.03");
  EXPECT_EQ(name_of("ac-4", entry_with(sound_fields, "dac4", "20a401")), "");
  EXPECT_TRUE(is_sound_codec("ac-4.02.01.00"));
}

TEST(CodecString, OfDolbyVisionHasItsProfileAndLevel) {
  const std::string profile_5 = entry_with(picture_fields, "dvcC", "01000a3500");
  EXPECT_EQ(name_of("dvh1", profile_5), "dvh1.05.06");
  EXPECT_EQ(range_of({.type = "dvh1", .content = profile_5}), model::pq_range);
  EXPECT_EQ(name_of("dvhe", entry_with(picture_fields, "dvvC", "0100104d10")), "dvhe.08.09");
}

TEST(CodecString, OfMpegHAndDts) {
  EXPECT_EQ(name_of("mhm1", entry_with(sound_fields, "mhaC", "010d06")), "mhm1.0x0D");
  EXPECT_EQ(name_of("dtsx", entry_with(sound_fields, "udts", "00")), "dtsx");
  EXPECT_TRUE(is_sound_codec("dtsx"));
}

}  // namespace
}  // namespace touchline::media
