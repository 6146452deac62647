#include "ingest/uploader.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "http/http_server.h"
#include "support/fake_world.h"
#include "support/io_harness.h"

namespace touchline::ingest {
namespace {

/// How many segments of 2 s reach an origin that answers only after the last has been made.
std::size_t arrived_after_an_outage_of(int segments) {
  io::loop loop;
  std::set<std::string> arrived;
  const http::http_server origin(loop, {.listen = "127.0.0.1:0"},
                                 [&](const http::request& upload, const http::response_handle& reply) {
                                   arrived.emplace(upload.path);
                                   reply.json(201, "{}");
                                 });
  publishing::origin_client client(loop, {fmt::format("http://127.0.0.1:{}", origin.port())}, {},
                                   [] { return publishing::credentials{"publisher"}; });
  testing::fake_world world(1);
  std::optional<std::string> error;
  uploader sending(world[0], client, {.folder = "/"}, [&](std::string found) { error = std::move(found); });
  for (int number = 0; number < segments; ++number) {
    world.run_for(2000);
    sending.add({.name = fmt::format("{}.m4s", number), .bytes = "video", .captured_ms = world.now_ms()});
  }
  sending.finish();
  harness::run_until(loop, [&] { return error.has_value(); });
  EXPECT_EQ(error, "");
  return arrived.size();
}

TEST(Uploader, AnOutageOf30SecondsLosesNoSegment) {
  EXPECT_EQ(arrived_after_an_outage_of(15), 15);
}

TEST(Uploader, AnOutageLosesNoSegmentThatTheOriginsWouldKeep) {
  EXPECT_EQ(arrived_after_an_outage_of(30), 30);
  EXPECT_EQ(arrived_after_an_outage_of(150), 150);
  EXPECT_EQ(arrived_after_an_outage_of(400), 152) << "five minutes, and the one that was being sent";
}

TEST(Uploader, StandsByWhileNoOriginAnswersSinceATwinMayHaveTakenOver) {
  io::loop loop;
  const http::http_server origin(
      loop, {.listen = "127.0.0.1:0"},
      [](const http::request&, const http::response_handle& reply) { reply.json(201, "{}"); });
  publishing::origin_client client(loop, {fmt::format("http://127.0.0.1:{}", origin.port())}, {},
                                   [] { return publishing::credentials{"publisher"}; });
  testing::fake_world world(1);
  bool stands_by = false;
  uploader sending(world[0], client, {.folder = "/", .on_role = [&](bool now) { stands_by = now; }},
                   [](const std::string&) {});
  const auto hear_answers = [&] { harness::run_until(loop, [&] { return !client.busy(); }); };
  const auto add_after = [&](millis pause_ms, hls_file file) {
    world.run_for(pause_ms);
    sending.add(std::move(file));
  };
  add_after(0, {.name = "v0_0.m4s", .bytes = "video"});
  hear_answers();
  add_after(5000, {.name = "v0_1.m4s", .bytes = "part", .unfinished = true});
  add_after(5000, {.name = "v0_1.m4s", .bytes = "part", .continues = true});
  add_after(1900, {.name = "v0_2.m4s", .bytes = "video"});
  EXPECT_FALSE(stands_by) << "a source that pauses is no sign of it, and nor is a slow answer";
  add_after(400, {.name = "v0_3.m4s", .bytes = "video"});
  EXPECT_TRUE(stands_by);
  hear_answers();
  EXPECT_FALSE(stands_by);
}

}  // namespace
}  // namespace touchline::ingest
