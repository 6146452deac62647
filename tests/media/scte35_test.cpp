#include "media/scte35.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/crc.hpp>

#include "media/box_writer.h"
#include "media/hls_playlist.h"
#include "util/bytes.h"

namespace touchline::media {
namespace {

/// From its command's length on, in hexadecimal with spaces between the fields.
std::string section(std::string fields, std::uint64_t adjustment = 0) {
  std::erase(fields, ' ');
  std::string out =
      util::from_hex(fmt::format("fc3{:03x}00{:010x}00fff{}", (fields.size() / 2) + 13, adjustment, fields))
          .value_or("");
  append_number(out, boost::crc<32, 0x04c11db7, 0xffffffff, 0, false, false>(out.data(), out.size()), 4);
  return out;
}

std::string time_signal(int type, const char* length = "005") {
  return section(fmt::format(
      "{} 06 fe00015f90 0018 0216 43554549 00000009 7f ff 00002932e0 0902abcd {:02x} 0000", length, type));
}

std::string describe(const splice& one) {
  return fmt::format("{} {:x} at {} for {};", splice::kind_Name(one.type()), one.segmentation(),
                     one.time_ms(), one.duration_ms());
}

std::string describe(const std::string& bytes, std::int64_t frame_us = 0) {
  const auto info = read_splice_info(bytes);
  if (!info) {
    return "unreadable";
  }
  std::vector<splice> splices;
  info->append_at(info->after_ms(frame_us), splices);
  return splices.empty() ? "" : describe(splices.front());
}

std::string cues_tagged(const std::string& tags) {
  const hls_playlist playlist = read_playlist(
      "#EXTM3U\r\n#EXT-X-PROGRAM-DATE-TIME:2027-01-04T20:00:00.000+0100\r\n#EXTINF:2.5,\r\na.ts\r\n" + tags +
      "\n#EXTINF:2,\nb.ts\n");
  std::string text;
  for (const auto& each : playlist.cues.splices) {
    text += describe(each);
  }
  return playlist.left_out.empty() ? text : *playlist.left_out.begin();
}

TEST(scte35, reads_each_form_of_splice_insert) {
  EXPECT_EQ(describe(section("014 05 00000001 7f ef fe00015f90 fe002932e0 00000000 0000")),
            "break_start 0 at 1000 for 30000;");
  EXPECT_EQ(describe(section("00a 05 00000001 7f 5f 00000000 0000"), 7'000'000), "break_end 0 at 0 for 0;");
  EXPECT_EQ(describe(section("005 05 00000001 ff 0000")), "cancellation 0 at 0 for 0;");
  EXPECT_EQ(describe(section("018 05 00000001 7f af 02 01fe00015f90 027f fe002932e0 00000000 0000")),
            "break_start 0 at 1000 for 30000;");
}

TEST(scte35, a_time_signal_counts_only_if_it_bounds_a_break) {
  for (const int type : {0x22, 0x30, 0x32, 0x34, 0x36, 0x44, 0x46}) {
    EXPECT_EQ(describe(time_signal(type)), fmt::format("break_start {:x} at 1000 for 30000;", type));
    EXPECT_EQ(describe(time_signal(type + 1, "fff")), fmt::format("break_end {:x} at 1000 for 30000;", type));
  }
  for (const int type : {0x00, 0x01, 0x10, 0x11, 0x38}) {
    EXPECT_EQ(describe(time_signal(type)), "");
  }
  EXPECT_EQ(describe(section("000 00 0000")), "");
}

TEST(scte35, times_are_adjusted_and_wrap_round) {
  const std::string cue = section("00f 05 00000001 7f cf ffffffffff 00000000 0000", 180'001);
  constexpr std::int64_t round_us = (std::int64_t{1} << 33) * 100 / 9;
  EXPECT_EQ(describe(cue), "break_start 0 at 2000 for 0;");
  EXPECT_EQ(describe(cue, -3'000'000), "break_start 0 at 5000 for 0;");
  EXPECT_EQ(describe(cue, round_us - 3'000'000), "break_start 0 at 5000 for 0;");
  EXPECT_EQ(describe(cue, 2'500'000), "break_start 0 at -500 for 0;");
}

TEST(scte35, damage_and_encryption_are_noticed) {
  const std::string cue = time_signal(0x34);
  for (std::size_t at = 0; at < cue.size(); ++at) {
    std::string damaged = cue;
    damaged[at] ^= 4;
    EXPECT_EQ(describe(damaged), "unreadable");
    EXPECT_EQ(describe(cue.substr(0, at)), "unreadable");
  }
  EXPECT_EQ(describe(section("000 00 0000", std::uint64_t{1} << 39)), "unreadable");
  EXPECT_EQ(describe(section("014 05 00000001 7f ef fe00")), "unreadable");
}

TEST(hls_cues, reads_each_spelling_of_cue_out) {
  for (const char* value : {"30", "30.000", "DURATION=30", "Duration=\"30\"", "\"30\"", "30,BREAKID=4"}) {
    EXPECT_EQ(cues_tagged(std::string("#EXT-X-CUE-OUT:") + value), "break_start 0 at 2500 for 30000;")
        << value;
  }
  EXPECT_EQ(cues_tagged("#EXT-X-CUE-OUT"), "break_start 0 at 2500 for 0;");
  EXPECT_EQ(cues_tagged("#EXT-X-CUE-IN"), "break_end 0 at 2500 for 0;");
  for (const char* value : {"8/30", "ElapsedTime=8.000,Duration=30,SCTE35=/DA="}) {
    EXPECT_EQ(cues_tagged(std::string("#EXT-X-CUE-OUT-CONT:") + value), "break_start 0 at -5500 for 30000;")
        << value;
  }
}

TEST(hls_cues, reads_sections_in_tags) {
  const std::string text = absl::Base64Escape(time_signal(0x34));
  for (const std::string& tag : {"#EXT-OATCLS-SCTE35:" + text, "#EXT-X-SPLICEPOINT-SCTE35:" + text,
                                 "#EXT-X-SCTE35:CUE=\"" + text + "\",CUE-OUT=YES"}) {
    EXPECT_EQ(cues_tagged(tag), "break_start 34 at 2500 for 30000;") << tag;
  }
  EXPECT_EQ(cues_tagged("#EXT-OATCLS-SCTE35:AAAA"), unreadable_cues);
}

TEST(hls_cues, a_tag_for_a_return_may_repeat_the_bytes_of_the_start) {
  EXPECT_EQ(
      cues_tagged(fmt::format(R"(#EXT-X-SCTE35:CUE="{}",CUE-IN=YES)", absl::Base64Escape(time_signal(0x34)))),
      "break_end 34 at 2500 for 30000;");
  EXPECT_EQ(cues_tagged(R"(#EXT-X-DATERANGE:ID="a",SCTE35-IN=0x)" + util::to_hex(time_signal(0x34))),
            "break_end 34 at 2500 for 30000;");
}

TEST(hls_cues, a_later_tag_withdraws_an_earlier_one_of_its_event) {
  const auto range = [](int second) {
    return fmt::format("#EXT-X-DATERANGE:ID=\"{0}\",START-DATE=\"2027-01-04T19:00:{0}Z\",SCTE35-OUT=0x{1}\n",
                       second, util::to_hex(time_signal(0x22)));
  };
  EXPECT_EQ(cues_tagged(range(20) + "#EXTINF:2,\nnext.ts\n" + range(30)),
            "break_start 22 at 30000 for 30000;");
}

TEST(hls_cues, a_date_range_is_placed_by_its_dates) {
  const auto range = [](std::string_view attributes, int type) {
    return fmt::format("#EXT-X-DATERANGE:ID=\"a\",{}=0x{}\n", attributes, util::to_hex(time_signal(type)));
  };
  const std::string start = R"(START-DATE="2027-01-04T19:00:06Z",SCTE35-OUT)";
  EXPECT_EQ(cues_tagged(range(start, 0x22) + range("DURATION=12.5,SCTE35-IN", 0x23)),
            "break_start 22 at 6000 for 30000;break_end 22 at 18500 for 30000;");
  EXPECT_EQ(cues_tagged(range(R"(END-DATE="2027-01-04T19:00:01Z",SCTE35-IN)", 0x23)),
            "break_end 22 at 1000 for 30000;");
  EXPECT_EQ(cues_tagged(range(start, 0x10)), "");
  EXPECT_EQ(cues_tagged(R"(#EXT-X-DATERANGE:ID="a",X-NOTE="SCTE35-")"), "date ranges");
}

}  // namespace
}  // namespace touchline::media
