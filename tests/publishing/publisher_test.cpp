#include "publishing/publisher.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "http/http_server.h"
#include "publishing/match_generator.h"
#include "publishing/recorded_events.h"

namespace touchline::publishing {
namespace {

using ::testing::HasSubstr;

/// Three origins over one store, as far as a publisher can tell.
class publishing : public ::testing::Test {
 protected:
  enum class mood : std::uint8_t { well, unavailable, stores_in_silence, refusing };

  publishing() {
    for (const mood& present : moods) {
      servers.push_back(std::make_unique<http::http_server>(
          loop, http::http_server_options{.listen = "127.0.0.1:0", .max_body_bytes = 1 << 20},
          [this, &present](const http::request& request, http::response_handle reply) {
            ++requests;
            if (present == mood::unavailable) {
              reply.problem(503, "not now");
            } else if (present == mood::refusing) {
              reply.problem(422, "that stamp is in the future");
            } else if (const auto [status, expected] = store(request); present == mood::well) {
              reply.problem(status, "the reason", {}, expected);
            }
          }));
      options.origins.push_back(fmt::format("http://127.0.0.1:{}", servers.back()->port()));
    }
  }

  std::pair<int, std::uint64_t> store(const http::request& request) {
    if (request.path == "/v1/matches/cup") {
      return {request.bearer() == "operator" ? std::exchange(creation_status, 200) : 401, 0};
    }
    if (request.path.ends_with("/end")) {
      ended = true;
    } else if (request.path.ends_with("/events")) {
      for (const overlay::event& event : overlay::parse_events(request.body).events) {
        if (event.seq > events.size() + 1 || (event.seq <= events.size() && event != events[event.seq - 1])) {
          return {409, events.size() + 1};
        }
        events.resize(std::max(events.size(), event.seq), event);
      }
    } else {
      const std::size_t number = std::stoul(std::string(request.path.substr(request.path.rfind('/') + 1)));
      if (number > own_times.size() || request.body != synthetic_base(settings, number)) {
        return {409, own_times.size()};
      }
      own_times.resize(std::max(own_times.size(), number + 1),
                       std::stoll(std::string(request.header("Touchline-Time"))));
    }
    return {200, 0};
  }

  /// Returns the publisher's error.
  std::string run(publisher_observer observer = {}, event_source* file = nullptr) {
    synthetic_video video(settings);
    match_generator generator(settings);
    std::string outcome = "it never finished";
    observer.finished = [&](const std::string& error) {
      outcome = error;
      loop.stop();
    };
    util::timer deadline(loop);
    deadline.once(30'000, [this] { loop.stop(); });
    publisher running(loop, options, video, file != nullptr ? *file : generator, observer);
    active = &running;
    loop.run();
    active = nullptr;
    return outcome;
  }

  io::loop loop;
  std::array<mood, 3> moods{};
  std::vector<std::unique_ptr<http::http_server>> servers;
  match_settings settings{.tracking_hz = 2};
  publisher_options options{.operator_token = "operator",
                            .publisher = [] { return credentials{"publisher"}; },
                            .match = "cup",
                            .segments = 10,
                            .speed = 50};
  publisher* active = nullptr;
  int creation_status = 201;
  int requests = 0;
  std::vector<millis> own_times;
  std::vector<overlay::event> events;
  bool ended = false;
};

TEST_F(publishing, sends_a_whole_match_and_tells_its_owner) {
  std::vector<overlay::event> told;
  std::uint64_t confirmed = 0;
  EXPECT_EQ(run({.events_sending = [&](auto batch) { told.insert(told.end(), batch.begin(), batch.end()); },
                 .events_confirmed = [&](std::uint64_t through) { confirmed = through; }}),
            "");
  ASSERT_EQ(own_times.size(), 10U);
  EXPECT_EQ(own_times.back() - own_times.front(), 18'000);
  EXPECT_EQ(told, events);
  EXPECT_EQ(confirmed, events.size());
  EXPECT_GT(events.back().time_ms, own_times.back());
  EXPECT_LE(events.back().time_ms, loop.wall_ms());
  EXPECT_TRUE(ended);
}

TEST_F(publishing, gets_past_an_origin_that_refuses_and_one_that_goes_silent) {
  EXPECT_EQ(run({.segment_confirmed =
                     [this](segment_number number) {
                       if (number == 3) {
                         moods = {mood::stores_in_silence, mood::unavailable, mood::well};
                       }
                     }}),
            "");
  EXPECT_EQ(own_times.size(), 10U);
  EXPECT_TRUE(ended);
}

TEST_F(publishing, one_origins_refusal_does_not_stop_the_match) {
  EXPECT_EQ(run({.segment_confirmed = [this](segment_number) { moods[0] = mood::refusing; }}), "");
  EXPECT_EQ(own_times.size(), 10U);
  EXPECT_TRUE(ended);
}

TEST_F(publishing, the_refusal_of_the_only_origin_in_reach_stands) {
  moods[1] = mood::refusing;
  servers[0].reset();
  servers[2].reset();
  EXPECT_THAT(run(), HasSubstr("got 422"));
}

TEST_F(publishing, waits_out_an_outage_without_a_storm) {
  moods.fill(mood::unavailable);
  int during_outage = 0;
  loop.after(1000, [&] {
    during_outage = requests;
    moods.fill(mood::well);
  });
  EXPECT_EQ(run(), "");
  EXPECT_LE(during_outage, 10);
  EXPECT_EQ(own_times.size(), 10U);
}

TEST_F(publishing, carries_on_with_a_match_that_is_under_way) {
  creation_status = 200;
  own_times = {1, 2, 3};
  events.resize(7);
  options.end_match = false;
  EXPECT_EQ(run(), "");
  EXPECT_EQ(own_times.size(), 13U);
  EXPECT_EQ(events.at(7).seq, 8U);
  EXPECT_FALSE(ended);
}

TEST_F(publishing, a_replay_that_is_resumed_keeps_each_event_at_its_place_in_the_video) {
  options.end_match = false;
  options.segments = 3;
  options.feed_lead_ms = 5000;
  for (int turn = 0; turn < 2; ++turn) {
    recorded_events file(R"({"time":0,"type":"goal","team":"away"}
                            {"time":7000,"type":"goal","team":"home"})");
    EXPECT_EQ(run({}, &file), "");
    creation_status = 200;
  }
  ASSERT_EQ(own_times.size(), 6U);
  EXPECT_EQ(events.at(1).time_ms, own_times[3] + 1000);
}

TEST_F(publishing, stalled_video_is_held_back_while_events_flow_and_then_flushed) {
  std::vector<bool> backlog;
  std::size_t stored_during_stall = 0;
  EXPECT_EQ(run({.started = [this](auto, auto) { active->stall_video(true); },
                 .segment_sending = [&](auto, auto, bool held_back) { backlog.push_back(held_back); },
                 .events_confirmed =
                     [&](std::uint64_t through) {
                       if (through > 12 && backlog.empty()) {
                         stored_during_stall = own_times.size();
                         active->stall_video(false);
                       }
                     }}),
            "");
  EXPECT_EQ(stored_during_stall, 0U);
  ASSERT_EQ(backlog.size(), 10U);
  EXPECT_TRUE(backlog[0] && backlog[1]);
}

TEST_F(publishing, finishing_early_ends_the_match) {
  options.speed = 1;
  options.segments.reset();
  EXPECT_EQ(run({.segment_confirmed = [this](auto) { active->finish(); }}), "");
  EXPECT_EQ(own_times.size(), 1U);
  EXPECT_TRUE(ended);
}

TEST_F(publishing, a_refusal_ends_the_run_with_its_reason) {
  options.operator_token = "wrong";
  EXPECT_THAT(run(), HasSubstr("PUT /v1/matches/cup got 401: the reason"));
}

}  // namespace
}  // namespace touchline::publishing
