// What a redirect of a segment request carries, and how many one request gets in a cluster with a CDN.
#include <gmock/gmock.h>

#include "edge/simulated_network.h"

namespace touchline::testing {
namespace {

using ::testing::HasSubstr;

struct redirected_request : ::testing::Test {
  redirected_request() {
    net.set_costs({.link_mbit_s = 20, .stated_mbit_s = 20});
    net.set_segment_bytes(100'000);
    clock.every(500, [this] { machine.hear_time(machine.host.wall_ms()); });
    parts.cdn.set_working(true);
    net.start_match(1);
    net.run_s(5);
  }

  void ask(std::string_view query, segment_number number) {
    machine.core.segments().get(
        {{.query = query}, lines.emplace_back().open(machine, machine.host.now_ms()), session, match},
        number);
  }
  simulated_connection::answer answer() {
    net.world.run_until([this] { return lines.back().last.has_value(); }, 4000);
    return lines.back().last.value();
  }
  /// Neither its link nor its capacity has room for a newcomer.
  void fill() {
    while (parts.viewers.count() < 2 * capacity) {
      parts.viewers.take({.session = {.random = 1000 + parts.viewers.count()}, .match = 1}, false);
    }
  }

  static constexpr std::uint32_t capacity = 25;
  simulated_network net{{.sites = 3, .machines = 1, .capacity = capacity, .cdn = {.url = "http://cdn"}}};
  simulated_edge& machine = net.edges[0];
  const edge::edge_context& parts = machine.core.context();
  feed::match& match = machine.feed.match(1);
  util::timer clock{machine.host};
  session_claims session{.session = {.random = 1}, .match = 1};
  std::deque<simulated_connection> lines;
};

TEST_F(redirected_request, keeps_its_query_and_the_rest_of_its_wait_in_a_move) {
  ask("rendition=any&wait=3000&cdn=1", match.next());
  net.world.run_for(200);
  edge::viewer_slot& viewer = *parts.viewers.find(session.session);
  viewer.moving_to = 1;
  machine.core.segments().redirect_now(viewer);
  EXPECT_THAT(answer().headers, HasSubstr(".m4s?rendition=any&wait=2800&cdn=1\r\n"));
}

TEST_F(redirected_request, keeps_them_when_it_leaves_for_want_of_a_lease) {
  machine.sessions.replicas_answer = false;
  ask("hops=1&wait=3000&cdn=failed&gap=empty", match.next());
  EXPECT_THAT(answer().headers,
              ::testing::ContainsRegex(R"(\.m4s\?wait=[12]?[0-9]{1,3}&cdn=failed&gap=empty&hops=2)"));
}

TEST_F(redirected_request, of_a_stock_player_goes_first_to_another_edge) {
  fill();
  ask("", match.next() - 1);
  EXPECT_THAT(answer().headers, HasSubstr(".m4s?hops=1\r\n"));
}

TEST_F(redirected_request, of_a_stock_player_goes_next_to_the_cdn) {
  fill();
  ask("hops=1", match.next() - 1);
  EXPECT_THAT(answer().headers, HasSubstr("Location: http://cdn/"));
}

TEST_F(redirected_request, of_a_stock_player_goes_to_a_third_edge_while_the_cdn_is_down) {
  parts.cdn.set_working(false);
  fill();
  ask("hops=1", match.next() - 1);
  EXPECT_THAT(answer().headers, HasSubstr(".m4s?hops=2\r\n"));
}

TEST_F(redirected_request, of_a_stock_player_gets_video_after_two_redirects) {
  fill();
  ask("hops=2", match.next() - 1);
  EXPECT_EQ(answer().status, 200);
}

TEST_F(redirected_request, of_an_app_is_pointed_to_the_cdn_even_after_two_redirects) {
  fill();
  ask("wait=3000&cdn=1&hops=2", match.next() - 1);
  EXPECT_THAT(answer().headers, HasSubstr("Touchline-Video: http://cdn/"));
}

}  // namespace
}  // namespace touchline::testing
