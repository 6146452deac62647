#include <sys/resource.h>
#include <unistd.h>

#include "http/server_fixture.h"
#include "util/metrics.h"

namespace touchline::http {
namespace {

using harness::run_for;
using harness::run_until;
using ::testing::AllOf;
using ::testing::HasSubstr;
using ::testing::StartsWith;

using HttpLimits = server_fixture;

auto is_problem(int status, const std::string& detail = "detail") {
  return AllOf(StartsWith(fmt::format("HTTP/1.1 {}", status)), HasSubstr("application/problem+json"),
               HasSubstr("Access-Control-Allow-Origin: *"), HasSubstr(detail));
}

double refusals(const std::string& reason) {
  return util::counter("touchline_http_refusals_total", "", {{"reason", reason}}).Value();
}

TEST_F(HttpLimits, RefusesWhatIsNotHttpOrCouldBeReadTwoWays) {
  start();
  for (const std::string_view bytes : {
           "\x16\x03\x01 hello\r\n\r\n",
           "GET /v1/a HTTP/1.1\r\nHost: a\r\nA: b\r\n folded\r\n\r\n",
           "PUT /v1/a HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\nab",
           "PUT /v1/a HTTP/1.1\r\nHost:a\r\nContent-Length:1\r\nTransfer-Encoding:chunked\r\n\r\n0\r\n\r\n",
           "PUT /v1/a HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: gzip\r\n\r\n",
           "PUT /v1/a HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n",
       }) {
    EXPECT_THAT(client_that_sent(bytes).receive_all(), is_problem(400)) << bytes;
  }
  EXPECT_TRUE(bodies.empty());
}

TEST_F(HttpLimits, RefusesALargeHeadOrBodyWithoutWaitingForIt) {
  start({.max_body_bytes = 100});
  EXPECT_THAT(client_that_sent("GET /" + std::string(20'000, 'a')).receive_all(), is_problem(431, "16384"));
  EXPECT_THAT(client_that_sent("PUT /v1/a HTTP/1.1\r\nHost: a\r\nContent-Length: 101\r\n\r\n").receive_all(),
              is_problem(413, "100 bytes"));
  EXPECT_THAT(client_that_sent("PUT /v1/a HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n65\r\n")
                  .receive_all(),
              is_problem(413));
  EXPECT_THAT(client_that_sent("PUT /a HTTP/1.0\r\nContent-Length: 100\r\n\r\n" + std::string(100, 'b'))
                  .receive_all(),
              StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpLimits, AClientThatInsistsOnSendingItsLargeBodyStillHearsTheRefusal) {
  start();
  http_connection connection(events, "http://" + address);
  EXPECT_EQ(ask(connection, {.verb = "PUT", .target = "/v1/a", .body = *large}).status, 413);
}

TEST_F(HttpLimits, TimesOutASlowRequestAnIdleConnectionAndAForgottenAnswer) {
  start({.idle_timeout_ms = 300, .request_timeout_ms = 300, .hold_timeout_ms = 300});
  EXPECT_THAT(client_that_sent("GET /v1/a HTTP/1.1\r\nHost: a\r\nA:").receive_all(), is_problem(408));
  EXPECT_THAT(client_that_sent("GET /v1/hold HTTP/1.1\r\nHost: a\r\n\r\n").receive_all(),
              is_problem(503, "Retry-After"));
  EXPECT_FALSE(held.at(0).open());
  auto silent = client_that_sent("");
  auto idle = client_that_sent("GET /a HTTP/1.1\r\nHost: a\r\n\r\n");
  EXPECT_TRUE(run_until(events, [&] { return silent.drain() && idle.drain(); }));
}

TEST_F(HttpLimits, AClientThatDoesNotReadGetsOneAnswerQueuedAndIsDropped) {
  start({.write_timeout_ms = 200});
  const double before = refusals("slow_reader");
  auto client =
      client_that_sent("GET /v1/large HTTP/1.1\r\nHost: a\r\n\r\nGET /next HTTP/1.1\r\nHost: a\r\n\r\n");
  EXPECT_TRUE(run_until(events, [&] { return refusals("slow_reader") > before; }));
  EXPECT_EQ(bodies.size(), 1);
}

TEST_F(HttpLimits, BoundsAllBuffersTogetherAndRecovers) {
  start({.max_body_bytes = 1 << 20, .max_buffered_bytes = 150'000});
  const std::string unfinished =
      "PUT /v1/a HTTP/1.0\r\nContent-Length: 100001\r\n\r\n" + std::string(100'000, 'x');
  auto first = client_that_sent(unfinished);
  run_for(events, 100);
  EXPECT_THAT(client_that_sent(unfinished).receive_all(), is_problem(503));
  EXPECT_LT(client_that_sent("GET /v1/copied HTTP/1.0\r\n\r\n").receive_all().size(), large->size());
  EXPECT_GT(client_that_sent("GET /v1/large HTTP/1.0\r\n\r\n").receive_all().size(), large->size());
  first.send("x");
  EXPECT_THAT(first.receive_all().substr(0, 20), StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(client_that_sent(unfinished + "x").receive_all().substr(0, 20), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpLimits, ASharedBufferCountsOnceOnlyUnsentResponsesKeepItAlive) {
  start({.max_buffered_bytes = 20 << 20});
  const double before = refusals("out_of_buffers");
  const auto client_of = [this](const shared_bytes& buffer) {
    auto client = client_that_sent("GET /v1/hold HTTP/1.0\r\n\r\n");
    EXPECT_TRUE(holds(held.size() + 1));
    held.back().respond({.tail = buffer});
    return client;
  };
  const shared_bytes cached = share(std::string(24 << 20, 'x'));
  std::array modest{client_of(cached), client_of(large), client_of(large)};
  auto greedy = client_of(share(std::string(16 << 20, 'x')));
  large = nullptr;
  ASSERT_TRUE(run_until(events, [&] { return refusals("out_of_buffers") > before; }));
  EXPECT_LT(greedy.receive_all().size(), 16 << 20);
  for (raw_client& each : modest) {
    EXPECT_GT(each.receive_all().size(), 12 << 20);
  }
  EXPECT_EQ(refusals("out_of_buffers"), before + 1);
}

TEST_F(HttpLimits, AClientThatReadsNothingGoesSoonerOnceOverHalfOfTheBuffersAreTaken) {
  start({.max_buffered_bytes = 40 << 20, .write_timeout_ms = 8000});
  const double before = refusals("slow_reader");
  const auto client_of_its_own_buffer = [this] {
    auto client = client_that_sent("GET /v1/hold HTTP/1.0\r\n\r\n");
    EXPECT_TRUE(holds(held.size() + 1));
    held.back().respond({.tail = share(std::string(16 << 20, 'x'))});
    return client;
  };
  auto first = client_of_its_own_buffer();
  run_for(events, 2500);
  EXPECT_EQ(refusals("slow_reader"), before);
  auto second = client_of_its_own_buffer();
  const millis from_ms = events.running_ms();
  ASSERT_TRUE(run_until(events, [&] { return refusals("slow_reader") > before; }));
  EXPECT_LT(events.running_ms() - from_ms, 5000);
}

TEST_F(HttpLimits, RefusesConnectionsBeyondItsLimitUntilOneCloses) {
  start({.max_connections = 1});
  auto first = client_that_sent("GET /v1/hold HTTP/1.1\r\nHost: a\r\n\r\n");
  ASSERT_TRUE(holds(1));
  EXPECT_THAT(client_that_sent("GET /v1/a HTTP/1.1\r\nHost: a\r\n\r\n").receive_all(), is_problem(503));
  first.close();
  ASSERT_TRUE(run_until(events, [&] { return !held[0].open(); }));
  EXPECT_THAT(client_that_sent("GET /a HTTP/1.0\r\n\r\n").receive_all(), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpLimits, SurvivesRunningOutOfFiles) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "the sanitizers' own checks need spare descriptors";
#endif
  start();
  rlimit few_files{};
  getrlimit(RLIMIT_NOFILE, &few_files);
  const rlimit usual = std::exchange(few_files, {256, few_files.rlim_max});
  setrlimit(RLIMIT_NOFILE, &few_files);
  auto unlucky = client_that_sent("GET /v1/a HTTP/1.1\r\nHost: a\r\n\r\n");
  std::vector<io::unique_fd> hoard;
  do {
    hoard.emplace_back(dup(STDERR_FILENO));
  } while (hoard.back());
  const std::string answer = unlucky.receive_all();
  hoard.clear();
  setrlimit(RLIMIT_NOFILE, &usual);
  EXPECT_THAT(answer, is_problem(503));
  EXPECT_THAT(client_that_sent("GET /a HTTP/1.0\r\n\r\n").receive_all(), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpLimits, TimersKeepTheirTurnBetweenCostlyRequests) {
  start();
  std::vector<harness::raw_client> clients;
  clients.reserve(30);
  for (int i = 0; i < 30; ++i) {
    clients.push_back(client_that_sent("GET /v1/costly HTTP/1.1\r\nHost: a\r\n\r\n"));
  }
  while (bodies.size() < clients.size()) {
    const std::size_t before = bodies.size();
    run_for(events, 0);
    ASSERT_LE(bodies.size() - before, 1);
  }
}

TEST_F(HttpLimits, TimersKeepTheirTurnUnderAFloodOfRequests) {
  start();
  std::string requests;
  for (int i = 0; i < 100; ++i) {
    requests += "GET /a HTTP/1.1\r\nHost: a\r\n\r\n";
  }
  std::vector<harness::raw_client> clients;
  clients.reserve(200);
  for (int i = 0; i < 200; ++i) {
    clients.push_back(client_that_sent(requests));
  }

  std::size_t max_per_turn = 0;
  while (bodies.size() < 20'000) {
    const std::size_t before = bodies.size();
    run_for(events, 0);
    max_per_turn = std::max(max_per_turn, bodies.size() - before);
  }
  EXPECT_LE(max_per_turn, 1024);
}

}  // namespace
}  // namespace touchline::http
