#include "player/viewer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "http/body_source.h"
#include "support/scripted_edge.h"

namespace touchline::player {
namespace {

using ::testing::AllOf;
using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::StartsWith;
using touchline::testing::admit;
using touchline::testing::handmade_segment;
using touchline::testing::run_until;
using touchline::testing::scripted_edge;

std::string segment_bytes(segment_number number) {
  const std::string box = fmt::format(
      R"({{"session":"S","segment":{0},"preferences":{{"version":0,"language":"en","stats":"none","sponsor":"a"}},"receipt":"R{0}"}})",
      number);
  return handmade_segment(box, "{}", "00", "video");
}

/// Serves the segments below `end`, and holds requests for the others.
scripted_edge::script serving(segment_number end, std::string headers = {}) {
  return [end, headers = std::move(headers)](const http::request& request, http::response_handle response) {
    const std::string name(request.path.substr(request.path.rfind('/') + 1));
    if (name.ends_with(".m4s") && std::stoul(name) < end) {
      response.respond(
          {.headers = headers, .body = segment_bytes(static_cast<segment_number>(std::stoul(name)))});
    }
  };
}

/// One part of segment 6.
std::string streamed_part() {
  const std::string rest = segment_bytes(6).substr(segment_bytes(6).find("emsg\1", 8) - 4);
  return touchline::testing::emsg(touchline::testing::txxx(
             "touchline.viewer",
             fmt::format(R"({{"session":"S","segment":6,"preferences":null,"bytes":{}}})", rest.size()))) +
         rest;
}

std::string end_of_stream() {
  return segment_bytes(6).substr(0, segment_bytes(6).find("emsg\1", 8) - 4);
}

/// Sends what the test gives it.
struct manual_stream final : http::body_source {
  void proceed(http::body_writer to) override { next = to; }
  void stop() noexcept override {}

  std::optional<http::body_writer> next;
};

/// Serves segment 5 large enough for the viewer to ask for a stream, and then begins that of 6.
scripted_edge::script streaming(std::shared_ptr<manual_stream> stream) {
  return [stream = std::move(stream)](const http::request& request, http::response_handle response) {
    if (request.path.ends_with("/5.m4s")) {
      response.respond({.body = segment_bytes(5) + std::string(70'000, 'v')});
    } else if (request.path.ends_with("/6.m4s") && request.parameter("stream") == "1") {
      response.respond({.headers = "Touchline-Stream: 1\r\n", .body = streamed_part(), .source = stream});
    }
  };
}

void say_stay(http::response_handle response) {
  response.respond({.status = 204, .headers = "Touchline-Stay: 1\r\n"});
}

struct Viewer : ::testing::Test, viewer_observer {
  std::string join_origin(unsigned /*attempt*/) override { return home.url(); }
  void joined(std::string_view /*session*/, std::string_view /*origin*/, segment_number /*next*/) override {}
  void join_failed(int status, std::string_view /*detail*/) override { refusals.push_back(status); }
  void delivered(const delivery& answer) override { numbers.push_back(answer.number); }
  void undelivered(segment_number /*number*/, int status, std::string_view /*origin*/) override {
    refusals.push_back(status);
  }
  void acknowledged(segment_number number, std::string_view /*sponsor*/) override { acks.push_back(number); }
  void confirmed(segment_number number) override { confirmations.push_back(number); }

  millis round_trip_ms(std::string_view /*origin*/) override { return distance_ms; }
  void false_alarm() override { ++false_alarms; }

  void attach(viewer& who, segment_number next) const {
    who.attach({home.url() + "/v1/s/T", second.url() + "/v1/s/T"}, next);
  }

  io::loop loop;
  scripted_edge home{loop};
  scripted_edge second{loop};
  viewer_group group{loop, "final", {}};
  viewer live{group, *this, player_kind::live};
  std::vector<segment_number> numbers;
  std::vector<segment_number> acks;
  std::vector<segment_number> confirmations;
  std::vector<int> refusals;
  millis distance_ms = 0;
  int false_alarms = 0;
};

TEST_F(Viewer, JoinsAgainAfterARefusalAndStartsAtTheNumberGiven) {
  home.answer = [&](const http::request& request, http::response_handle response) {
    EXPECT_EQ(request.bearer(), "JWT");
    home.requests.size() == 1 ? response.problem(503, "full", "Retry-After: 0\r\n")
                              : admit(response, {second.url()}, 7);
  };
  second.answer = serving(9);
  live.join("JWT", {"en", "none", "a"});
  ASSERT_TRUE(run_until(loop, [&] { return numbers.size() == 2; }));
  EXPECT_THAT(numbers, ElementsAre(7, 8));
  EXPECT_EQ(refusals.front(), 503);
  EXPECT_EQ(home.requests[1], R"(/v1/matches/final/sessions?{"language":"en","stats":"none","sponsor":"a"})");
}

TEST_F(Viewer, RepeatsAReceiptUntilItIsConfirmed) {
  home.answer = [&](const http::request& request, http::response_handle response) {
    serving(4, home.requests.size() == 3 ? "Touchline-Acked: 0,1\r\n" : "")(request, response);
  };
  attach(live, 0);
  ASSERT_TRUE(run_until(loop, [&] { return home.requests.size() >= 5; }));
  EXPECT_THAT(home.requests[2], ::testing::EndsWith("&ack=R0,R1"));
  EXPECT_THAT(home.requests[4], ::testing::EndsWith("&ack=R2,R3"));
  EXPECT_THAT(acks, ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(confirmations, ElementsAre(0, 1));
}

TEST_F(Viewer, AsksTheNextUrlForTheSameNumberAfterSilence) {
  second.answer = serving(6);
  attach(live, 5);
  ASSERT_TRUE(run_until(loop, [&] { return !numbers.empty(); }));
  EXPECT_THAT(home.requests.at(0), StartsWith("/v1/s/T/5.m4s?wait="));
  EXPECT_THAT(numbers, ElementsAre(5));
  EXPECT_EQ(refusals.at(0), 0);
}

TEST_F(Viewer, StreamsLargeSegmentsAndTakesTheReceiptFromTheEnd) {
  const auto stream = std::make_shared<manual_stream>();
  home.answer = streaming(stream);
  attach(live, 5);
  ASSERT_TRUE(run_until(loop, [&] { return stream->next.has_value(); }));
  EXPECT_THAT(home.requests.at(0), Not(HasSubstr("stream")));
  stream->next->write({.body = streamed_part(), .after = end_of_stream(), .last = true});
  ASSERT_TRUE(run_until(loop, [&] { return acks.size() == 2; }));
  EXPECT_THAT(numbers, ElementsAre(5, 6));
}

TEST_F(Viewer, HedgesAStreamThatFallsSilentAndAsksForAllOfItsSegment) {
  home.answer = streaming(std::make_shared<manual_stream>());
  second.answer = serving(7);
  attach(live, 5);
  ASSERT_TRUE(run_until(loop, [&] { return numbers.size() == 2; }));
  EXPECT_THAT(numbers, ElementsAre(5, 6));
  EXPECT_THAT(second.requests,
              Contains(AllOf(HasSubstr("/6.m4s"), HasSubstr("stream=1"), HasSubstr("hedge=1"))));
}

TEST_F(Viewer, ToldToStayIsServedByItsSlowMachineOnTheFirstRequest) {
  std::vector<http::response_handle> held;
  home.answer = [&](const http::request&, http::response_handle response) { held.push_back(response); };
  second.answer = [&](const http::request&, http::response_handle response) {
    say_stay(response);
    held.front().respond({.body = segment_bytes(5)});
  };
  attach(live, 5);
  ASSERT_TRUE(run_until(loop, [&] { return home.requests.size() == 2; }));
  EXPECT_THAT(numbers, ElementsAre(5));
  EXPECT_THAT(second.requests, ElementsAre(HasSubstr("&hedge=1&from=" + home.url().substr(7))));
  EXPECT_THAT(home.requests[1], StartsWith("/v1/s/T/6.m4s"));
  EXPECT_EQ(false_alarms, 1);
}

TEST_F(Viewer, OverrulesAStayWhenItCannotHearItsOwnMachine) {
  second.answer = [&](const http::request& request, http::response_handle response) {
    request.parameter("hedge") == "1" ? say_stay(response) : serving(7)(request, response);
  };
  attach(live, 5);
  ASSERT_TRUE(run_until(loop, [&] { return numbers.size() == 2; }));
  EXPECT_THAT(second.requests, Contains(AllOf(StartsWith("/v1/s/T/5.m4s"), HasSubstr("hedge=2"))));
  EXPECT_THAT(second.requests, Contains(AllOf(StartsWith("/v1/s/T/6.m4s"), Not(HasSubstr("hedge")))));
  EXPECT_EQ(home.requests.size(), 1);
}

TEST_F(Viewer, PlaysAndAcknowledgesOneOfTwoAnswersForANumber) {
  scripted_edge third(loop);
  std::vector<http::response_handle> held;
  home.answer = second.answer = third.answer = [&](const http::request&, http::response_handle response) {
    held.push_back(response);
    if (held.size() == 3) {
      EXPECT_TRUE(std::ranges::all_of(held, &http::response_handle::open)) << "it abandoned a request";
      for (http::response_handle each : held) {
        each.respond({.body = segment_bytes(5)});
      }
    }
  };
  live.attach({home.url() + "/v1/s/T", second.url() + "/v1/s/T", third.url() + "/v1/s/T"}, 5);
  ASSERT_TRUE(run_until(loop, [&] { return held.size() >= 4; }));
  EXPECT_THAT(numbers, ElementsAre(5));
  EXPECT_THAT(acks, ElementsAre(5));
}

TEST_F(Viewer, ByTheReleasedRulesAbandonsASilentRequest) {
  std::vector<http::response_handle> held;
  home.answer = [&](const http::request&, http::response_handle response) { held.push_back(response); };
  viewer released(group, *this, player_kind::released);
  attach(released, 5);
  ASSERT_TRUE(run_until(loop, [&] { return !second.requests.empty() && !held.front().open(); }));
  EXPECT_EQ(second.requests.front(), "/v1/s/T/5.m4s?wait=400");
}

TEST_F(Viewer, AsksOnceASegmentThoughTheEdgesClockStepsByAnHour) {
  // Segment n appears 2n s after this, so that 0 is there already.
  const millis start_ms = loop.now_ms() - 1000;
  home.answer = [&](const http::request& request, http::response_handle response) {
    const auto number = static_cast<segment_number>(std::stoul(std::string(request.path.substr(8))));
    const millis until_ms = start_ms + number * segment_period_ms - loop.now_ms();
    const millis wait_ms = std::stol(std::string(request.parameter("wait").value_or("0")));
    loop.after(std::clamp<millis>(until_ms, 0, wait_ms), [&, response, number, ready = until_ms <= wait_ms] {
      const std::string arrived = fmt::format("Touchline-Arrived: {}\r\n",
                                              loop.wall_ms() + (number % 2 == 0 ? 3'600'000 : -3'600'000));
      response.respond(
          {.status = ready ? 200 : 204, .headers = arrived, .body = ready ? segment_bytes(number) : ""});
    });
  };
  attach(live, 0);
  ASSERT_TRUE(run_until(loop, [&] { return numbers.size() == 3; }));
  EXPECT_THAT(home.requests, Contains(StartsWith("/v1/s/T/2.m4s")).Times(1));
}

TEST_F(Viewer, StopsWhenItsSessionHasBeenEnded) {
  home.answer = [](const http::request&, http::response_handle response) { response.problem(403, "ended"); };
  attach(live, 0);
  ASSERT_TRUE(run_until(loop, [&] { return !live.watching(); }));
  EXPECT_THAT(refusals, ElementsAre(403));
  EXPECT_TRUE(second.requests.empty());
}

TEST_F(Viewer, JoinsAtOnceAtAnEdgeThatARefusalNames) {
  home.answer = [&](const http::request&, http::response_handle response) {
    response.respond({.status = 503,
                      .headers = "Retry-After: 3600\r\n",
                      .body = util::dump({{"edges", {"not a URL", second.url()}}})});
  };
  second.answer = [&](const http::request&, http::response_handle response) {
    admit(response, {home.url()}, 0);
  };
  live.join("JWT", {"en", "none", "a"});
  ASSERT_TRUE(run_until(loop, [&] { return live.watching(); }));
}

TEST_F(Viewer, NumbersEveryAttemptAtAChange) {
  home.answer = [](const http::request& request, http::response_handle response) {
    if (request.verb == http::method::put) {
      response.problem(503, "no majority");
    }
  };
  second.answer = [](const http::request&, http::response_handle response) {
    response.json(200, R"({"version":1})");
  };
  bool confirmed = false;
  live.session().open({home.url() + "/v1/s/T", second.url() + "/v1/s/T"});
  live.session().change_preferences({"de", "none", "a"}, false, [&](std::uint64_t) { confirmed = true; });
  ASSERT_TRUE(run_until(loop, [&] { return confirmed; }));
  EXPECT_THAT(home.requests, ElementsAre(HasSubstr(R"("attempt":1)")));
  EXPECT_THAT(second.requests, ElementsAre(HasSubstr(R"("attempt":2)")));
}

TEST_F(Viewer, PaysAnEmulatedRoundTripForTheHandshakeAndForEachRequest) {
  distance_ms = 100;
  home.answer = serving(2);
  const millis began_ms = loop.now_ms();
  attach(live, 0);
  ASSERT_TRUE(run_until(loop, [&] { return numbers.size() == 2; }));
  EXPECT_GE(loop.now_ms() - began_ms, 3 * distance_ms);
}

TEST_F(Viewer, StaysOnA204AndWhereARedirectSendsIt) {
  scripted_edge third(loop);
  third.answer = serving(2);
  home.answer = [&](const http::request& /*request*/, http::response_handle response) {
    const std::string location = fmt::format("Location: {}/v1/s/T/0.m4s\r\n", third.url());
    response.respond({.status = home.requests.size() == 1 ? 204 : 307, .headers = location});
  };
  attach(live, 0);
  ASSERT_TRUE(run_until(loop, [&] { return numbers.size() == 2; }));
  EXPECT_EQ(home.requests.size(), 2);
  EXPECT_TRUE(second.requests.empty());
}

TEST_F(Viewer, BacksOffAfterEachWholeRoundOfFailures) {
  home.answer = second.answer = [](const http::request&, http::response_handle response) {
    response.problem(503, "no feed");
  };
  const millis began_ms = loop.now_ms();
  attach(live, 0);
  ASSERT_TRUE(run_until(loop, [&] { return refusals.size() >= 8; }));
  EXPECT_GE(loop.now_ms() - began_ms, 125 + 250 + 500);
}

TEST_F(Viewer, SettlesItsReceiptsElsewhereAfterLeaving) {
  home.answer = [&](const http::request& request, http::response_handle response) {
    request.verb == http::method::get ? serving(1)(request, response) : response.problem(503, "no majority");
  };
  second.answer = [](const http::request&, http::response_handle response) {
    response.json(200, R"({"acked":[0]})");
  };
  attach(live, 0);
  ASSERT_TRUE(run_until(loop, [&] { return !acks.empty(); }));
  live.leave(false);
  ASSERT_TRUE(run_until(loop, [&] { return !confirmations.empty(); }));
  EXPECT_THAT(second.requests, Contains(R"(/v1/s/T/acks?{"receipts":["R0"]})"));
  EXPECT_THAT(home.requests, Not(Contains("/v1/s/T?")));
}

TEST_F(Viewer, AStockPlayerStaysThreeSegmentsBehindThePlaylist) {
  home.answer = [&](const http::request& request, http::response_handle response) {
    serving(100)(request, response);
    response.respond(
        {.body = "#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:1\n#EXTINF:2,\n1.m4s\n2.m4s\n3.m4s\n4.m4s\n5.m4s\n"});
  };
  viewer stock(group, *this, player_kind::stock);
  attach(stock, 1);
  ASSERT_TRUE(run_until(loop, [&] { return home.requests.size() == 4; }));
  EXPECT_THAT(numbers, ElementsAre(1, 2));
  EXPECT_THAT(home.requests.back(), HasSubstr("live.m3u8"));
}

TEST(ViewerPlaylist, RefusesAGap) {
  EXPECT_EQ(read_playlist("#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:4\n4.m4s\n5.m4s\n")->end, 6);
  EXPECT_FALSE(read_playlist("#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:4\n4.m4s\n6.m4s\n"));
  EXPECT_FALSE(read_playlist("<html>"));
}

TEST(ViewerSegment, SplitsTheBoxesAndRefusesEveryTruncationOfThem) {
  const std::string bytes = segment_bytes(3);
  const auto parts = split_segment(bytes);
  ASSERT_TRUE(parts);
  EXPECT_EQ(parts->base, "video");
  EXPECT_EQ(parts->proof, "00");
  EXPECT_EQ(read_viewer_box(parts->viewer_json)->receipt, "R3");
  for (std::size_t size = 0; size < bytes.size() - parts->base.size(); ++size) {
    EXPECT_FALSE(split_segment(bytes.substr(0, size))) << size;
  }
}

TEST(ViewerSegment, SplitsAStreamAndRefusesEveryTruncationOfIt) {
  const std::string bytes =
      streamed_part() + std::string("\0\0\0\10free", 8) + streamed_part() + end_of_stream();
  const segment_stream stream = split_stream(bytes).value();
  EXPECT_THAT(stream.parts,
              AllOf(::testing::SizeIs(2), ::testing::Each(::testing::Field(&segment_parts::base, "video"))));
  EXPECT_EQ(read_viewer_box(stream.last_viewer_json)->receipt, "R6");
  for (std::size_t at = 0; at < bytes.size(); ++at) {
    EXPECT_FALSE(split_stream(bytes.substr(0, at))) << at;
    for (const char spoilt : {'\0', '9', '\xff'}) {  // the sanitizers judge these
      split_stream(std::string(bytes).replace(at, 1, 1, spoilt));
    }
  }
}

TEST(ViewerSegment, NeverReadsOutsideBytesThatHaveBeenSpoilt) {
  const std::string valid = segment_bytes(3);
  for (std::size_t place = 0; place < valid.size(); ++place) {
    for (const char byte : {'\0', '\x7f', '\xff'}) {
      std::string bytes = valid;
      bytes[place] = byte;
      if (const auto parts = split_segment(bytes)) {
        EXPECT_TRUE(bytes.ends_with(parts->base));
        read_viewer_box(parts->viewer_json);
      }
    }
  }
}

}  // namespace
}  // namespace touchline::player
