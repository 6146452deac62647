#include <deque>
#include <thread>

#include "http/server_fixture.h"
#include "io/memory_files.h"
#include "io/pacer.h"

namespace touchline::http {
namespace {

using harness::run_until;

struct Burst : server_fixture {
  /// Each asks again as soon as it is answered, as players do.
  void add_viewers(std::size_t count) {
    for (std::size_t i = 0; i < count; ++i) {
      viewers.emplace_back(events, "http://" + address);
      watch(i);
    }
  }

  void watch(std::size_t viewer) {
    const std::string name = std::to_string(viewer);
    viewers[viewer].send({.verb = "PUT", .target = "/v1/hold", .body = name, .timeout_ms = 60'000},
                         [this, viewer, name](const client_response& answer) {
                           ++(answer.body == name + *tail ? right : wrong);
                           watch(viewer);
                         });
  }

  void answer_all() {
    for (std::size_t i = 0; i < held.size(); ++i) {
      const std::array chain{tail};
      held[i].respond(i % 2 == 0 ? response{.body = bodies[i], .tail = tail}
                                 : response{.body = bodies[i], .chain = chain});
      EXPECT_FALSE(held[i].open());
    }
    held.clear();
    bodies.clear();
  }

  std::deque<http_connection> viewers;
  shared_bytes tail;
  std::size_t right = 0;
  std::size_t wrong = 0;
};

TEST_F(Burst, WriteThreadsGiveEveryViewerItsOwnAnswer) {
  start({.write_threads = 4});
  add_viewers(150);
  for (const std::size_t size : {4096, 300'000, 1, 4096}) {
    ASSERT_TRUE(holds(150));
    tail = share(util::random_bytes(size));
    answer_all();
  }
  ASSERT_TRUE(holds(150));
  EXPECT_EQ(right, 600);
  EXPECT_EQ(wrong, 0);
}

TEST_F(Burst, AnAnswerThatWaitedThroughAFreezeIsNeverSent) {
  start({.write_threads = 2});
  add_viewers(3);
  ASSERT_TRUE(holds(3));
  tail = share("stale");
  answer_all();
  std::this_thread::sleep_for(std::chrono::milliseconds(450));
  ASSERT_TRUE(run_until(events, [&] { return right + wrong == 3; }));
  EXPECT_EQ(right, 0);
}

TEST_F(Burst, TheServerIsSaturatedUntilTheLinkHasCarriedItsAnswers) {
  start({.burst_mbit_s = 8});
  add_viewers(1);
  ASSERT_TRUE(holds(1));
  EXPECT_FALSE(server->saturated());
  const millis began_ms = events.now_ms();
  tail = share(std::string(200'000, 'x'));
  answer_all();
  ASSERT_TRUE(run_until(events, [&] { return !server->saturated(); }));
  EXPECT_GE(events.now_ms() - began_ms, 198);
}

TEST_F(Burst, ABodyThatWaitsForTheLinkArrivesWholeAndItsConnectionGoesOn) {
  start();
  tail = share(util::random_bytes(300'000));
  add_viewers(3);
  // Nothing waits if this process stalls between the two responses, so it may take more than one round.
  for (int round = 0; round < 5 && server->drain().large_bodies.bytes_that_waited == 0; ++round) {
    ASSERT_TRUE(holds(3));
    // A client that leaves one response unread acknowledges nothing of the next, which fills the window.
    harness::raw_client stuck(events, address);
    for (const shared_bytes& body : {tail, large}) {
      stuck.send("GET /v1/hold HTTP/1.1\r\n\r\n");
      ASSERT_TRUE(holds(4));
      harness::run_for(events, 100);
      held.back().respond({.body = "own", .tail = body});
      held.pop_back();
      bodies.pop_back();
    }
    answer_all();
    ASSERT_TRUE(holds(3));
  }
  EXPECT_GT(server->drain().large_bodies.bytes_that_waited, 0);
  EXPECT_GE(right, 3);
  EXPECT_EQ(wrong, 0);
}

TEST_F(Burst, PopularBuffersComeRightFromMemoryFilesAlsoToAClientThatHasGone) {
  start();
  add_viewers(2 * io::memory_files::min_uses);
  for (const std::size_t size : {70'000, 3'000'000, 70'000}) {
    harness::raw_client leaver(events, address);
    ASSERT_TRUE(holds(viewers.size()));
    leaver.send("GET /v1/hold HTTP/1.1\r\n\r\n");
    ASSERT_TRUE(holds(viewers.size() + 1));
    leaver.close();
    const std::array chain{share(util::random_bytes(size)), share("band"), share(util::random_bytes(size))};
    tail = share(*chain[0] + *chain[1] + *chain[2]);
    for (std::size_t i = 0; i < held.size(); ++i) {
      held[i].respond({.body = bodies[i], .chain = chain});
    }
    held.clear();
    bodies.clear();
    ASSERT_TRUE(holds(viewers.size()));
    EXPECT_GE(io::memory_files::of_this_thread().find(chain[2]), 0);
  }
  EXPECT_EQ(right, 3 * viewers.size());
  EXPECT_EQ(wrong, 0);
}

TEST(Pacer, SavesUpNothingWhileIdle) {
  io::pacer link(8);  // 1,000 bytes a millisecond
  link.sent(10'000, 5000);
  EXPECT_TRUE(link.ahead_of_link(5007));
  EXPECT_FALSE(link.ahead_of_link(5008));
  link.sent(10'000, 9000);
  EXPECT_TRUE(link.ahead_of_link(9007));
}

}  // namespace
}  // namespace touchline::http
