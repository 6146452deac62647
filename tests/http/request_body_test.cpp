#include <zlib.h>

#include "http/server_fixture.h"

namespace touchline::http {
namespace {

using harness::run_for;
using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::EndsWith;
using ::testing::HasSubstr;
using ::testing::StartsWith;

constexpr int gzip_format = MAX_WBITS + 16;

std::string compressed(std::string plain, int format = gzip_format) {
  std::string packed(plain.size() + 100, '\0');
  z_stream deflater{.next_in = reinterpret_cast<Bytef*>(plain.data()),
                    .avail_in = static_cast<uInt>(plain.size()),
                    .next_out = reinterpret_cast<Bytef*>(packed.data()),
                    .avail_out = static_cast<uInt>(packed.size())};
  deflateInit2(&deflater, Z_DEFAULT_COMPRESSION, Z_DEFLATED, format, 8, Z_DEFAULT_STRATEGY);
  deflate(&deflater, Z_FINISH);
  packed.resize(deflater.total_out);
  deflateEnd(&deflater);
  return packed;
}

std::string encoded_put(std::string_view coding, std::string_view body) {
  return fmt::format("PUT /a HTTP/1.0\r\nContent-Encoding: {}\r\nContent-Length: {}\r\n\r\n{}", coding,
                     body.size(), body);
}

struct recording_sink final : body_sink {
  void on_data(std::string_view bytes) override { seen += bytes; }
  void on_end() override { seen += "<end>"; }
  void on_abort() override { seen += "<abort>"; }
  std::string seen;
};

struct RequestBody : server_fixture {
  std::string response_to(std::string_view bytes) { return client_that_sent(bytes).receive_all(); }
  void stream_bodies() {
    server->on_head([this](const request&, response_handle reply) {
      held.push_back(reply);
      return sink;
    });
  }
  void require_token() {
    server->on_head([](const request& head, response_handle reply) {
      if (head.bearer().empty()) {
        reply.problem(401, "no token");
      }
      return nullptr;
    });
  }
  bool sink_sees(const std::string& wanted) {
    return run_until(events, [&] { return sink->seen == wanted; });
  }

  std::shared_ptr<recording_sink> sink = std::make_shared<recording_sink>();
  const std::string chunked = "PUT /a HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n";
};

TEST_F(RequestBody, IsDecompressed) {
  start();
  EXPECT_THAT(response_to(encoded_put("gzip", compressed("one"))), EndsWith("|one>"));
  EXPECT_THAT(response_to(encoded_put("X-GZIP", compressed("one") + compressed("two"))),
              EndsWith("|onetwo>"));
  EXPECT_THAT(response_to(encoded_put("deflate", compressed("one", MAX_WBITS))), EndsWith("|one>"));
  EXPECT_THAT(response_to(encoded_put("identity", "one")), EndsWith("|one>"));
}

TEST_F(RequestBody, ThatCannotBeDecodedWithinTheLimitReachesNoHandler) {
  start({.max_body_bytes = 1000});
  std::vector<int> reported;
  server->on_refusal([&](const request& head, int status, std::string_view) {
    reported.push_back(head.path == "/a" ? status : 0);
  });
  EXPECT_THAT(response_to(encoded_put("br", "x")),
              AllOf(StartsWith("HTTP/1.1 415"), HasSubstr("Accept-Encoding")));
  response_to(encoded_put("gzip\r\nContent-Encoding: gzip", compressed(compressed("x"))));
  response_to(encoded_put("gzip", compressed(std::string(1001, 'x'))));
  response_to(encoded_put("gzip", std::string(1001, 'x')));
  response_to(encoded_put("gzip", "not gzip"));
  response_to(encoded_put("gzip", compressed("cut short").substr(0, 15)));
  response_to("PUT /a HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: gzip, chunked\r\n\r\n1\r\nx\r\n0\r\n\r\n");
  EXPECT_THAT(reported, ElementsAre(415, 415, 413, 413, 400, 400, 400));
  EXPECT_TRUE(bodies.empty());
  EXPECT_THAT(response_to(encoded_put("gzip", compressed(std::string(1000, 'x')))),
              StartsWith("HTTP/1.1 200"));
}

TEST_F(RequestBody, ThatIsRejectedByItsHeadHoldsNoBudget) {
  start({.max_body_bytes = 1 << 20, .max_buffered_bytes = 150'000});
  require_token();
  const std::string rest = "Content-Length: 100001\r\n\r\n" + std::string(100'000, 'x');
  auto stranger = client_that_sent("PUT /a HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\n" + rest);
  auto behind_a_get =
      client_that_sent("GET /v1/hold HTTP/1.1\r\nHost: a\r\n\r\nPUT /a HTTP/1.1\r\nHost: a\r\n" + rest);
  EXPECT_THAT(stranger.receive_until("no token"),
              AllOf(StartsWith("HTTP/1.1 401"), HasSubstr("Connection: close")));
  run_for(events, 20);
  auto publisher = client_that_sent("PUT /a HTTP/1.0\r\nAuthorization: Bearer t\r\n" + rest);
  run_for(events, 20);
  publisher.send("x");
  EXPECT_THAT(publisher.receive_all().substr(0, 20), StartsWith("HTTP/1.1 200"));
}

TEST_F(RequestBody, ThatIsRejectedWholeLeavesTheConnectionUsable) {
  start();
  require_token();
  EXPECT_THAT(response_to("PUT /a HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\nxGET /b HTTP/1.0\r\n\r\n"),
              AllOf(StartsWith("HTTP/1.1 401"), EndsWith("</b|>")));
}

TEST_F(RequestBody, ThatWasAcceptedMayStartLate) {
  start({.request_timeout_ms = 100});
  stream_bodies();
  auto encoder = client_that_sent(chunked);
  run_for(events, 350);
  encoder.send("4\r\ninit\r\n0\r\n\r\n");
  EXPECT_TRUE(sink_sees("init<end>"));
}

TEST_F(RequestBody, ReachesASinkAsItArrives) {
  start();
  stream_bodies();
  auto client = client_that_sent(chunked + "3\r\none\r\n6\r\ntwo");
  ASSERT_TRUE(sink_sees("onetwo"));
  client.send("six\r\n0\r\n\r\nGET /next HTTP/1.0\r\n\r\n");
  ASSERT_TRUE(sink_sees("onetwosix<end>"));
  held.at(0).json(201, "{}");
  EXPECT_THAT(client.receive_all(), AllOf(StartsWith("HTTP/1.1 201"), EndsWith("</next|>")));
  EXPECT_EQ(bodies.size(), 1);
}

TEST_F(RequestBody, ReachesASinkDecompressed) {
  start();
  stream_bodies();
  const std::string whole = encoded_put("gzip", compressed("one"));
  auto client = client_that_sent(whole.substr(0, whole.size() - 5));
  ASSERT_TRUE(holds(1));
  client.send(whole.substr(whole.size() - 5));
  EXPECT_TRUE(sink_sees("one<end>"));
}

TEST_F(RequestBody, ThatIsCutOrTooLargeAbortsItsSink) {
  start({.max_body_bytes = 5});
  stream_bodies();
  client_that_sent(chunked + "3\r\none\r\n").close();
  ASSERT_TRUE(sink_sees("one<abort>"));
  auto client = client_that_sent(chunked + "3\r\ntwo\r\n");
  ASSERT_TRUE(sink_sees("one<abort>two"));
  client.send("3\r\nsix\r\n");
  EXPECT_THAT(client.receive_all(), StartsWith("HTTP/1.1 413"));
  EXPECT_EQ(sink->seen, "one<abort>two<abort>");
}

TEST_F(RequestBody, EndsForItsSinkWithAnEarlyResponse) {
  start();
  stream_bodies();
  auto client = client_that_sent(chunked + "3\r\none\r\n");
  ASSERT_TRUE(sink_sees("one"));
  held.at(0).problem(422, "no");
  client.send("3\r\ntwo\r\n0\r\n\r\n");
  EXPECT_THAT(client.receive_all(), StartsWith("HTTP/1.1 422"));
  EXPECT_EQ(sink->seen, "one");
}

TEST_F(server_fixture, a_path_can_have_a_body_limit_of_its_own) {
  start({.max_body_bytes = 4});
  server->limit_bodies(
      [](const request& head) { return head.path == "/big" ? std::optional<std::size_t>(8) : std::nullopt; });
  const auto answer = [&](std::string_view path, std::string_view rest, std::string_view until) {
    return client_that_sent(fmt::format("PUT {} HTTP/1.1\r\nHost: a\r\n{}", path, rest)).receive_until(until);
  };
  using ::testing::HasSubstr;
  EXPECT_THAT(answer("/big", "Content-Length: 6\r\n\r\n123456", ">"), HasSubstr("</big|123456>"));
  EXPECT_THAT(answer("/big", "Transfer-Encoding: chunked\r\n\r\n6\r\n123456\r\n0\r\n\r\n", ">"),
              HasSubstr("</big|123456>"));
  EXPECT_THAT(answer("/big", "Content-Length: 9\r\n\r\n", "}"), HasSubstr("over 8 bytes"));
  EXPECT_THAT(answer("/a", "Content-Length: 6\r\n\r\n123456", "}"), HasSubstr("over 4 bytes"));
}

}  // namespace
}  // namespace touchline::http
