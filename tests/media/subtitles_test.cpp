#include <fmt/format.h>
#include <gmock/gmock.h>

#include "media/fragment_builder.h"
#include "media/subtitles/ass.h"
#include "media/subtitles/files.h"
#include "media/subtitles/webvtt.h"
#include "media/unsupported.h"

namespace touchline::media {
namespace {

using ::testing::ElementsAre;

std::vector<std::string> cues_in(std::string_view file, const init_info& init = {}) {
  EXPECT_TRUE(is_subtitle_file(file));
  std::vector<std::string> lines;
  for (const model::cue& each : read_subtitle_file(file, init).cues) {
    lines.push_back(
        fmt::format("{}-{} [{}] {}", each.start_ms(), each.end_ms(), each.settings(), each.text()));
  }
  return lines;
}

std::string ttml(std::string_view body) {
  return fmt::format(R"(<?xml version="1.0"?>
<tt xmlns="http://www.w3.org/ns/ttml" xmlns:tts="http://www.w3.org/ns/ttml#styling"
    xmlns:ttp="http://www.w3.org/ns/ttml#parameter" ttp:frameRate="25" ttp:tickRate="10000000" tts:extent="1920px 1080px">
  <head>
    <styling><style xml:id="early" style="both"/><style xml:id="circle" style="circle"/>
      <style xml:id="yellow" tts:color="#FFFF00FF"/><style xml:id="both" style="yellow" tts:fontStyle="italic"/></styling>
    <layout>
      <region xml:id="top" tts:origin="10% 5%" tts:extent="80% 20%"/>
      <region xml:id="all" tts:origin="10% 10%" tts:extent="80% 80%" tts:displayAlign="after"/>
    </layout>
  </head>
  <body>{}</body>
</tt>)",
                     body);
}

TEST(subtitles, webvtt_is_read_as_people_write_it_and_put_on_the_videos_timeline) {
  EXPECT_THAT(
      cues_in("\xef\xbb\xbfWEBVTT - live\r\nX-TIMESTAMP-MAP=MPEGTS:900000,LOCAL:01:00:00.000\r\n\r\n"
              "NOTE nothing\r\n\r\nfirst\r\n01:00:01.000 --> 1:00:02,500  line:0\r\nOne <01:00:02.000>two\r\n"
              "thr\xe9\x65\r\n01:00:03.000-->01:00:04.000\r\n2 < 3"),
      ElementsAre("11000-12500 [line:0] One two\nthr\uFFFDe", "13000-14000 [] 2 < 3"));
  EXPECT_THAT(cues_in("WEBVTT"), ElementsAre());
  EXPECT_THAT(read_webvtt("WEBVTT\n\nSTYLE\n::cue {}").left_out,
              ElementsAre("the style sheets and regions of subtitles"));
}

TEST(subtitles, a_file_that_would_lose_a_cue_is_refused) {
  EXPECT_THROW(read_webvtt("WEBVTT\n\n00:01 --> 00:02\nOne"), unsupported);
  EXPECT_THROW(read_webvtt("WEBVTT\n\n00:01.000 --> 00:02.000\n" + std::string(1025, 'a')), unsupported);
  EXPECT_THROW(cues_in(ttml(R"(<div><p begin="soon">One</p></div>)")), unsupported);
}

TEST(subtitles, text_cannot_end_its_cue) {
  cue_list list;
  list.add({1000, 2000}, "One\n\n00:00.000 --> 99:00.000\nTwo", "line:0\nThree");
  EXPECT_THAT(cues_in(write_webvtt(list.cues)),
              ElementsAre("1000-2000 [line:0 Three] One\n00:00.000 --&gt; 99:00.000\nTwo"));
}

TEST(subtitles, ttml_keeps_its_words_times_and_simple_styles) {
  EXPECT_THAT(cues_in(ttml(R"(<div begin="10s">
      <p begin="00:00:01:05" end="20000000t" region="top">Fish &amp;
        <span style="both">chips</span><br/> &lt;b&gt;</p>
      <p begin="3s" dur="2000ms" region="all">One <span begin="1s">two</span></p></div>)")),
              ElementsAre("11200-12000 [line:0] Fish &amp; <c.yellow><i>chips</i></c>\n&lt;b&gt;",
                          "13000-14000 [] One", "14000-15000 [] One two"));
  EXPECT_THAT(read_subtitle_file(ttml(R"(<div backgroundImage="a.png"/>)"), {}).left_out,
              ElementsAre("subtitles that are pictures"));
}

TEST(subtitles, ttml_means_the_same_however_it_is_spelt) {
  const auto shown = [](std::string_view attributes) {
    return cues_in(ttml(fmt::format(R"(<div><p begin="1s" end="2s" {}>Goal</p></div>)", attributes)));
  };
  for (const char* colour :
       {"cyan", "Aqua", "#00FFFF", "#00ffffff", "rgb(0,255,255)", "rgba(0, 255, 255, 255)"}) {
    EXPECT_THAT(shown(fmt::format("tts:color='{}'", colour)), ElementsAre("1000-2000 [] <c.cyan>Goal</c>"));
  }
  for (const char* place : {"origin='192px 54px'", "origin='2c 1c'", "origin='5rw 5rh'",
                            "position='center top'", "position='top 5%'"}) {
    EXPECT_THAT(shown(fmt::format("tts:{}", place)), ElementsAre("1000-2000 [line:0] Goal")) << place;
  }
  for (const char* place : {"origin='192px 900px'", "origin='2c 13c'", "position='center bottom 5%'"}) {
    EXPECT_THAT(shown(fmt::format("tts:{}", place)), ElementsAre("1000-2000 [] Goal")) << place;
  }
  EXPECT_THAT(shown("style='early'"), ElementsAre("1000-2000 [] <c.yellow><i>Goal</i></c>"));
  EXPECT_THROW(shown("style='circle'"), unsupported);
  EXPECT_THAT(shown("tts:display='none'"), ElementsAre());
  EXPECT_THAT(shown("tts:visibility='hidden'"), ElementsAre());
}

TEST(subtitles, what_cues_cannot_hold_is_listed_or_refused) {
  const std::string file =
      ttml(R"(<div><p begin="1s" end="2s" tts:color="orange" tts:display="none">)"
           R"(<set tts:display="auto"/>Base<span tts:ruby="text">gloss</span></p></div>)");
  EXPECT_THAT(cues_in(file), ElementsAre("1000-2000 [] Base"));
  EXPECT_THAT(read_subtitle_file(file, {}).left_out,
              ElementsAre("colours of subtitles, other than teletext's", "ruby text in subtitles",
                          "the animation of subtitles"));
  EXPECT_THAT(read_webvtt("WEBVTT\n\n00:02.000 --> 00:01.000\nOne").left_out,
              ElementsAre("subtitles that end before they show"));
  EXPECT_THROW(read_webvtt("WEBVTT\n\n00:01.000 -> 00:02.000\nOne"), unsupported);
  EXPECT_NO_THROW(read_webvtt("WEBVTT\n\nNOTE\n00:01 -> 00:02 was cut"));
  cue_list list;
  EXPECT_EQ(without_drawings(R"({\pos(1,2)}one\htwo{\b1\p1}m 0 0 l 9 9{\p0}!)", list),
            R"({\pos(1,2)}one two{\b1\p1}{\p0}!)");
  EXPECT_THAT(list.left_out, ElementsAre("drawings in subtitles"));
}

TEST(subtitles, ttml_in_mp4_shows_only_while_its_sample_lasts) {
  const std::string document = ttml(R"(<div><p>Always</p><p begin="1s" end="3s">Early</p></div>)");
  const std::string segment = build_fragment(
      1, std::array{
             sample_run{.track_id = 1, .decode_time = 180'000, .duration = 180'000, .samples = {document}}});
  EXPECT_THAT(cues_in(segment, {.timescale = 90'000}),
              ElementsAre("2000-4000 [] Always", "2000-3000 [] Early"));
}

TEST(subtitles, samples_of_webvtt_fill_their_segment) {
  const std::string segment = webvtt_fragment(
      read_webvtt("WEBVTT\n\n00:01.000 --> 00:03.000 line:0\nOne\n\n00:02.500 --> 00:03.500\nTwo").cues,
      {2000, 4000}, 1);
  const init_info init = read_init(webvtt_init()).value_or(init_info{});
  EXPECT_EQ(init.kind, model::subtitle_track);
  EXPECT_EQ(read_segment(segment, init).value_or(segment_timing{}).duration_ms, 2000);
  EXPECT_THAT(cues_in(segment, init), ElementsAre("2000-2500 [line:0] One", "2500-3000 [line:0] One",
                                                  "2500-3000 [] Two", "3000-3500 [] Two"));
}

TEST(written_webvtt, maps_a_timestamp_at_which_no_video_starts) {
  EXPECT_EQ(write_webvtt({}), "WEBVTT\nX-TIMESTAMP-MAP=LOCAL:00:00:00.001,MPEGTS:90\n\n");
}

}  // namespace
}  // namespace touchline::media
