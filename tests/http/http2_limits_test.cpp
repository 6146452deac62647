// What one client of HTTP/2 may take of a server.
#include <ranges>

#include "http/http2_client.h"
#include "http/http2_session.h"

namespace touchline::http {
namespace {

using namespace std::string_view_literals;

/// GET https://a/v1/hold
constexpr std::string_view held_request =
    "\x82\x87\x01\x01"
    "a\x04\x08/v1/hold";

struct http2_limits : http2_fixture {
  void expect_flood(const std::string& start, const std::function<std::string(int)>& nth) {
    const double before = refusals("frame_flood");
    http2_client client(events, address);
    std::string frames = start;
    for (int n = 0; n < 3 * http2_session::free_frames; ++n) {
      frames += nth(n);
    }
    client.send_raw(frames);
    EXPECT_TRUE(client.is_dropped());
    EXPECT_EQ(refusals("frame_flood"), before + 1);
    EXPECT_EQ(http2_client(events, address).get("/a").body, "</a|>");
  }
};

TEST_F(http2_limits, a_request_that_breaks_a_limit_is_refused_and_the_connection_goes_on) {
  serve({.max_body_bytes = 10, .request_timeout_ms = 500});
  http2_client client(events, address);
  const auto status_of = [&](int id) { return client.await(id).fields[":status"]; };
  const auto put = [&](std::string_view body, bool last, const std::string& coding = "identity") {
    const int id = client.ask("/a", "PUT", {{"content-encoding", coding}});
    client.send_body(id, body, last);
    return id;
  };
  EXPECT_EQ(status_of(client.ask("/a", "GET", {{"x", std::string(20'000, 'x')}})), "431");
  EXPECT_EQ(status_of(client.ask("/a", "GET", http2_client::field_list(600, {"x", ""}))), "431");
  EXPECT_EQ(status_of(put("more than ten", false)), "413");
  EXPECT_EQ(status_of(put("plain", true, "br")), "415");
  EXPECT_EQ(status_of(put("plain", true, "gzip")), "400");
  EXPECT_EQ(status_of(put("half", false)), "408");
  EXPECT_TRUE(bodies.empty());
  EXPECT_EQ(client.get("/a").body, "</a|>");
}

TEST_F(http2_limits, no_more_streams_are_held_than_were_offered) {
  http2_client client(events, address);
  std::string frames;
  for (int n = 0; n < 150; ++n) {
    frames += http2_client::frame(NGHTTP2_HEADERS, 5, (2 * n) + 1, held_request);
  }
  client.send_raw(frames);
  ASSERT_TRUE(holds(http2_session::max_streams));
  pass(50);
  EXPECT_EQ(held.size(), http2_session::max_streams);
}

TEST_F(http2_limits, every_stream_that_was_offered_may_have_a_large_head) {
  http2_client client(events, address);
  for (std::size_t n = 0; n < http2_session::max_streams; ++n) {
    client.ask("/v1/hold", "GET", {{"cookie", std::string(3000, 'x')}});
  }
  ASSERT_TRUE(holds(http2_session::max_streams));
  EXPECT_TRUE(held.front().open());
}

TEST_F(http2_limits, streams_that_are_never_read_cannot_keep_buffers_without_bound) {
  serve({.max_buffered_bytes = 4 << 20});
  http2_client client(events, address, 0);
  std::weak_ptr<const std::string> last;
  for (int n = 0; n < 3; ++n) {
    hold(client);
    const shared_bytes segment = share(std::string(1'500'000, 'x'));
    held.back().respond({.tail = segment});
    last = segment;
  }
  EXPECT_TRUE(client.is_dropped());
  EXPECT_TRUE(last.expired());
}

TEST_F(http2_limits, an_answer_that_waits_its_turn_is_no_slow_reader) {
  serve({.write_timeout_ms = 2000});
  http2_client client(events, address, 1 << 18);
  const int waiting = hold(client);
  std::vector<int> ahead;
  ahead.reserve(90);
  for (int n = 0; n < 90; ++n) {
    ahead.push_back(hold(client));
  }
  const shared_bytes segment = share(large->substr(0, 250'000));
  for (const response_handle& each : held | std::views::drop(1)) {
    each.respond({.tail = segment, .traffic = traffic_class::video});
  }
  held.front().respond({.tail = segment});
  for (const int each : ahead) {
    client.await(each);
    pass(40);
  }
  EXPECT_EQ(client.await(waiting).body.size(), segment->size());
}

TEST_F(http2_limits, requests_that_are_reset_at_once_end_the_connection_and_hardly_reach_the_handler) {
  expect_flood("", [](int n) {
    return http2_client::frame(NGHTTP2_HEADERS, 5, (2 * n) + 1, held_request) +
           http2_client::frame(NGHTTP2_RST_STREAM, 0, (2 * n) + 1, "\0\0\0\10"sv);
  });
  EXPECT_LT(held.size(), 5);
}

TEST_F(http2_limits, resets_within_the_allowance_do_not) {
  http2_client client(events, address);
  for (int round = 0; round < 30; ++round) {
    for (int n = 0; n < 45; ++n) {
      const int id = (2 * ((45 * round) + n)) + 1;
      client.send_raw(http2_client::frame(NGHTTP2_HEADERS, 5, id, held_request));
      client.cancel(id);
    }
    pass(150);
  }
  const std::size_t before = held.size();
  client.send_raw(http2_client::frame(NGHTTP2_HEADERS, 5, 9999, held_request));
  EXPECT_TRUE(holds(before + 1));
}

TEST_F(http2_limits, floods_of_other_frames_do) {
  expect_flood("", [](int) { return http2_client::frame(NGHTTP2_PING, 0, 0, "12345678"); });
  expect_flood("", [](int) { return http2_client::frame(NGHTTP2_SETTINGS, 0, 0, ""); });
  expect_flood(http2_client::frame(NGHTTP2_HEADERS, 4, 1, held_request),
               [](int) { return http2_client::frame(NGHTTP2_DATA, 0, 1, ""); });
}

TEST_F(http2_limits, a_breach_of_the_protocol_ends_the_connection_and_its_requests) {
  http2_client client(events, address);
  hold(client);
  client.send_raw(http2_client::frame(NGHTTP2_DATA, 0, 0, "on no stream"));
  EXPECT_TRUE(client.reads_until([&] { return client.said_goodbye; }));
  EXPECT_TRUE(client.is_dropped());
  EXPECT_FALSE(held[0].open());
}

TEST_F(http2_limits, each_wait_has_its_time_limit) {
  serve({.idle_timeout_ms = 500, .hold_timeout_ms = 200, .write_timeout_ms = 200});
  http2_client client(events, address, 0);
  const int unread = client.ask("/v1/large");
  EXPECT_EQ(client.get("/v1/hold").fields[":status"], "503");
  EXPECT_FALSE(client.await(unread).whole);
  EXPECT_TRUE(client.reads_until([&] { return client.said_goodbye; }));
  EXPECT_TRUE(client.is_dropped());
}

TEST_F(http2_limits, unfinished_requests_of_one_connection_hold_little_memory) {
  http2_client client(events, address);
  const double before = refusals("out_of_buffers");
  for (int n = 0; n < 30; ++n) {
    client.ask("/a", "PUT", http2_client::field_list(7, {"x", std::string(2000, 'x')}));
  }
  EXPECT_TRUE(client.is_dropped());
  EXPECT_EQ(refusals("out_of_buffers"), before + 1);
}

}  // namespace
}  // namespace touchline::http
