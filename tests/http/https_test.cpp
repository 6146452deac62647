#include <deque>

#include "http/https_fixture.h"
#include "io/poller.h"
#include "util/files.h"
#include "util/metrics.h"

namespace touchline::http {
namespace {

using harness::run_until;
using ::testing::AllOf;
using ::testing::HasSubstr;

double reloads(const std::string& result) {
  return util::counter("touchline_certificate_reloads_total", "", {{"result", result}}).Value();
}

using Https = https_fixture;

TEST_F(Https, CarriesSmallAndLargeBodiesBothWays) {
  http_connection connection(events, origin, {.tls = make_tls_client(certificate_file)});
  EXPECT_EQ(ask(connection, {.target = "/a"}).body, "</a|>");
  EXPECT_TRUE(ask(connection, {.verb = "PUT", .target = "/v1/large", .body = *large}).body ==
              "head" + *large);
  EXPECT_TRUE(bodies.back() == *large);
  EXPECT_TRUE(ask(connection, {.target = "/v1/copied", .headers = "Connection: close\r\n"}).body == *large);
}

TEST_F(Https, SendsNoPacketJustToAcknowledgeAClientHello) {
  // The kernel holds an acknowledgement for 40 ms, and a busy host may keep this thread waiting for longer.
  bool held = false;
  for (int attempt = 0; attempt < 50 && !held; ++attempt) {
    tls_client client(events, address);
    client.send_hello();
    held = io::unacknowledged_bytes(client.fd()) > 0;
    EXPECT_TRUE(client.get());
  }
  EXPECT_TRUE(held);
}

TEST_F(Https, TheClientChecksTheAuthorityAndTheName) {
  http_connection untrusting(events, origin);
  EXPECT_THAT(ask(untrusting, {.target = "/a"}).body, HasSubstr("self-signed"));
  http_connection by_number(events, "https://" + address, {.tls = make_tls_client(certificate_file)});
  EXPECT_THAT(ask(by_number, {.target = "/a"}).body, HasSubstr("mismatch"));
  http_connection plain(events, "http://" + address);
  EXPECT_EQ(ask(plain, {.target = "/a"}).status, 400);
  EXPECT_TRUE(bodies.empty());
}

TEST_F(Https, HangsUpOnWhatIsNotTlsWithoutWaitingForATimeout) {
  start({.request_timeout_ms = 600'000, .certificate_file = certificate_file, .key_file = key_file});
  auto plain = client_that_sent("GET / HTTP/1.1\r\nHost: a\r\n\r\n");
  EXPECT_TRUE(run_until(events, [&] { return plain.drain(); }, 5000));
}

TEST_F(Https, ANewCertificateServesNewConnectionsAndDropsNoOldOne) {
  http_connection old(events, origin, {.tls = make_tls_client(certificate_file)});
  ASSERT_EQ(ask(old, {.target = "/a"}).status, 200);
  const double before = reloads("loaded");
  write_self_signed(certificate_file, key_file);
  ASSERT_TRUE(run_until(events, [&] { return reloads("loaded") > before; }));
  EXPECT_EQ(ask(old, {.target = "/a"}).status, 200);
  http_connection fresh(events, origin, {.tls = make_tls_client(certificate_file)});
  EXPECT_EQ(ask(fresh, {.target = "/a"}).status, 200);
}

TEST_F(Https, ABrokenCertificateIsRefusedAtStartAndIgnoredLater) {
  const auto trust = make_tls_client(certificate_file);
  const double before = reloads("refused");
  util::write_file(key_file, "not a key");
  ASSERT_TRUE(run_until(events, [&] { return reloads("refused") > before; }));
  http_connection fresh(events, origin, {.tls = trust});
  EXPECT_EQ(ask(fresh, {.target = "/a"}).status, 200);
  const http_server_options broken{
      .listen = "127.0.0.1:0", .certificate_file = certificate_file, .key_file = key_file};
  EXPECT_THAT([&] { http_server(events, broken, {}); },
              ::testing::ThrowsMessage<std::exception>(HasSubstr(key_file)));
}

TEST_F(Https, PlainHttpIsToldToUseHttps) {
  for (const std::string_view verb : {"GET", "PUT", "DELETE", "OPTIONS"}) {
    EXPECT_THAT(client_that_sent(fmt::format("{} /v1/a HTTP/1.1\r\nHost: a\r\n\r\n", verb)).receive_all(),
                AllOf(HasSubstr("HTTP/1.1 400"), HasSubstr("https://")));
  }
}

TEST_F(Https, AnEncoderThatClosesWithoutReadingLosesNoUploadToASlowServer) {
  const std::string segment = large->substr(0, 600'000);
  tls_client encoder(events, address);
  io::set_option(encoder.fd(), SOL_SOCKET, SO_SNDBUF, 1 << 20);
  encoder.finish_handshake();
  harness::run_for(events, 20);
  encoder.send(fmt::format("PUT /v1/hold HTTP/1.1\r\nHost: a\r\nContent-Length: {}\r\n\r\n{}", segment.size(),
                           segment));
  encoder.close();
  ASSERT_TRUE(run_until(events, [&] { return held.size() == 1; }, 5000));
  EXPECT_TRUE(bodies.at(0) == segment);
}

TEST_F(Https, ASessionResumesAtAnyServerThatHasTheSameSecret) {
  const auto start_with = [&](const std::string& secret) {
    start({.certificate_file = certificate_file, .key_file = key_file, .ticket_secrets = [secret] {
             return std::vector{secret};
           }});
  };
  start_with("ours");
  tls_client first(events, address);
  ASSERT_TRUE(first.get());
  const std::string ticket = first.ticket();
  for (const std::string secret : {"theirs", "ours"}) {
    start_with(secret);
    tls_client next(events, address);
    next.resume(first);
    ASSERT_TRUE(next.get());
    EXPECT_EQ(next.resumed(), secret == "ours");
    EXPECT_NE(next.ticket(), ticket);  // a browser uses each only once
  }
}

TEST_F(Https, ATicketWaitsForOthersHandshakesAndFollowsALaterRequest) {
  std::deque<tls_client> newcomers;
  for (int i = 0; i < 20; ++i) {
    newcomers.emplace_back(events, address);
  }
  tls_client first(events, address);
  first.finish_handshake();
  first.send("GET /a HTTP/1.1\r\nHost: a\r\n\r\n");
  std::ranges::for_each(newcomers, &tls_client::send_hello);
  ASSERT_TRUE(first.read_some());
  EXPECT_EQ(first.ticket(), "");
  std::ranges::for_each(newcomers, &tls_client::finish_handshake);
  ASSERT_TRUE(first.get());
  EXPECT_NE(first.ticket(), "");
}

TEST_F(Https, AStandbyIsServedAndGetsNoTicket) {
  tls_client standby(events, address);
  standby.finish_handshake();
  standby.send("GET /v1/held-standby HTTP/1.1\r\nHost: a\r\n\r\n");
  ASSERT_TRUE(holds(1));
  held[0].respond({.status = 204});
  ASSERT_TRUE(standby.read_some());
  ASSERT_TRUE(standby.get());
  EXPECT_EQ(standby.ticket(), "");
}

TEST_F(Https, TheClientResumesAfterABrokenConnectionButOnlyWhereItsCertificateIsValid) {
  const http_client_options viewer{.tls = make_tls_client(certificate_file),
                                   .tls_sessions = make_tls_session_cache()};
  const auto status_at_new_server = [&](const std::string& host) {
    start({.certificate_file = certificate_file, .key_file = key_file, .ticket_secrets = [] {
             return std::vector<std::string>{"ours"};
           }});
    http_connection connection(events, fmt::format("https://{}:{}", host, server->port()), viewer);
    return ask(connection, {.target = "/a"}).status;
  };
  ASSERT_EQ(status_at_new_server("localhost"), 200);
  write_self_signed(certificate_file, key_file);  // from now on a full handshake is not trusted
  EXPECT_EQ(status_at_new_server("localhost"), 200);
  EXPECT_EQ(status_at_new_server("localhost"), 200);
  EXPECT_EQ(status_at_new_server("127.0.0.1"), 0);
}

TEST_F(Https, AViewerWhoIsWatchingGoesBeforeHandshakesThatCameFirst) {
  http_connection watching(events, origin, {.tls = make_tls_client(certificate_file)});
  ASSERT_EQ(ask(watching, {.target = "/a"}).status, 200);
  std::deque<tls_client> newcomers;
  for (int i = 0; i < 100; ++i) {
    newcomers.emplace_back(events, address);
  }
  ASSERT_TRUE(tls_client(events, address).get());  // so all have been accepted
  for (auto& newcomer : newcomers) {
    newcomer.send_hello();
  }
  watching.send({.target = "/v1/hold"}, [](const client_response&) {});
  while (held.empty()) {
    harness::run_for(events, 0);
  }
  pollfd last{.fd = newcomers.back().fd(), .events = POLLIN};
  EXPECT_EQ(poll(&last, 1, 0), 0);
  EXPECT_TRUE(newcomers.back().get());
}

TEST_F(Https, AClientThatLeavesBeforeItsHandshakeCostsOnlyItsConnection) {
  tls_client impatient(events, address);
  impatient.send_hello();
  impatient.close();
  EXPECT_TRUE(tls_client(events, address).get());
}

TEST_F(Https, ACrowdsHellosAreAnsweredAndSessionsResume) {
  tls_client first(events, address);
  ASSERT_TRUE(first.get());
  std::deque<tls_client> crowd;
  for (int i = 0; i < 100; ++i) {
    crowd.emplace_back(events, address).send_hello();
  }
  EXPECT_TRUE(std::ranges::all_of(crowd, &tls_client::get));
  tls_client again(events, address);
  again.resume(first);
  ASSERT_TRUE(again.get());
  EXPECT_TRUE(again.resumed());
}

TEST_F(Https, WhatIsNoHelloIsRefused) {
  http_connection plain(events, "http://" + address);
  EXPECT_EQ(ask(plain, {.target = "/a"}).status, 400);
  auto garbled = client_that_sent(std::string("\x16\x03\x01\x00\x08\x01\x00\x00\x04garb", 13));
  EXPECT_TRUE(run_until(events, [&] { return garbled.drain(); }, 5000));
}

TEST_F(Https, TheWaitOfNewCallersIncludesThatOfHellosWhoseConnectionsHaveBeenAccepted) {
  tls_client caller(events, address);
  ASSERT_TRUE(run_until(events, [this] { return server->connections_accepted() == 1; }));
  harness::run_for(events, 20);
  events.pause(util::priority_set().set(index_of(util::priority::handshakes)));
  caller.send_hello();
  ASSERT_TRUE(run_until(events, [this] {
    return events.client_poller().first_queued_ms(util::priority::handshakes).has_value();
  }));
  harness::run_for(events, 300);
  EXPECT_GE(server->accept_wait_ms(), 290);
  events.pause({});
  EXPECT_TRUE(caller.get());
  EXPECT_TRUE(run_until(events, [this] { return server->accept_wait_ms() < 290; }));
}

TEST_F(Https, SlowReadersOfSharedBuffersDoNotUseUpTheServersBudget) {
  start({.max_buffered_bytes = 10'000, .certificate_file = certificate_file, .key_file = key_file});
  http_connection slow(events, fmt::format("https://localhost:{}", server->port()),
                       {.tls = make_tls_client(certificate_file)});
  EXPECT_TRUE(ask(slow, {.target = "/v1/large", .timeout_ms = 20'000}).body == "head" + *large);
}

}  // namespace
}  // namespace touchline::http
