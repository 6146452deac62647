// Sessions that fetch old segments as fast as they are answered, beside viewers at the live edge.
#include <gtest/gtest-spi.h>

#include "edge/simulated_network.h"

namespace touchline::testing {
namespace {

/// It names no `wait`, as a stock player does not.
class looping_client {
 public:
  looping_client(simulated_network& net, const simulated_network::viewer& who, bool always_read_first)
      : net_(net), who_(who), always_read_first_(always_read_first) {
    connection_.on_response = [this] {
      net_.world.at(connection_.last.value().last_byte_ms + simulated_connection::one_way_ms,
                    [this] { ask(); });
    };
    ask();
  }

 private:
  void ask() {
    simulated_edge& machine = net_.edges[0];
    const bool promptly = always_read_first_ || !connection_.last || connection_.last->read_next_promptly;
    const auto number = static_cast<segment_number>(who_.next - net_.world.between(2, 20));
    connection_.last.reset();
    machine.enqueue(promptly ? input::prompt_request : input::request,
                    [this, &machine, number, reply = connection_.open(machine)] {
                      machine.core.segments().get({{}, reply, who_.session, machine.feed.match(1)}, number);
                    });
  }

  simulated_network& net_;
  const simulated_network::viewer& who_;
  bool always_read_first_;
  simulated_connection connection_;
};

auto beside_looping_clients(bool always_read_first) {
  simulated_network net({.machines = 1});
  net.set_costs({.read_us = 160, .write_us = 192, .render_ms = 0.4, .connection_us = 320, .overlay_us = 80});
  net.start_match(1);
  net.join(1, 1000, 10'000);
  net.run_s(50);
  std::deque<looping_client> looping;
  for (std::size_t index = 0; index < 250; ++index) {
    looping.emplace_back(net, net.viewers[index], always_read_first);
  }
  return net.run_s(20);
}

TEST(looping_sessions, that_could_fill_the_loop_make_nobody_late) {
  const auto seen = beside_looping_clients(false);
  EXPECT_EQ(seen.own + seen.plain, 10 * 1000);
  EXPECT_EQ(seen.late, 0);
}

/// As every request is that follows a playlist.
TEST(looping_sessions, known_issue_whose_requests_are_always_read_first_starve_the_others) {
  const auto seen = beside_looping_clients(true);
  ASSERT_GT(seen.own + seen.plain, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(seen.own + seen.plain - seen.late, 10 * 1000), "");
}

}  // namespace
}  // namespace touchline::testing
