#include "http/delivery_watch.h"
#include "http/https_fixture.h"
#include "io/poller.h"

namespace touchline::http {
namespace {

struct delivery : server_fixture {
  /// Returns the client that asked. The response is far larger than the sockets' buffers.
  raw_client answer(std::string_view method, std::string name) {
    raw_client client =
        client_that_sent(fmt::format("{} /v1/hold HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n", method));
    EXPECT_TRUE(holds(held.size() + 1));
    held.back().respond(
        {.tail = large, .on_delivered = [this, name = std::move(name)] { delivered.push_back(name); }});
    return client;
  }

  std::vector<std::string> delivered;
};

TEST_F(delivery, only_a_body_that_arrives_whole_is_reported) {
  start();
  answer("HEAD", "head").receive_all();
  raw_client gone = answer("GET", "abandoned");
  gone.close();
  raw_client stalled = answer("GET", "stalled");
  answer("GET", "whole").receive_all();
  ASSERT_TRUE(run_until(events, [&] { return !delivered.empty(); }));
  EXPECT_THAT(delivered, ::testing::ElementsAre("whole"));

  stalled.receive_all();
  ASSERT_TRUE(run_until(events, [&] { return delivered.size() > 1; }));
  EXPECT_THAT(delivered, ::testing::ElementsAre("whole", "stalled"));
}

TEST_F(delivery, one_is_reported_while_the_next_still_fills_the_socket) {
  start();
  raw_client client =
      client_that_sent("GET /v1/hold HTTP/1.1\r\nHost: a\r\n\r\nGET /v1/hold HTTP/1.1\r\nHost: a\r\n\r\n");
  ASSERT_TRUE(holds(1));
  hold_up(client, [&] {
    held[0].respond({.body = "small", .on_delivered = [this] { delivered.emplace_back("first"); }});
    ASSERT_TRUE(holds(2));
    held[1].respond({.tail = large, .on_delivered = [this] { delivered.emplace_back("second"); }});
    EXPECT_THAT(delivered, ::testing::IsEmpty());
  });
  ASSERT_TRUE(run_until(events, [&] { return !delivered.empty(); }));
  EXPECT_THAT(delivered, ::testing::ElementsAre("first"));
}

struct delivery_over_tls : https_fixture {};

TEST_F(delivery_over_tls, waits_for_what_has_yet_to_be_encrypted) {
  http_connection client(events, origin, {.tls = make_tls_client(certificate_file)});
  client.send({.target = "/v1/hold", .timeout_ms = 20'000}, [](const client_response&) {});
  ASSERT_TRUE(holds(1));
  client.pause_reading(true);
  bool delivered = false;
  held[0].respond({.tail = large, .on_delivered = [&] { delivered = true; }});
  harness::run_for(events, 1100);
  EXPECT_FALSE(delivered);
  client.pause_reading(false);
  EXPECT_TRUE(run_until(events, [&] { return delivered; }));
}

TEST(delivery_watch, a_queue_that_cannot_be_read_is_not_an_empty_one) {
  struct : io::watcher {
    void on_ready(std::uint32_t) override {}
  } nobody;
  io::loop events;
  io::stream unopened(events.client_poller(), nobody);
  bool delivered = false;
  delivery_watch watch;
  watch.add([&] { delivered = true; }, nullptr);
  unopened.write({std::string_view("body")});
  watch.note_written(unopened);
  watch.note_acknowledged(unopened.acknowledged_bytes());
  EXPECT_FALSE(delivered);
  EXPECT_FALSE(io::unacknowledged_bytes(unopened.fd()));
}

}  // namespace
}  // namespace touchline::http
