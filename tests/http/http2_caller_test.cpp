// The client's requests over HTTP/2.
#include "http/http2_client.h"

namespace touchline::http {
namespace {

struct http2_caller_test : http2_fixture {
  http_connection connect(std::size_t max_response_bytes = std::size_t{16} << 20) {
    return {events,
            fmt::format("https://localhost:{}", server->port()),
            {.tls = make_tls_client(certificate_file), .max_response_bytes = max_response_bytes}};
  }
};

TEST_F(http2_caller_test, carries_bodies_beyond_the_first_window_and_takes_turns_with_http_1) {
  serve({.max_body_bytes = large->size()});
  http_connection connection = connect();
  // The server holds at most 256 KiB of one connection's requests.
  const std::string body = large->substr(0, 250'000);
  EXPECT_TRUE(ask(connection, {.verb = "POST", .target = "/v1/a", .body = body, .http2 = true}).body ==
              "</v1/a|" + body + ">");
  EXPECT_TRUE(ask(connection, {.target = "/v1/large", .timeout_ms = 20'000, .http2 = true}).body ==
              "head" + *large);
  EXPECT_EQ(ask(connection, {.target = "/v1/b", .http2 = true}).body, "</v1/b|>");
  EXPECT_EQ(ask(connection, {.target = "/v1/c"}).body, "</v1/c|>");
  EXPECT_EQ(ask(connection, {.target = "/v1/d", .http2 = true}).body, "</v1/d|>");
}

TEST_F(http2_caller_test, goes_on_after_an_answer_that_is_too_large_or_too_late) {
  http_connection connection = connect(1000);
  EXPECT_THAT(ask(connection, {.target = "/v1/large", .http2 = true}).body,
              ::testing::HasSubstr("too large"));
  EXPECT_EQ(ask(connection, {.target = "/v1/hold", .timeout_ms = 50, .http2 = true}).body, "timed out");
  EXPECT_EQ(ask(connection, {.target = "/v1/a", .http2 = true}).body, "</v1/a|>");
}

TEST_F(http2_caller_test, fails_at_a_server_that_speaks_only_http_1) {
  start({.certificate_file = certificate_file, .key_file = key_file});
  http_connection connection = connect();
  const fetched answer = ask(connection, {.target = "/v1/a", .http2 = true});
  EXPECT_EQ(answer.status, 0);
  EXPECT_NE(answer.body, "timed out");
}

}  // namespace
}  // namespace touchline::http
