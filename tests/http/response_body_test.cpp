#include "http/server_fixture.h"
#include "util/json.h"

namespace touchline::http {
namespace {

using harness::count_of;

struct ResponseBody : server_fixture {
  raw_client held_client(std::string_view request_line = "GET /v1/hold HTTP/1.1") {
    held.clear();
    auto client = client_that_sent(fmt::format("{}\r\nHost: a\r\n\r\n", request_line));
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
  start();
  auto client = held_client("GET /v1/hold HTTP/1.0");
  held.at(0).respond({.body = "one", .chain = parts});
  const std::string sent = client.receive_all();
  EXPECT_TRUE(sent.ends_with("\r\n\r\n" + expected));
  EXPECT_NE(sent.find(fmt::format("Content-Length: {}\r\n", expected.size())), std::string::npos);
}

TEST_F(ResponseBody, ThatOnlyTheKernelHoldsIsStillReportedAsUnsent) {
  start();
  auto client = held_client();
  const shared_bytes segment = share(std::string(500'000, 'x').append("end"));
  held.at(0).respond({.tail = segment, .traffic = traffic_class::video});
  ASSERT_TRUE(run_until(events, [&] { return server->window().downloads().median_ms >= 200; }));
  EXPECT_GT(server->window().downloads().unacknowledged_bytes, segment->size() / 2);
  EXPECT_LE(server->window().downloads().unacknowledged_bytes, server->window().stats().bytes);
  client.receive_until("xend");
  ASSERT_TRUE(run_until(events, [&] { return server->window().downloads().unacknowledged_bytes == 0; }));
  EXPECT_TRUE(run_until(events, [&] { return server->window().downloads().samples == 0; }));
}

TEST_F(ResponseBody, AClientThatStopsReadingIsNotTakenForAFullLink) {
  start();
  auto client = held_client();
  held.at(0).respond(
      {.tail = share(std::string(2'000'000, 'x').append("end")), .traffic = traffic_class::video});
  ASSERT_TRUE(run_until(events, [&] { return server->window().downloads().samples == 1; }));
  EXPECT_TRUE(run_until(events, [&] { return server->window().downloads().samples == 0; }));
  client.receive_until("xend");
  EXPECT_EQ(server->window().downloads().median_ms, 0);
}

}  // namespace
}  // namespace touchline::http
