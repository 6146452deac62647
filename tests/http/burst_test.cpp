#include <deque>

#include "http/server_fixture.h"
#include "io/memory_files.h"
#include "support/simulated_socket.h"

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
      held[i].respond(i % 2 == 0
                          ? response{.body = bodies[i], .tail = tail, .traffic = traffic_class::video}
                          : response{.body = bodies[i], .chain = chain, .traffic = traffic_class::video});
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

TEST_F(Burst, EveryViewerGetsItsOwnAnswer) {
  start();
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

TEST_F(Burst, TheWindowIsShutUntilTheLinkHasCarriedItsAnswers) {
  start({.burst_mbit_s = 8});
  add_viewers(1);
  ASSERT_TRUE(holds(1));
  EXPECT_TRUE(server->window().is_open());
  const millis began_ms = events.now_ms();
  tail = share(std::string(200'000, 'x'));
  answer_all();
  ASSERT_TRUE(run_until(events, [&] { return server->window().is_open(); }));
  EXPECT_GE(events.now_ms() - began_ms, 198);
}

TEST_F(Burst, AClientThatAcknowledgesNothingShutsTheWindowOnlyForAWhile) {
  start();
  harness::raw_client stuck(events, address);
  // It leaves one response unread, and so acknowledges nothing of the next.
  for (const shared_bytes& body : {share(std::string(300'000, 'x')), large}) {
    stuck.send("GET /v1/hold HTTP/1.1\r\nHost: a\r\n\r\n");
    ASSERT_TRUE(holds(1));
    harness::run_for(events, 100);
    std::exchange(held, {}).back().respond({.body = "own", .tail = body, .traffic = traffic_class::video});
  }
  EXPECT_FALSE(server->window().is_open());
  EXPECT_TRUE(run_until(events, [&] { return server->window().is_open(); }));
}

TEST_F(Burst, PopularBuffersComeRightFromMemoryFilesAlsoToAClientThatHasGone) {
  start();
  add_viewers(2 * io::memory_files::min_uses);
  for (const std::size_t size : {70'000, 3'000'000, 70'000}) {
    harness::raw_client leaver(events, address);
    ASSERT_TRUE(holds(viewers.size()));
    leaver.send("GET /v1/hold HTTP/1.1\r\nHost: a\r\n\r\n");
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

TEST(Pace, SavesUpNothingWhileIdle) {
  testing::fake_world world(1);
  testing::simulated_socket client;
  congestion::send_window window(world[0], 8);  // 1,000 bytes a millisecond
  for (int round = 0; round < 2; ++round) {
    window.sending(client, 0, 10'000, traffic_class::video);
    world.run_for(7);
    EXPECT_FALSE(window.is_open());
    world.run_for(1);
    EXPECT_TRUE(window.is_open());
    world.run_for(4000);
  }
}

}  // namespace
}  // namespace touchline::http
