// Bodies that are made while they are sent, from the server's source to the client's pieces.
#include <deque>

#include "http/https_fixture.h"

namespace touchline::http {
namespace {

using ::testing::EndsWith;
using ::testing::HasSubstr;
using ::testing::Not;

struct streamed_framing : server_fixture {
  raw_client answered(std::string_view request, std::string_view first_piece = "first") {
    raw_client client = client_that_sent(request);
    EXPECT_TRUE(holds(1));
    held[0].respond({.body = first_piece, .source = source});
    return client;
  }
  void write_the_rest() {
    const std::array chain{share(" sixteen bytes")};
    source->next(events).write({.body = "of", .chain = chain});
    source->next(events).write({});
    source->next(events).write({.body = "last", .last = true});
  }
  bool is_reset(const raw_client& client) {
    return run_until(events, [watched = pollfd{.fd = client.fd()}]() mutable {
      return poll(&watched, 1, 0) == 1 && (watched.revents & POLLERR) != 0;
    });
  }

  const std::string get = "GET /v1/hold HTTP/1.1\r\nHost: a\r\n\r\n";
  const std::string get_next = "GET /next HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n";
  std::shared_ptr<manual_source> source = std::make_shared<manual_source>();
};

TEST_F(streamed_framing, each_piece_with_bytes_is_a_chunk_and_the_next_request_waits_for_the_last) {
  start();
  raw_client client = answered(get + get_next);
  EXPECT_FALSE(held[0].open());
  EXPECT_THAT(client.receive_until("first"), HasSubstr("Transfer-Encoding: chunked\r\n"));
  EXPECT_THAT(client.receive_until("first"), Not(HasSubstr("Content-Length")));
  write_the_rest();
  EXPECT_THAT(
      client.receive_all(),
      HasSubstr("\r\n\r\n5\r\nfirst\r\n10\r\nof sixteen bytes\r\n4\r\nlast\r\n0\r\n\r\nHTTP/1.1 200"));
  EXPECT_EQ(source->stops, 0);
}

TEST_F(streamed_framing, a_body_may_be_empty) {
  start();
  raw_client client = answered(get + get_next, "");
  source->next(events).write({.last = true});
  EXPECT_THAT(client.receive_all(), HasSubstr("Touchline-Acked\r\n\r\n0\r\n\r\nHTTP/1.1 200"));
}

TEST_F(streamed_framing, head_gets_no_chunk_and_stops_the_source) {
  start();
  raw_client client = answered("HEAD /v1/hold HTTP/1.1\r\nHost: a\r\n\r\n" + get_next);
  EXPECT_THAT(client.receive_all(), HasSubstr("Touchline-Acked\r\n\r\nHTTP/1.1 200"));
  EXPECT_FALSE(source->asked);
  EXPECT_EQ(source->stops, 1);
}

TEST_F(streamed_framing, http_1_0_gets_the_bare_bytes_and_a_close) {
  start();
  raw_client client = answered("GET /v1/hold HTTP/1.0\r\nConnection: keep-alive\r\n\r\n");
  write_the_rest();
  EXPECT_THAT(client.receive_all(), EndsWith("Connection: close\r\n\r\nfirstof sixteen byteslast"));
  EXPECT_THAT(client.receive_all(), Not(::testing::ContainsRegex("Transfer-Encoding|Content-Length")));
}

TEST_F(streamed_framing, so_an_abort_must_reach_it_as_a_reset) {
  start();
  const raw_client client = answered("GET /v1/hold HTTP/1.0\r\n\r\n");
  source->next(events).abort();
  EXPECT_TRUE(is_reset(client));
  EXPECT_EQ(source->stops, 0);
}

TEST_F(streamed_framing, a_client_that_has_only_finished_sending_gets_all_of_it) {
  start();
  raw_client client = answered(get);
  client.finish_sending();
  harness::run_for(events, 20);
  write_the_rest();
  EXPECT_THAT(client.receive_all(), EndsWith("first\r\n10\r\nof sixteen bytes\r\n4\r\nlast\r\n0\r\n\r\n"));
}

TEST_F(streamed_framing, a_source_that_stays_silent_is_stopped_and_no_error_enters_the_body) {
  start({.hold_timeout_ms = 300});
  raw_client client = answered(get);
  EXPECT_TRUE(is_reset(client));
  EXPECT_THAT(client.receive_all(), Not(HasSubstr("HTTP/1.1 503")));
  EXPECT_EQ(source->stops, 1);
}

TEST_F(streamed_framing, so_is_one_that_throws) {
  start();
  source->on_proceed = [] { throw std::runtime_error("planted"); };
  raw_client client = answered(get);
  EXPECT_TRUE(is_reset(client));
  EXPECT_THAT(client.receive_all(), Not(HasSubstr("HTTP/1.1 500")));
  EXPECT_EQ(source->stops, 1);
}

TEST_F(streamed_framing, so_is_one_whose_client_had_already_gone) {
  response_handle().respond({.source = source});
  EXPECT_EQ(source->stops, 1);
}

TEST_F(streamed_framing, a_stale_writer_cannot_reach_a_later_response) {
  start();
  raw_client client = answered(get + get);
  const body_writer stale = source->next(events);
  stale.write({.last = true});
  ASSERT_TRUE(holds(2));
  held[1].respond({.source = source});
  const body_writer fresh = source->next(events);
  stale.write({.body = "stale"});
  stale.abort();
  fresh.write({.body = "fresh", .last = true});
  EXPECT_THAT(client.receive_until("fresh"), HasSubstr("Touchline-Acked\r\n\r\n5\r\nfresh"));
}

/// Over TLS or not.
struct streamed_body : https_fixture, ::testing::WithParamInterface<bool> {
  struct download {
    download(io::loop& events, const std::string& origin, const http_client_options& options)
        : client(events, origin, options) {}

    http_connection client;
    std::shared_ptr<manual_source> source = std::make_shared<manual_source>();
    std::string content_type;
    std::string body;
    std::optional<int> status;
  };

  void SetUp() override {
    const bool secure = GetParam();
    write_self_signed(certificate_file, key_file);
    start({.certificate_file = secure ? certificate_file : "", .key_file = secure ? key_file : ""});
    origin = fmt::format("{}://localhost:{}", secure ? "https" : "http", server->port());
    trust.tls = make_tls_client(certificate_file);
  }

  download& begin() {
    download& made = downloads.emplace_back(events, origin, trust);
    made.client.send(
        {.target = "/v1/hold", .timeout_ms = 60'000},
        [&made](const client_response& end) {
          made.body += end.body;
          made.status = end.status;
        },
        [&made](const client_response& piece) {
          made.body += piece.body;
          made.content_type = piece.header("Content-Type");
        });
    EXPECT_TRUE(holds(downloads.size()));
    held.back().respond(
        {.content_type = "video/mp4", .source = made.source, .traffic = traffic_class::video});
    return made;
  }
  int status_of(const download& one) {
    run_until(events, [&] { return one.status.has_value(); });
    return one.status.value_or(-1);
  }

  http_client_options trust;
  std::deque<download> downloads;
  const std::array<shared_bytes, 1> large_chain{large};
};

TEST_P(streamed_body, the_client_has_each_piece_before_the_next_is_made) {
  download& one = begin();
  ASSERT_TRUE(run_until(events, [&] { return one.content_type == "video/mp4"; }));
  std::string sent;
  for (const std::size_t bytes : {1, 4000, 16'384, 70'000, 3'000'000}) {
    const std::array chain{share(large->substr(bytes, bytes)), share("end")};
    one.source->next(events).write({.body = "own", .chain = chain});
    sent += "own" + *chain[0] + "end";
    ASSERT_TRUE(run_until(events, [&] { return one.body.size() == sent.size(); }));
  }
  one.source->next(events).write({.body = "last", .last = true});
  EXPECT_EQ(status_of(one), 200);
  EXPECT_TRUE(one.body == sent + "last");
  EXPECT_GT(server->window().stats().bytes, sent.size());
  EXPECT_EQ(ask(one.client, {.target = "/next"}).body, "</next|>");
  EXPECT_EQ(server->connections_accepted(), 1);
}

TEST_P(streamed_body, many_at_once_keep_their_own_bytes_in_order) {
  const std::array chain{share(large->substr(0, 50'000))};
  std::vector<std::string> sent(70);
  while (downloads.size() < sent.size()) {
    begin();
  }
  for (int part = 1; part <= 3; ++part) {
    ASSERT_TRUE(run_until(events, [&] {
      return std::ranges::all_of(downloads, [](const download& each) { return each.source->asked; });
    }));
    for (std::size_t i = 0; i < sent.size(); ++i) {
      const std::string own = fmt::format("viewer {} part {}", i, part);
      downloads[i].source->next(events).write({.body = own, .chain = chain, .after = own, .last = part == 3});
      sent[i].append(own).append(*chain[0]).append(own);
    }
  }
  for (std::size_t i = 0; i < sent.size(); ++i) {
    EXPECT_EQ(status_of(downloads[i]), 200);
    EXPECT_TRUE(downloads[i].body == sent[i]) << i;
  }
}

TEST_P(streamed_body, a_client_that_does_not_read_holds_back_its_source_and_each_piece_has_its_own_report) {
  download& one = begin();
  one.client.pause_reading(true);
  int delivered = 0;
  one.source->next(events).write({.body = "small", .on_delivered = [&] { ++delivered; }});
  one.source->next(events).write({.chain = large_chain, .on_delivered = [&] { ++delivered; }});
  ASSERT_TRUE(run_until(events, [&] { return delivered > 0; }));
  EXPECT_EQ(delivered, 1);
  EXPECT_FALSE(one.source->asked);

  one.client.pause_reading(false);
  one.source->next(events).write({.last = true});
  EXPECT_EQ(status_of(one), 200);
  EXPECT_TRUE(one.body == "small" + *large);
  one.client.close();
  EXPECT_TRUE(run_until(events, [&] { return delivered == 2; }));
}

TEST_P(streamed_body, a_source_that_always_has_more_lets_others_be_served_and_stops_when_its_client_goes) {
  download& one = begin();
  const std::array chain{share("more")};
  one.source->on_proceed = [&] { one.source->next(events).write({.chain = chain}); };
  http_connection other(events, origin, trust);
  EXPECT_EQ(ask(other, {.target = "/other"}).status, 200);
  one.client.close();
  EXPECT_TRUE(run_until(events, [&] { return one.source->stops == 1; }));
  EXPECT_FALSE(one.source->writer.open());
}

TEST_P(streamed_body, a_source_that_is_waiting_hears_that_its_client_has_gone) {
  download& one = begin();
  const body_writer writer = one.source->next(events);
  one.client.abort();
  EXPECT_TRUE(run_until(events, [&] { return one.source->stops == 1; }));
  EXPECT_FALSE(writer.open());
}

TEST_P(streamed_body, an_abort_while_a_piece_is_being_written_fails_the_download) {
  download& one = begin();
  const body_writer writer = one.source->next(events);
  writer.write({.chain = large_chain, .on_delivered = [] { ADD_FAILURE(); }});
  writer.abort();
  EXPECT_EQ(status_of(one), 0);
  EXPECT_TRUE(large->starts_with(one.body));
  EXPECT_EQ(one.source->stops, 0);
}

TEST_P(streamed_body, a_client_may_be_destroyed_by_the_handler_of_a_piece) {
  auto client = std::make_unique<http_connection>(events, origin, trust);
  std::string content_type;
  client->send(
      {.target = "/v1/hold"}, [](const client_response&) { ADD_FAILURE(); },
      [&](const client_response& piece) {
        client = nullptr;
        content_type = piece.header("Content-Type");
      });
  ASSERT_TRUE(holds(1));
  held[0].respond({.content_type = "video/mp4", .tail = large});
  EXPECT_TRUE(run_until(events, [&] { return content_type == "video/mp4"; }));
}

INSTANTIATE_TEST_SUITE_P(each_path, streamed_body, ::testing::Bool());

}  // namespace
}  // namespace touchline::http
