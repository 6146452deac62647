// The loop does not run while a test sleeps, which is how a frozen process looks to its sockets.
#include "http/https_fixture.h"

namespace touchline::http {
namespace {

using ::testing::AllOf;
using ::testing::Ge;
using ::testing::Le;

constexpr millis frozen_ms = 300;
constexpr millis tick_error_ms = 25;
constexpr std::string_view put = "PUT /v1/hold HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\nx";

struct Arrival : https_fixture {
  static void freeze() { std::this_thread::sleep_for(std::chrono::milliseconds(frozen_ms)); }
  /// Of a request that was sent at `began_ms` or just after, and then lay through one freeze.
  [[nodiscard]] auto covers_the_freeze() const {
    return AllOf(Ge(frozen_ms - tick_error_ms), Le(events.now_ms() - began_ms + tick_error_ms));
  }

  millis began_ms = events.now_ms();
};

TEST_F(Arrival, CountsTheTimeInTheAcceptQueue) {
  start();
  auto client = client_that_sent(put);
  freeze();
  ASSERT_TRUE(holds(1));
  EXPECT_THAT(held[0].age_ms(), covers_the_freeze());
}

TEST_F(Arrival, IsNotMadeYoungerByARequestBehindIt) {
  start();
  harness::run_for(events, 0);
  auto client = client_that_sent(put);
  freeze();
  client.send(put);
  ASSERT_TRUE(holds(1));
  EXPECT_THAT(held[0].age_ms(), covers_the_freeze());
}

TEST_F(Arrival, CountsTheWaitBehindAnEarlierRequest) {
  start();
  auto client = client_that_sent(put);
  ASSERT_TRUE(holds(1));
  client.send(put);
  harness::run_for(events, frozen_ms);
  client.send("P");
  harness::run_for(events, 5);
  held[0].json(200, "{}");
  ASSERT_TRUE(holds(2));
  EXPECT_THAT(held[1].age_ms(), covers_the_freeze());
}

TEST_F(Arrival, TellsTheFirstBytesOfAnUploadFromTheLast) {
  start();
  auto client = client_that_sent(put.substr(0, put.size() - 1));
  freeze();
  harness::run_for(events, 20);
  const millis last_sent_ms = events.now_ms();
  client.send("x");
  ASSERT_TRUE(holds(1));
  EXPECT_THAT(held[0].age_ms(), covers_the_freeze());
  EXPECT_GE(held[0].completed_ms(), last_sent_ms - tick_error_ms);
}

TEST_F(Arrival, IsNotMadeYoungerByTheRestOfAnUploadThatHadFilledTheSocket) {
  constexpr std::size_t body_bytes = 1 << 20;
  start({.max_body_bytes = body_bytes});
  auto client = client_that_sent(put);
  ASSERT_TRUE(holds(1));
  held[0].json(200, "{}");
  harness::run_for(events, 20);
  client.send(fmt::format("PUT /v1/hold HTTP/1.1\r\nHost: a\r\nContent-Length: {}\r\n\r\n{}", body_bytes,
                          std::string(body_bytes, 'x')));
  freeze();
  freeze();
  ASSERT_TRUE(holds(2));
  EXPECT_GE(events.now_ms() - held[1].arrived_ms(), frozen_ms);
}

TEST_F(Arrival, BlamesTheServerForARequestThatLayUnread) {
  start();
  auto client = client_that_sent(put);
  freeze();
  ASSERT_TRUE(holds(1));
  EXPECT_THAT(held[0].unread_ms(), covers_the_freeze());
}

TEST_F(Arrival, DoesNotBlameTheServerForAHeadThatCameInPieces) {
  start();
  auto client = client_that_sent("GET /v1/hold HTTP/1.1\r\n");
  harness::run_for(events, frozen_ms);
  const millis last_sent_ms = events.now_ms();
  client.send("Host: a\r\n\r\n");
  ASSERT_TRUE(holds(1));
  const millis unread_ms = held[0].unread_ms();
  EXPECT_LE(unread_ms, events.now_ms() - last_sent_ms + tick_error_ms);
}

TEST_F(Arrival, DoesNotBlameTheServerForTheWaitBehindAHeldRequest) {
  start();
  auto client = client_that_sent(put);
  ASSERT_TRUE(holds(1));
  client.send(put);
  harness::run_for(events, frozen_ms);
  held[0].json(200, "{}");
  ASSERT_TRUE(holds(2));
  EXPECT_EQ(held[1].unread_ms(), 0);
}

TEST_F(Arrival, OfALaterRequestOwesNothingToAnEarlierOne) {
  start();
  auto client = client_that_sent(std::string(put) + std::string(put));
  freeze();
  for (std::size_t count = 1; count <= 2; ++count) {
    ASSERT_TRUE(holds(count));
    held.back().json(200, "{}");
  }
  const millis sent_ms = events.now_ms();
  client.send(put);
  ASSERT_TRUE(holds(3));
  EXPECT_GE(held[2].arrived_ms(), sent_ms - tick_error_ms);
}

TEST_F(Arrival, MovesOnThoughARequestAlwaysWaitsBehind) {
  start();
  auto client = client_that_sent(std::string(put) + std::string(put));
  ASSERT_TRUE(holds(1));
  freeze();
  harness::run_for(events, 20);
  const millis sent_ms = events.now_ms();
  client.send(put);
  harness::run_for(events, 20);
  for (std::size_t count = 2; count <= 3; ++count) {
    held.back().json(200, "{}");
    ASSERT_TRUE(holds(count));
  }
  EXPECT_THAT(held[2].arrived_ms(), ::testing::Gt(sent_ms - (frozen_ms / 2)));
}

TEST_F(Arrival, OwesNothingToAnEmptyLineAfterAnEarlierBody) {
  start();
  auto client = client_that_sent(std::string(put) + "\r\n");
  ASSERT_TRUE(holds(1));
  held.back().json(200, "{}");
  freeze();
  harness::run_for(events, 20);
  const millis sent_ms = events.now_ms();
  client.send(put);
  ASSERT_TRUE(holds(2));
  EXPECT_GE(held[1].arrived_ms(), sent_ms - tick_error_ms);
}

TEST_F(Arrival, CountsTheTimeThatATlsHelloLayUnread) {
  tls_client client(events, address);
  client.send_hello();
  freeze();
  client.finish_handshake();
  client.send(put);
  ASSERT_TRUE(holds(1));
  EXPECT_THAT(held[0].age_ms(), covers_the_freeze());
}

TEST_F(Arrival, AClientHasGoneBeforeTheLoopHasNoticed) {
  start();
  auto client = client_that_sent(put);
  ASSERT_TRUE(holds(1));
  EXPECT_FALSE(held[0].client_gone());
  client.close();
  freeze();
  EXPECT_TRUE(held[0].open());
  EXPECT_TRUE(held[0].client_gone());
}

TEST_F(Arrival, AProbeAcknowledgesTheRequestAtOnce) {
  start();
  auto client = client_that_sent("");
  // Prompt responses teach the kernel to delay its acknowledgements, as on any connection that is in use.
  for (std::size_t count = 1; count <= 20; ++count) {
    client.send(put);
    ASSERT_TRUE(holds(count));
    if (count < 20) {
      held.back().respond({.status = 204});
    }
  }
  const millis before_ms = events.now_ms();
  const millis known_ms = held.back().probe_client();
  EXPECT_THAT(known_ms, AllOf(Ge(before_ms + 1), Le(events.now_ms() + 401)));
  EXPECT_EQ(client.unacknowledged_bytes(), 0);
}

TEST_F(Arrival, AFreezeDoesNotTimeOutAnUploadThatWentOnArriving) {
  start({.request_timeout_ms = 1000});
  auto client = client_that_sent(put.substr(0, put.size() - 1));
  harness::run_for(events, 20);
  client.send("x");
  std::this_thread::sleep_for(std::chrono::milliseconds(1100));
  EXPECT_TRUE(holds(1));
}

}  // namespace
}  // namespace touchline::http
