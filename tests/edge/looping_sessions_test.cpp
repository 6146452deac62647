// Sessions that fetch old segments or playlists as fast as they are answered, beside viewers at the live
// edge.
#include <gtest/gtest-spi.h>

#include "edge/routes/playlist_handler.h"
#include "edge/routes/request_throttle.h"
#include "edge/simulated_network.h"

namespace touchline::testing {
namespace {

using route = std::function<void(const edge::session_request&)>;

/// It names no `wait`, as a stock player does not.
class looping_client {
 public:
  looping_client(simulated_network& net, const simulated_network::viewer& who, route fetch)
      : net_(net), who_(who), fetch_(std::move(fetch)) {
    connection_.on_response = [this] {
      served += connection_.last.value().status == 200 ? 1 : 0;
      net_.world.at(connection_.last.value().last_byte_ms + simulated_connection::one_way_ms,
                    [this] { ask(); });
    };
    ask();
  }

  int served = 0;

 private:
  void ask() {
    simulated_edge& machine = net_.edges[0];
    const bool promptly = !connection_.last || connection_.last->read_next_promptly;
    connection_.last.reset();
    machine.enqueue(promptly ? input::prompt_request : input::request,
                    [this, &machine, reply = connection_.open(machine, net_.world.now_ms())] {
                      fetch_({{.query = "movable=1"}, reply, who_.session, machine.feed.match(1)});
                    });
  }

  simulated_network& net_;
  const simulated_network::viewer& who_;
  route fetch_;
  simulated_connection connection_;
};

struct looping_sessions : ::testing::Test {
  looping_sessions() {
    net.set_costs(
        {.read_us = 160, .write_us = 192, .render_ms = 0.4, .connection_us = 320, .overlay_us = 80});
    net.start_match(1);
    net.join(1, 1000, 10'000);
    net.run_s(50);
  }
  void loop_over(const route& fetch, std::size_t sessions = 250) {
    for (std::size_t index = 0; index < sessions; ++index) {
      looping.emplace_back(net, net.viewers[index], fetch);
    }
  }
  void expect_all_on_time() {
    const auto seen = net.run_s(20);
    EXPECT_EQ(seen.own + seen.plain, 10 * 1000);
    EXPECT_EQ(seen.late, 0);
  }
  /// Of 200 who come in 2 s.
  std::size_t joiners_admitted() {
    net.run_s(30);
    net.join(1, 200, 2000);
    net.run_s(10);
    return net.viewers.size() - 1000;
  }

  simulated_network net{{.machines = 1}};
  simulated_edge& machine = net.edges[0];
  edge::playlist_handler handler{machine.core.context()};
  edge::request_throttle throttle{machine.core.context(), machine.core.segments()};
  route playlists = [this](const edge::session_request& request) {
    throttle.reload(request, [this](const edge::session_request& now) { handler.live(now); });
  };
  route old_segments = [this](const edge::session_request& request) {
    throttle.segment(request, request.match.next() - net.world.between(2, 20));
  };
  std::deque<looping_client> looping;
  std::deque<simulated_connection> connections;
};

TEST_F(looping_sessions, that_could_fill_the_loop_make_nobody_late) {
  loop_over(old_segments);
  expect_all_on_time();
}

TEST_F(looping_sessions, that_could_fill_it_with_playlists_make_nobody_late_and_are_still_answered) {
  loop_over(playlists);
  expect_all_on_time();
  EXPECT_GT(std::ranges::min_element(looping, {}, &looping_client::served)->served, 100);
}

TEST_F(looping_sessions, do_not_keep_those_who_are_admitted_from_connecting) {
  loop_over(old_segments);
  const std::size_t admitted = joiners_admitted();
  EXPECT_GT(admitted, 100);
  EXPECT_EQ(net.seen.abandoned + net.seen.late, 0);
  const auto seen = net.run_s(4);
  EXPECT_EQ(seen.own + seen.plain, 2 * (1000 + admitted));
}

TEST_F(looping_sessions, an_edge_without_them_has_room_for_joiners) {
  EXPECT_EQ(joiners_admitted(), 200);
}

TEST_F(looping_sessions, the_spare_time_that_they_take_keeps_no_joiner_out) {
  loop_over(playlists);
  const std::size_t admitted = joiners_admitted();
  ASSERT_EQ(net.seen.late, 0);
  EXPECT_EQ(admitted, 200);
}

TEST_F(looping_sessions, that_slow_each_other_down_earn_no_allowance_by_waiting) {
  loop_over(playlists, 1000);
  net.run_s(10);
  expect_all_on_time();
  EXPECT_EQ(net.seen.plain, 0);
}

/// They all begin at once, and each has a few requests in hand.
TEST_F(looping_sessions, known_issue_enough_of_them_fill_the_loop_within_their_allowances) {
  loop_over(playlists, 1000);
  const auto seen = net.run_s(20);
  ASSERT_GT(seen.own + seen.plain, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(seen.own + seen.plain - seen.late, 10 * 1000), "seen.late");
}

TEST_F(looping_sessions, a_player_that_reloads_three_playlists_twice_a_segment_never_waits) {
  for (int asked = 1; asked <= 30; ++asked) {
    simulated_connection& connection = connections.emplace_back();
    playlists({{.query = "movable=1"},
               connection.open(machine, net.world.now_ms()),
               net.viewers[0].session,
               machine.feed.match(1)});
    ASSERT_TRUE(connection.last) << asked;
    net.run_s(asked % 3 == 0 ? 1 : 0);
  }
}

}  // namespace
}  // namespace touchline::testing
