#include "http/delivery_watch.h"
#include "http/server_fixture.h"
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

TEST(delivery_watch, a_queue_that_cannot_be_read_is_not_an_empty_one) {
  struct : io::watcher {
    void on_ready(std::uint32_t) override {}
  } nobody;
  io::loop events;
  const io::stream unopened(events.client_poller(), nobody);
  bool delivered = false;
  delivery_watch watch;
  watch.add([&] { delivered = true; });
  watch.note_written(unopened);
  watch.report(unopened, false);
  EXPECT_FALSE(delivered);
  EXPECT_FALSE(io::unacknowledged_bytes(unopened.fd()));
}

}  // namespace
}  // namespace touchline::http
