#include "http/server_fixture.h"
#include "util/json.h"

namespace touchline::http {
namespace {

using harness::count_of;
using harness::run_for;
using ::testing::AllOf;
using ::testing::EndsWith;
using ::testing::HasSubstr;
using ::testing::Not;

struct ResponseBody : server_fixture {
  raw_client held_client(std::string_view request_line = "GET /v1/hold HTTP/1.1") {
    held.clear();
    auto client = client_that_sent(fmt::format("{}\r\n\r\n", request_line));
    holds(1);
    return client;
  }

  std::vector<shared_bytes> parts{share("two"), share(""), share("three")};
};

TEST_F(ResponseBody, EveryErrorForbidsCachingOnce) {
  start();
  for (const std::string_view headers : {std::string_view(), no_store}) {
    auto client = held_client();
    held.at(0).problem_with(404, "not yet", util::json{{"edges", {"a"}}}, headers);
    const std::string sent = client.receive_until(R"("edges":["a"]})");
    EXPECT_EQ(count_of(no_store, sent), 1);
  }
  EXPECT_EQ(count_of(no_store, client_that_sent("nonsense\r\n\r\n").receive_all()), 1);
  EXPECT_EQ(count_of(no_store, client_that_sent("GET /a HTTP/1.0\r\n\r\n").receive_all()), 0);
}

TEST_F(ResponseBody, MayBeAChainOfAnyLength) {
  std::string expected = "one";
  parts.clear();
  for (std::size_t i = 0; i < 100; ++i) {
    expected += *parts.emplace_back(share(large->substr(i, i * 1000)));
  }
  for (const std::size_t threads : {1, 2}) {
    start({.write_threads = threads});
    auto client = held_client("GET /v1/hold HTTP/1.0");
    held.at(0).respond({.body = "one", .chain = parts});
    const std::string sent = client.receive_all();
    EXPECT_TRUE(sent.ends_with("\r\n\r\n" + expected));
    EXPECT_NE(sent.find(fmt::format("Content-Length: {}\r\n", expected.size())), std::string::npos);
  }
}

TEST_F(ResponseBody, IsStreamedAChunkAtATimeAndKeepsItsConnection) {
  start();
  auto client = held_client();
  held.at(0).begin({.body = "one"});
  EXPECT_THAT(client.receive_until("one\r\n"), AllOf(HasSubstr("chunked"), Not(HasSubstr("Content-Length"))));
  held[0].append({});
  held[0].append(parts);
  held[0].finish();
  EXPECT_FALSE(held[0].open());
  client.send("GET /next HTTP/1.0\r\n\r\n");
  EXPECT_THAT(client.receive_all(), HasSubstr("\r\n\r\n3\r\none\r\n8\r\ntwothree\r\n0\r\n\r\nHTTP/1.1 200"));
}

TEST_F(ResponseBody, IsStreamedWithoutChunksToAnOldProxyAndNotAtAllForHead) {
  start();
  for (const auto& [line, ending] : {std::pair("GET /v1/hold HTTP/1.0", "\r\n\r\nonetwothree"),
                                     std::pair("HEAD /v1/hold HTTP/1.0", "close\r\n\r\n")}) {
    auto client = held_client(line);
    held.at(0).begin({.body = "one"});
    held[0].finish(parts);
    EXPECT_THAT(client.receive_all(), AllOf(Not(HasSubstr("chunked")), EndsWith(ending)));
  }
}

TEST_F(ResponseBody, ThatIsAbortedOrForgottenDoesNotLookComplete) {
  start({.hold_timeout_ms = 500});
  for (const bool aborted : {true, false}) {
    held.clear();
    int status = -1;
    http_connection connection(events, "http://" + address);
    connection.send({.target = "/v1/hold", .timeout_ms = 60'000},
                    [&](const client_response& whole) { status = whole.status; });
    ASSERT_TRUE(holds(1));
    held[0].begin({.body = "one"});
    ASSERT_TRUE(run_until(events, [&] { return connection.first_input_ms() > 0; }));
    if (aborted) {
      held[0].abort();
    }
    EXPECT_TRUE(run_until(events, [&] { return status == 0; }));
  }
}

TEST_F(ResponseBody, AProducerCanWaitForASlowClient) {
  start();
  auto client = held_client("GET /v1/hold HTTP/1.0");
  int appended = 0;
  std::function<void()> produce = [&] {
    if (++appended == 3) {
      held[0].finish(parts);
      return;
    }
    held[0].append({&large, 1});
    held[0].when_drained(produce);
  };
  held.at(0).begin({});
  held[0].when_drained(produce);
  run_for(events, 50);
  EXPECT_EQ(appended, 1);
  EXPECT_TRUE(client.receive_all().ends_with(*large + *large + "twothree"));
}

TEST_F(ResponseBody, AStreamEndsWhenItsClientGoesOrFallsFarBehind) {
  start();
  auto gone = held_client();
  held.at(0).begin({});
  gone.close();
  EXPECT_TRUE(run_until(events, [&] { return !held[0].open(); }));
  auto stalled = held_client();
  held.at(0).begin({});
  for (int i = 0; i < 5; ++i) {
    held[0].append({&large, 1});
  }
  EXPECT_FALSE(held[0].open());
}

TEST_F(ResponseBody, ThatOnlyTheKernelHoldsIsStillReportedAsUnsent) {
  start();
  auto client = held_client();
  const shared_bytes segment = share(std::string(500'000, 'x') + "end");
  held.at(0).respond({.tail = segment});
  ASSERT_TRUE(run_until(events, [&] { return server->drain().median_ms >= 200; }));
  EXPECT_GT(server->drain().unsent_bytes, segment->size() / 2);
  EXPECT_LE(server->drain().unsent_bytes, server->drain().total_bytes);
  client.receive_until("xend");
  ASSERT_TRUE(run_until(events, [&] { return server->drain().unsent_bytes == 0; }));
  EXPECT_EQ(server->drain().blocked_connections, 0);
  EXPECT_TRUE(run_until(events, [&] { return server->drain().samples == 0; }));
}

TEST_F(ResponseBody, AClientThatStopsReadingIsNotTakenForAFullLink) {
  start();
  auto client = held_client();
  held.at(0).respond({.tail = share(std::string(2'000'000, 'x') + "end")});
  ASSERT_TRUE(run_until(events, [&] { return server->drain().samples == 1; }));
  EXPECT_TRUE(run_until(events, [&] { return server->drain().samples == 0; }));
  client.receive_until("xend");
  EXPECT_EQ(server->drain().median_ms, 0);
}

}  // namespace
}  // namespace touchline::http
