#include <gtest/gtest-spi.h>

#include "http/read_gatherer.h"
#include "http/server_fixture.h"

namespace touchline::http {
namespace {

using harness::count_of;
using harness::run_for;
using harness::run_until;
using ::testing::ElementsAre;
using ::testing::EndsWith;
using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::StartsWith;

using HttpServer = server_fixture;

std::string get(std::string_view path, std::string_view headers = "") {
  return fmt::format("GET {} HTTP/1.1\r\nHost: a\r\n{}\r\n", path, headers);
}

std::string chunked_put(std::string_view path, std::string_view body) {
  return fmt::format(
      "PUT {} HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n{:x}\r\n{}\r\n0\r\n\r\n", path,
      body.size(), body);
}

TEST(Request, FindsParametersHeadersAndTheBearerToken) {
  const std::array<http_field, 1> fields{{{"authorization", "bearer  abc"}}};
  const request incoming{.query = "waiting=1&wait=20&ack=a%2Cb%zz%4&flag&&", .fields = fields};
  EXPECT_EQ(incoming.parameter("wait"), "20");
  EXPECT_EQ(incoming.parameter("ack"), "a,b%zz%4");
  EXPECT_EQ(incoming.parameter("flag"), "");
  EXPECT_EQ(incoming.parameter("wai"), std::nullopt);
  EXPECT_EQ(incoming.bearer(), "abc");
  EXPECT_EQ(request{}.bearer(), "");
}

TEST_F(HttpServer, DatesResponsesAndRefusalsByTheTimeThatItIsGiven) {
  std::optional<millis> time_ms;
  start({.time_ms = [&] { return time_ms; }});
  const auto answer_to = [this](std::string_view sent) {
    return client_that_sent(sent).receive_until("\r\n\r\n");
  };
  EXPECT_THAT(answer_to(get("/a")), ::testing::ContainsRegex("\r\nDate: ..., .. ... 2... ..:..:.. GMT\r\n"));
  time_ms = 1'799'402'645'999;
  const std::string line = "\r\nDate: Fri, 08 Jan 2027 10:04:05 GMT\r\n";
  EXPECT_TRUE(run_until(events, [&] { return count_of(line, answer_to(get("/a"))) == 1; }));
  EXPECT_THAT(answer_to("nonsense\r\n\r\n"), HasSubstr(line));
}

TEST_F(HttpServer, AnswersUnderV1CarryCorsOnceAndOthersDoNot) {
  start();
  EXPECT_EQ(count_of("Allow-Origin: *", client_that_sent(get("/v1/a")).receive_until("|>")), 1);
  EXPECT_EQ(count_of("Allow-Origin", client_that_sent(get("/metrics")).receive_until("|>")), 0);
  const std::string preflight =
      client_that_sent("OPTIONS /v1/a HTTP/1.1\r\nHost: a\r\n\r\n").receive_until("\r\n\r\n");
  EXPECT_THAT(preflight,
              AllOf(StartsWith("HTTP/1.1 204"), HasSubstr("Authorization"), HasSubstr("CMCD-Object"),
                    HasSubstr("Touchline-Acked"), Not(HasSubstr("Content-Length"))));
}

TEST_F(HttpServer, HeadHasTheLengthAndNoBodyAndRangeGetsEverything) {
  start();
  EXPECT_THAT(client_that_sent("HEAD /a HTTP/1.0\r\n\r\n").receive_all(),
              AllOf(HasSubstr("Content-Length: 5\r\n"), EndsWith("\r\n\r\n")));
  EXPECT_THAT(client_that_sent(get("/a", "Range: bytes=0-\r\nConnection: close\r\n")).receive_all(),
              AllOf(StartsWith("HTTP/1.1 200"), EndsWith("</a|>")));
}

TEST_F(HttpServer, AsksForABodyThatIsExpected) {
  start();
  auto client =
      client_that_sent("PUT /a HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n");
  EXPECT_EQ(client.receive_until("\r\n\r\n"), "HTTP/1.1 100 Continue\r\n\r\n");
  client.send("ok");
  EXPECT_THAT(client.receive_until("|ok>"), EndsWith("</a|ok>"));
}

TEST_F(HttpServer, SendsNoInterimResponseToAClientOfHttp10) {
  start();
  auto client = client_that_sent("PUT /a HTTP/1.0\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\no");
  ASSERT_TRUE(run_until(events, [&] { return client.unacknowledged_bytes() == 0; }));
  run_for(events, 50);
  client.send("k");
  EXPECT_THAT(client.receive_all(), AllOf(StartsWith("HTTP/1.1 200"), EndsWith("</a|ok>")));
}

TEST_F(HttpServer, TakesThePathFromAnAbsoluteUrl) {
  start();
  const auto answer_to = [&](std::string_view url) { return client_that_sent(get(url)).receive_until("|>"); };
  EXPECT_THAT(answer_to("http://a:80/v1/b?c=/d"), AllOf(HasSubstr("Allow-Origin"), EndsWith("</v1/b|>")));
  EXPECT_THAT(answer_to("HTTPS://a"), EndsWith("</|>"));
  EXPECT_THAT(answer_to("http://a?c=/d"), EndsWith("</|>"));
  EXPECT_THAT(answer_to("/http://a/b"), EndsWith("</http://a/b|>"));
}

TEST_F(HttpServer, RefusesARequestOfHttp11ThatHasNoHostOrTwo) {
  start();
  for (const std::string& request : {std::string("GET /a HTTP/1.1\r\n\r\n"), get("/a", "host: b\r\n")}) {
    EXPECT_THAT(client_that_sent(request).receive_until("\r\n\r\n"), StartsWith("HTTP/1.1 400")) << request;
  }
  EXPECT_TRUE(bodies.empty());
}

TEST_F(HttpServer, AHeldGetIsAnsweredThoughItsClientHasFinishedSending) {
  start();
  for (const char* const field : {"Connection: close\r\n", ""}) {
    held.clear();
    auto client = client_that_sent(get("/v1/hold", field));
    ASSERT_TRUE(holds(1));
    client.finish_sending();
    client.receive_until("H");  // so the server has seen the end
    held[0].respond({.body = "video"});
    EXPECT_THAT(client.receive_all(), AllOf(StartsWith("HTTP/1.1 200"), EndsWith("video"))) << field;
  }
}

TEST_F(HttpServer, RequestsThatFollowALongPollAreReadAfterAPause) {
  start();
  raw_client first(events, address);
  raw_client second(events, address);
  run_for(events, 20);
  const millis began_ms = events.now_ms();
  first.send(get("/v1/long-poll"));
  ASSERT_TRUE(holds(1));
  second.send(get("/v1/long-poll"));
  ASSERT_TRUE(holds(2));
  EXPECT_GE(events.now_ms() - began_ms, read_gatherer::pause_ms);
  EXPECT_THAT(client_that_sent(get("/a")).receive_until("|>"), EndsWith("</a|>"));
}

TEST_F(HttpServer, PipelinedRequestsWaitTheirTurn) {
  start();
  std::string requests = get("/v1/hold");
  for (int i = 0; i < 3000; ++i) {
    requests += get(fmt::format("/{}", i));
  }
  auto client = client_that_sent(requests);
  ASSERT_TRUE(holds(1));
  run_for(events, 20);
  EXPECT_EQ(bodies.size(), 1);
  held[0].json(200, "first");
  const std::string answers = client.receive_until("</2999|>");
  EXPECT_EQ(count_of("HTTP/1.1 200", answers), 3001);
  EXPECT_LT(answers.find("first"), answers.find("</0|>"));
}

TEST_F(HttpServer, AnEncoderThatNeverReadsAndThenClosesLosesNoRequest) {
  start({.max_body_bytes = 1 << 20});
  const std::string segment = util::random_bytes(900'000);
  client_that_sent(chunked_put("/v1/hold", "init") + chunked_put("/v1/hold", segment) +
                   chunked_put("/v1/hold", "playlist"))
      .close();
  for (std::size_t count = 1; count <= 3; ++count) {
    ASSERT_TRUE(holds(count));
    run_for(events, 30);
    held.back().json(201, "{}");
  }
  EXPECT_TRUE(bodies == (std::vector<std::string>{"init", segment, "playlist"}));
}

TEST_F(HttpServer, AHeldRequestNoticesThatItsClientHasGoneAndItsHandleGoesStale) {
  start();
  auto client = client_that_sent(get("/v1/hold"));
  ASSERT_TRUE(holds(1));
  client.close();
  ASSERT_TRUE(run_until(events, [&] { return !held[0].open(); }));
  auto successor = client_that_sent(get("/v1/hold"));
  ASSERT_TRUE(holds(2));
  held[0].json(200, "for the one who left");
  response_handle().json(200, "for nobody");
  held[1].problem(409, "a \"gap\"", {}, 7);
  held[1].json(200, "twice");
  run_for(events, 20);
  EXPECT_THAT(successor.receive_until("}"),
              AllOf(StartsWith("HTTP/1.1 409"), EndsWith(R"("detail":"a \"gap\"","expected":7})")));
}

TEST_F(HttpServer, OnlyAClientThatLeavesAfterA503IsReset) {
  start();
  for (const int status : {503, 200, 404}) {
    held.clear();
    auto client = client_that_sent(get("/v1/hold"));
    ASSERT_TRUE(holds(1));
    held[0].json(status, "{}");
    EXPECT_THAT(client.receive_until("{}"), EndsWith("{}"));
    EXPECT_EQ(client.hang_up_is_met_by_a_reset(), status == 503) << status;
  }
}

TEST_F(HttpServer, DeferredReadingStillSendsAnswersAndEndsByItself) {
  start();
  auto first = client_that_sent(get("/v1/hold"));
  ASSERT_TRUE(holds(1));
  server->defer_reading(60'000);
  auto second = client_that_sent(get("/later"));
  held[0].respond({.body = "<", .tail = share(*large + "the end")});
  EXPECT_THAT(first.receive_until("the end").substr(large->size()), EndsWith("the end"));
  EXPECT_EQ(bodies.size(), 1);
  server->defer_reading(10);
  EXPECT_THAT(second.receive_until("|>"), EndsWith("</later|>"));
}

TEST_F(HttpServer, ARequestsAgeCountsTheTimeThatItLayUnread) {
  start();
  auto client = client_that_sent(get("/first"));
  client.receive_until("|>");
  server->defer_reading(400);
  const millis before_sending_ms = events.now_ms();
  client.send(get("/v1/hold"));
  ASSERT_TRUE(holds(1));
  const millis age_ms = held[0].age_ms();
  EXPECT_GT(age_ms, 0);
  EXPECT_LE(age_ms, events.now_ms() - before_sending_ms);
}

TEST_F(HttpServer, AHandlerThatThrowsCostsOneRequest) {
  start();
  EXPECT_THAT(client_that_sent(get("/v1/throw")).receive_all(), StartsWith("HTTP/1.1 500"));
  EXPECT_THAT(client_that_sent("POST /a HTTP/1.0\r\nContent-Length: 1\r\n\r\nb").receive_all(),
              EndsWith("|b>"));
  EXPECT_THAT(bodies, ElementsAre("", "b"));
}

TEST_F(HttpServer, ListensOnBothFamiliesAtTheIpv6Wildcard) {
  try {
    io::listen_on("[::1]:0");
  } catch (const std::exception&) {
    GTEST_SKIP() << "this host has no IPv6";
  }
  const http_server both(events, {.listen = "[::]:0"}, std::bind_front(&server_fixture::handle, this));
  for (const std::string_view host : {"[::1]", "127.0.0.1"}) {
    http_connection connection(events, fmt::format("http://{}:{}", host, both.port()));
    EXPECT_EQ(ask(connection, {.target = "/a"}).status, 200) << host;
  }
}

TEST_F(HttpServer, SaysWhyItCannotListen) {
  start();
  EXPECT_THAT([&] { http_server(events, {.listen = address}, {}); },
              ::testing::ThrowsMessage<std::exception>(AllOf(HasSubstr(address), HasSubstr("in use"))));
}

}  // namespace
}  // namespace touchline::http
