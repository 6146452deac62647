#include "media/emsg.h"

#include <gtest/gtest.h>

#include "util/bytes.h"

namespace touchline::media {
namespace {

TEST(emsg, has_the_bytes_that_the_standards_give) {
  std::string out = "|";
  append_emsg(out, {.timescale = 90000, .presentation_time = 0x0102030405, .duration = 180000, .id = 35},
              {{"a", "é"}, {"bc", ""}});
  EXPECT_EQ(util::to_hex(out),
            "7c"
            "00000065"
            "656d7367"
            "01000000"
            "00015f90"
            "0000000102030405"
            "0002bf20"
            "00000023" +
                util::to_hex("https://aomedia.org/emsg/ID3") +
                "0000"
                "494433"
                "0400"
                "00"
                "0000001d"
                "54585858"
                "00000005"
                "0000"
                "03"
                "6100"
                "c3a9"
                "54585858"
                "00000004"
                "0000"
                "03"
                "626300");
}

TEST(emsg, id3_sizes_have_seven_bits_to_a_byte) {
  const std::string value(20000, 'x');
  std::string out;
  append_emsg(out, {}, {{"a", value}});
  EXPECT_EQ(out.size(), emsg_size({{"a", value}}));
  EXPECT_EQ(util::to_hex(out.substr(out.find("TXXX") - 4, 12)), "00011c2d5458585800011c23");
}

}  // namespace
}  // namespace touchline::media
