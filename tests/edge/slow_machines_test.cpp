// A site of five, of which one loses much of its processor. The others have room for its viewers.
#include <ranges>

#include "edge/simulated_network.h"

namespace touchline::testing {
namespace {

/// Each edge is about a fifth busy, so a fifth of its processor is not enough.
constexpr edge_costs fifth_busy{
    .read_us = 150, .write_us = 130, .render_ms = 1, .connection_us = 400, .overlay_us = 150};
constexpr std::uint32_t viewers_each = 1000;

struct slow_machines : ::testing::TestWithParam<std::uint64_t> {
  void fill() {
    net.set_costs(fifth_busy);
    net.start_match(1);
    net.join(1, machines * viewers_each, 10'000);
    net.run_s(15);
    ASSERT_EQ(net.viewers.size(), machines * viewers_each);
    ASSERT_EQ(net.run_s(4).plain, 0);
    for (const simulated_network::viewer& who : net.viewers) {
      homes.push_back(who.urls.front());
    }
  }

  [[nodiscard]] std::size_t judged_by(node_id judge) const {
    return std::ranges::count_if(std::views::iota(node_id{0}, machines),
                                 [&](node_id each) { return net.edges[judge].control.slow().is_slow(each); });
  }
  [[nodiscard]] std::uint32_t viewers_at(node_id machine) const {
    return net.edges[machine].control.load().viewer_count();
  }
  /// Machine 0 loses so much. From 6 s on, nine in ten of its viewers' segments must be their own and on
  /// time.
  void expect_served_well(double slowdown) {
    net.edges[0].costs.slowdown = slowdown;
    const auto first = net.run_s(6);
    const auto later = net.run_s(20);
    RecordProperty("first", fmt::format("{} plain, {} late", first.plain, first.late));
    RecordProperty("later", fmt::format("{} plain, {} late, {} of {} well, {} stay", later.plain, later.late,
                                        later.own - later.late, 10 * net.viewers.size(), viewers_at(0)));
    EXPECT_GE(later.own - later.late, (10 * net.viewers.size()) - viewers_each);
    EXPECT_LT(first.plain, viewers_each);
    EXPECT_EQ(later.plain, 0);
    EXPECT_LT(viewers_at(0), 1.5 * viewers_each / slowdown);
    for (std::size_t index = 0; index < homes.size(); ++index) {
      ASSERT_TRUE(homes[index] == 0 || net.viewers[index].at == homes[index]) << "a bystander moved";
    }
  }

  static constexpr node_id machines = 5;
  simulated_network net{{.machines = machines, .capacity = 2000, .seed = GetParam()}};
  std::vector<node_id> homes;
};
INSTANTIATE_TEST_SUITE_P(seeds, slow_machines, ::testing::Range<std::uint64_t>(1, 3));

TEST_P(slow_machines, one_with_half_of_its_processor_has_its_viewers_served_well) {
  fill();
  expect_served_well(2);
}

TEST_P(slow_machines, one_with_a_fifth_of_its_processor_has_its_viewers_served_well) {
  fill();
  expect_served_well(5);
}

TEST_P(slow_machines, so_are_its_stock_players) {
  net.stock = net.patient = true;
  fill();
  // They come back for each segment. A simulated viewer would dial again each time, and a real one does not.
  for (simulated_edge& each : net.edges) {
    each.costs.connection_us = 0;
  }
  expect_served_well(5);
}

TEST_P(slow_machines, it_stays_marked_and_is_given_no_work_until_it_has_recovered) {
  fill();
  net.edges[0].costs.slowdown = 5;
  net.run_s(20);
  const std::uint32_t left = viewers_at(0);
  const std::uint64_t rendered = net.edges[0].compositor.rendered;
  net.join(1, 500, 10'000);
  EXPECT_EQ(net.run_s(40).joins_refused, 0);
  EXPECT_LE(viewers_at(0), left);
  EXPECT_EQ(net.edges[0].compositor.rendered, rendered);
  for (const simulated_edge& each : net.edges) {
    EXPECT_TRUE(each.control.slow().is_slow(0));
  }
  net.edges[0].costs.slowdown = 1;
  net.run_s(60);
  EXPECT_EQ(judged_by(0) + judged_by(1), 0U);
  EXPECT_GT(viewers_at(0), left);
}

TEST_P(slow_machines, no_more_than_a_fifth_of_a_site_is_judged) {
  fill();
  net.edges[0].costs.slowdown = 2.5;
  net.run_s(4);
  net.edges[1].costs.slowdown = 3;
  net.run_s(10);
  for (node_id judge = 0; judge < machines; ++judge) {
    EXPECT_EQ(judged_by(judge), 1U);
    EXPECT_TRUE(net.edges[judge].control.slow().is_slow(0));
  }
}

TEST_P(slow_machines, none_is_judged_when_all_are_slow_or_for_one_stall) {
  fill();
  net.world[0].pause();
  net.world.run_for(600);
  net.world[0].resume();
  net.run_s(3);
  EXPECT_EQ(judged_by(0), 0U);
  for (simulated_edge& each : net.edges) {
    each.costs.slowdown = 2.5;
  }
  net.run_s(8);
  EXPECT_EQ(judged_by(0), 0U);
}

TEST_P(slow_machines, none_is_judged_in_panic) {
  fill();
  util::set_tunables("panic_gap_ms=0");
  net.edges[0].costs.slowdown = 3;
  net.run_s(8);
  EXPECT_EQ(judged_by(0) + judged_by(1), 0U);
  util::set_tunables("panic_gap_ms=400");
  net.run_s(8);
  EXPECT_EQ(judged_by(1), 1U);
}

}  // namespace
}  // namespace touchline::testing
