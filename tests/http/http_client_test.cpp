#include <deque>

#include "http/server_fixture.h"

namespace touchline::http {
namespace {

using harness::run_for;
using harness::run_until;
using ::testing::HasSubstr;

struct HttpClient : server_fixture {
  /// What a connection makes of a server that sends these bytes and closes.
  fetched answered_with(std::string_view bytes) {
    const io::unique_fd door = io::listen_on("127.0.0.1:0");
    http_connection connection(events,
                               fmt::format("http://127.0.0.1:{}", io::local_address(door.get()).port()));
    io::unique_fd accepted;
    events.after(20, [&] {
      accepted = io::unique_fd(accept(door.get(), nullptr, nullptr));
      send(accepted.get(), bytes.data(), bytes.size(), 0);
      shutdown(accepted.get(), SHUT_WR);
    });
    return ask(connection, {.target = "/"});
  }
};

TEST_F(HttpClient, DialsAgainBeforeTcpWouldRepeatALostSyn) {
  // A full backlog drops SYNs.
  const io::unique_fd door = io::listen_on("127.0.0.1:0");
  ASSERT_EQ(listen(door.get(), 0), 0);
  const io::socket_address address = io::local_address(door.get());
  const io::unique_fd filler = io::start_connect(address, "");
  http_connection connection(events, fmt::format("http://127.0.0.1:{}", address.port()));
  std::vector<io::unique_fd> accepted;
  util::timer doorman(events);
  doorman.every(50, [&] {
    if (io::unique_fd caller(accept(door.get(), nullptr, nullptr)); caller) {
      constexpr std::string_view answer = "HTTP/1.1 204 No Content\r\n\r\n";
      send(caller.get(), answer.data(), answer.size(), 0);
      accepted.push_back(std::move(caller));
    }
  });
  EXPECT_EQ(ask(connection, {.target = "/", .timeout_ms = 950}).status, 204);
}

TEST(SplitUrl, SeparatesOriginFromTarget) {
  EXPECT_EQ(split_url("http://a:1/b?c").origin, "http://a:1");
  EXPECT_EQ(split_url("http://a:1/b?c#d").target, "/b?c");
  EXPECT_EQ(split_url("https://[::1]:2").target, "/");
  EXPECT_EQ(split_url("http://a?q").target, "/?q");
  EXPECT_EQ(split_url("ftp://a/b").origin, "");
  EXPECT_EQ(split_url("http:///b").origin, "");
}

TEST_F(HttpClient, SendsAndReceivesLargeBodiesOnOneConnection) {
  start({.max_connections = 1, .max_body_bytes = large->size()});
  http_connection connection(events, "http://" + address);
  EXPECT_EQ(ask(connection, {.verb = "POST", .target = "/a", .body = "x"}).body, "</a|x>");
  EXPECT_TRUE(ask(connection, {.verb = "PUT", .target = "/v1/large", .body = *large}).body ==
              "head" + *large);
  EXPECT_TRUE(bodies.back() == *large);
  EXPECT_EQ(ask(connection, {.verb = "HEAD", .target = "/v1/large"}).body, "");
  EXPECT_EQ(ask(connection, {.target = "/b"}).body, "</b|>");
}

TEST_F(HttpClient, ARequestThatIsPipelinedBehindAStandbyEndsItAndGetsItsOwnAnswer) {
  start({});
  http_connection connection(events, "http://" + address);
  const auto unwanted = [](const client_response&) { ADD_FAILURE(); };
  connection.send({.target = "/v1/held-standby"}, unwanted);
  run_until(events, [&] { return held.size() == 1; });
  EXPECT_EQ(ask(connection, {.target = "/a", .pipelined = true}).body, "</a|>");
  EXPECT_FALSE(held.at(0).open());

  connection.send({.target = "/v1/held-standby"}, unwanted);  // these three come in one read
  connection.send({.target = "/v1/held-standby", .pipelined = true}, unwanted);
  EXPECT_EQ(ask(connection, {.target = "/b", .pipelined = true}).body, "</b|>");
  EXPECT_EQ(server->connections_accepted(), 1);
}

TEST_F(HttpClient, StandbysAreKeptWhileThereIsRoomAndNeverKeepAnotherCallerOut) {
  start({.max_connections = 4});
  std::deque<http_connection> viewers;
  const auto watch = [&] {
    return ask(viewers.emplace_back(events, "http://" + address), {.target = "/a"}).status;
  };
  const std::string_view standby = "GET /v1/standby HTTP/1.1\r\nHost: a\r\n\r\n";
  auto in_use = client_that_sent(standby);
  in_use.send("GET /hedge HTTP/1.1\r\nHost: a\r\n\r\n");
  in_use.receive_until("</hedge|>");
  auto idle = client_that_sent(standby);
  idle.receive_until("204");
  auto older = client_that_sent("GET /v1/held-standby HTTP/1.1\r\nHost: a\r\n\r\n");
  ASSERT_TRUE(holds(1));
  auto newer = client_that_sent("GET /v1/held-standby HTTP/1.1\r\nHost: a\r\n\r\n");
  ASSERT_TRUE(holds(2));

  EXPECT_EQ(watch(), 200);
  EXPECT_THAT(newer.receive_all(), ::testing::ContainsRegex("^HTTP/1.1 204 .*Connection: close"));
  EXPECT_TRUE(held[0].open() && !held[1].open() && !idle.drain());
  EXPECT_EQ(watch(), 200);
  EXPECT_EQ(watch(), 200);
  EXPECT_TRUE(run_until(events, [&] { return older.drain() && idle.drain(); }));
  EXPECT_EQ(watch(), 503);
  EXPECT_FALSE(in_use.drain());
}

TEST_F(HttpClient, AResponseExposesItsOwnHeadersToBrowsers) {
  start();
  auto client = client_that_sent("GET /v1/hold HTTP/1.1\r\nHost: a\r\n\r\n");
  ASSERT_TRUE(holds(1));
  held[0].respond(
      {.status = 307, .headers = "Touchline-Acked: 1\r\nLocation: /b\r\nAge: 1\r\nTouchline-Stay: 0\r\n"});
  EXPECT_THAT(client.receive_until("\r\n\r\n"),
              ::testing::HasSubstr(
                  "Expose-Headers: Touchline-Arrived, Touchline-Acked, Location, Touchline-Stay\r\n"));
}

TEST_F(HttpClient, LooksUpNames) {
  start();
  http_connection connection(events, fmt::format("http://localhost:{}", server->port()));
  EXPECT_EQ(ask(connection, {.target = "/a"}).body, "</a|>");
}

TEST_F(HttpClient, SaysWhyThereWasNoAnswer) {
  start();
  http_connection connection(events, "http://" + address);
  EXPECT_EQ(ask(connection, {.target = "/v1/hold", .timeout_ms = 50}).body, "timed out");
  EXPECT_EQ(ask(connection, {.target = "/again"}).status, 200);
  server.reset();
  run_for(events, 20);
  EXPECT_THAT(ask(connection, {.target = "/"}).body, HasSubstr("refused"));
  EXPECT_THAT(fetch("https://" + address, {}).body, HasSubstr("refused"));
  EXPECT_THAT(fetch("localhost:80", {}).body, HasSubstr("must start with http://"));
}

TEST_F(HttpClient, ReadsEveryWayOfEndingABody) {
  EXPECT_EQ(answered_with("HTTP/1.1 200 OK\r\n\r\nto the end").body, "to the end");
  EXPECT_EQ(answered_with("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n0\r\n\r\n").body,
            "ab");
  EXPECT_EQ(answered_with("HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 204 No Content\r\n\r\n").status, 204);
  EXPECT_EQ(answered_with("HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\ncut").status, 0);
  EXPECT_EQ(answered_with("SSH-2.0\r\n\r\n").status, 0);
}

TEST_F(HttpClient, TheCallbackMayDestroyItsConnection) {
  start();
  auto connection = std::make_unique<http_connection>(events, "http://" + address);
  std::string seen;
  connection->send({.target = "/a"}, [&](const client_response& answer) {
    connection.reset();
    seen = std::string(answer.header("content-type")) + std::string(answer.body);
  });
  ASSERT_TRUE(run_until(events, [&] { return !connection; }));
  EXPECT_EQ(seen, "text/plain</a|>");
}

TEST_F(HttpClient, APausedConnectionHearsNothingUntilItResumes) {
  start();
  http_connection connection(events, "http://" + address);
  connection.pause_reading(true);
  connection.send({.target = "/a"}, [](const client_response& answer) { EXPECT_EQ(answer.status, 200); });
  ASSERT_TRUE(run_until(events, [&] { return !bodies.empty(); }));
  run_for(events, 30);
  EXPECT_TRUE(connection.busy());
  connection.pause_reading(false);
  EXPECT_TRUE(run_until(events, [&] { return !connection.busy(); }));
}

TEST_F(HttpClient, ThePoolRunsRequestsAtOnceAndReusesConnections) {
  start({.max_connections = 20});
  http_client pool(events);
  std::size_t answered = 0;
  for (const std::size_t total : {20, 40}) {
    for (int i = 0; i < 20; ++i) {
      pool.send("http://" + address, {.target = "/v1/hold"},
                [&](const client_response& answer) { answered += answer.status == 200 ? 1 : 0; });
    }
    ASSERT_TRUE(holds(total));
    for (const response_handle& each : held) {
      each.json(200, "{}");
    }
    ASSERT_TRUE(run_until(events, [&] { return answered == total; }));
  }
}

}  // namespace
}  // namespace touchline::http
