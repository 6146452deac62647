#include "ingest/rtmp_session.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "media/box_writer.h"

namespace touchline::ingest {
namespace {

using stage = rtmp_session::stage;

std::string amf(std::string_view text) {
  std::string out;
  media::append_number(out, 0x20000 + text.size(), 3);
  return out.append(text);
}

std::string command(std::string_view name, const std::string& arguments) {
  return rtmp_chunks_of({rtmp_type::command, amf(name) + std::string(9, '\0') + arguments});
}

/// Up to the end of `connect`.
std::string greeting(std::string_view app) {
  return "\3" + std::string(3072, 'x') + command("connect", "\3" + amf("app").substr(1) + amf(app));
}

std::string video() {
  return rtmp_chunks_of({.type = rtmp_type::video, .body = std::string(300, 'v'), .time_ms = 40});
}

rtmp_session after(const std::string& bytes) {
  rtmp_session session("live/key");
  for (const char each : bytes) {
    session.receive({&each, 1});
  }
  return session;
}

TEST(rtmp_session, gives_the_video_of_a_caller_with_the_key) {
  rtmp_session session = after(greeting("live/") + command("publish", "\5" + amf("key")) + video());
  EXPECT_EQ(session.current(), stage::publishing);
  const std::string flv = session.take_flv();
  EXPECT_TRUE(flv.starts_with("FLV"));
  EXPECT_NE(flv.find(std::string(300, 'v')), std::string::npos);
}

TEST(rtmp_session, a_query_is_part_of_the_key_only_if_the_url_has_one) {
  const auto stage_of = [](const char* path, std::string_view app, std::string_view name) {
    rtmp_session session(path);
    session.receive(greeting(app) + command("publish", "\5" + amf(name)));
    return session.current();
  };
  EXPECT_EQ(stage_of("live/key", "live", "key?x=1"), stage::publishing);
  EXPECT_EQ(stage_of("live/key", "live?x=1", "key"), stage::publishing);
  EXPECT_EQ(stage_of("live/key", "live", "other?key"), stage::refused);
  EXPECT_EQ(stage_of("live/key?x=1", "live", "key?x=1"), stage::publishing);
  EXPECT_EQ(stage_of("live/key?x=1", "live", "key?x=2"), stage::refused);
  EXPECT_EQ(stage_of("live/key?x=1", "live", "key"), stage::refused);
}

TEST(rtmp_session, gives_nothing_of_any_other) {
  for (const std::string& call : {greeting("live") + command("publish", "\5" + amf("keys")),
                                  greeting("live") + command("publish", "\5" + amf("")),
                                  greeting("other") + command("publish", "\5" + amf("key")),
                                  greeting("live") + command("play", "\5" + amf("key")), greeting("live/key"),
                                  std::string("GET / HTTP/1.1\r\n\r\n")}) {
    rtmp_session session = after(call + video());
    EXPECT_NE(session.current(), stage::publishing);
    EXPECT_EQ(session.take_flv(), "");
  }
}

TEST(rtmp_session, soon_refuses_a_caller_that_sends_noise) {
  for (unsigned seed = 0; seed < 50; ++seed) {
    std::mt19937 random(seed);
    rtmp_session session = after(greeting("live"));
    std::string noise(70'000, '\0');
    std::ranges::generate(noise, [&] { return static_cast<char>(random() % 3 == 0 ? random() : 0); });
    session.receive(noise);
    EXPECT_EQ(session.current(), stage::refused);
  }
}

}  // namespace
}  // namespace touchline::ingest
