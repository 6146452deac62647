// Audiences whose cost can be worked out by hand, and whether edges admit and serve what fits.
// journal/what-should-fit.md has the figures.
#include <gtest/gtest-spi.h>

#include "edge/simulated_crowd.h"
#include "edge/simulated_network.h"
#include "support/seeds.h"

namespace touchline::testing {
namespace {

/// A segment of 1080p over HTTPS, with or without its overlay.
constexpr edge_costs hd_costs{
    .read_us = 20, .write_us = 700, .render_ms = 0.01, .connection_us = 620, .join_us = 280};
/// Small segments on a host ten times slower than a real one, so that each viewer stands for ten.
constexpr edge_costs rush_costs{
    .read_us = 10, .write_us = 7, .render_ms = 0.001, .connection_us = 450, .join_us = 200, .slowdown = 10};

struct loop_capacity : ::testing::TestWithParam<std::uint64_t> {
  /// What a crowd gets from sites of one edge, from its first join until 10 s after its last.
  static simulated_crowd::counts play(edge_costs costs, std::uint32_t sites, std::uint32_t viewers_each,
                                      millis joining_s, bool all_shards = false) {
    simulated_crowd crowd({.sites = sites, .seed = GetParam(), .all_shards = all_shards});
    crowd.servers.set_costs(costs);
    crowd.join(sites * viewers_each, joining_s * 1000);
    return crowd.run_s(joining_s + 10);
  }
};
INSTANTIATE_TEST_SUITE_P(seeds, loop_capacity, ::testing::Values(1, 2, 3));

TEST_P(loop_capacity, hd_that_takes_a_fifth_of_the_loop_keeps_its_overlays) {
  const auto seen = play(hd_costs, 3, 550, 20);
  EXPECT_EQ(seen.plain + seen.joins_failed + seen.late, 0) << seen;
}

TEST_P(loop_capacity, hd_that_takes_a_third_of_the_loop_keeps_its_overlays) {
  const auto seen = play(hd_costs, 3, 1000, 20);
  EXPECT_EQ(seen.late + seen.behind, 0) << seen;
  EXPECT_EQ(seen.plain, 0);
  EXPECT_EQ(seen.joins_failed, 0);
}

TEST_P(loop_capacity, a_dear_first_composite_for_a_few_viewers_does_not_make_plain_hd_seem_cheaper) {
  simulated_network net({.sites = 3, .machines = 1, .seed = GetParam()});
  net.set_costs(hd_costs);
  net.start_match(1);
  edge::processor_budget budget(net.edges[0], net.edges[0].core.context().viewers);
  const auto end_period = [&budget](double compositing_ms) {
    budget.wrote(1, 1, 1);
    budget.segment_sent(segment_period_ms, true);
    budget.end_period(compositing_ms);
  };
  net.join(1, 30, 1000);
  net.run_s(2);
  end_period(100);
  ASSERT_TRUE(budget.plain_saves_time());
  net.join(1, 1500, 8000);
  for (int period = 0; period < 6; ++period) {
    net.run_s(2);
    end_period(0);
  }
  EXPECT_FALSE(budget.plain_saves_time());
}

TEST_P(loop_capacity, a_lost_sites_viewers_keep_out_no_joiner_who_fitted_before) {
  simulated_crowd crowd({.sites = 3, .seed = GetParam(), .all_shards = true});
  crowd.servers.set_costs({.write_us = 2000, .render_ms = 0.01});
  crowd.join(1100, 8000);
  crowd.run_s(12);
  crowd.servers.silence(2);
  ASSERT_EQ(crowd.run_s(6).late, 0);
  crowd.join(30, 2000);
  const auto seen = crowd.run_s(24);  // some dial the silent site first
  EXPECT_EQ(seen.late, 0) << seen;
  EXPECT_EQ(crowd.admitted, 1130) << seen;
}

TEST_P(loop_capacity, a_lost_site_does_not_let_in_the_crowd_that_did_not_fit_before) {
  simulated_crowd crowd({.sites = 3, .seed = GetParam(), .all_shards = true});
  crowd.servers.set_costs({.write_us = 4000, .render_ms = 0.01});
  crowd.join(1200, 16'000);
  crowd.run_s(24);
  ASSERT_GT(crowd.admitted, 550);
  crowd.servers.silence(2);
  const auto seen = crowd.run_s(24);
  EXPECT_LE(crowd.admitted, 700) << seen;  // 70% of two loops
  EXPECT_EQ(seen.late, 0) << seen;
}

TEST_P(loop_capacity, work_that_is_the_same_for_any_audience_does_not_keep_a_crowd_from_a_quiet_edge) {
  simulated_network net({.sites = 3, .machines = 1, .capacity = 40'000, .seed = GetParam()});
  net.set_costs({.render_ms = 0.01});
  net.start_match(1);
  std::deque<util::timer> chores;
  for (simulated_edge& each : net.edges) {
    chores.emplace_back(each.host).every(20, [&each] { each.spend(1000); });
  }
  net.join(1, 400, 2000);
  net.run_s(12);
  net.join(1, 15'000, 2000);
  const auto seen = net.run_s(8);
  EXPECT_EQ(seen.joins_refused + seen.late, 0);
}

TEST_P(loop_capacity, displaced_stock_players_are_not_expected_to_bring_more_of_that_work) {
  simulated_network net({.sites = 3, .machines = 1, .seed = GetParam(), .shards_each = 2});
  net.stock = net.patient = true;
  net.set_costs({.read_us = 500, .write_us = 500, .render_ms = 0.01, .connection_us = 2500});
  net.start_match(1);
  std::deque<util::timer> chores;
  for (simulated_edge& each : net.edges) {
    chores.emplace_back(each.host).every(20, [&each] { each.spend(4000); });
  }
  net.join(1, 1380, 60'000);
  EXPECT_EQ(net.run_s(64).joins_refused, 0);
  net.kill(0);
  EXPECT_EQ(net.run_s(10).late, 0);
}

TEST_P(loop_capacity, full_edges_that_a_loss_makes_send_plain_still_accept_the_displaced) {
  simulated_network net({.sites = 3, .machines = 1, .seed = GetParam(), .shards_each = 2});
  net.patient = true;
  net.set_costs({.read_us = 1000, .write_us = 1000, .render_ms = 0.1});
  net.start_match(1);
  net.join(1, 1500, 30'000);
  ASSERT_GT(net.run_s(34).joins_refused, 0);
  net.kill(0);
  EXPECT_EQ(net.run_s(10).late, 0);
}

TEST_P(loop_capacity, a_crowd_that_comes_slowly_is_admitted) {
  const auto seen = play(rush_costs, 5, 700, 48);
  EXPECT_EQ(seen.plain + seen.joins_failed + seen.late, 0) << seen;
}

TEST_P(loop_capacity, the_handshakes_of_a_rush_are_not_charged_to_those_who_watch) {
  const auto seen = play(rush_costs, 5, 700, 12, true);
  EXPECT_EQ(seen.late + seen.behind, 0) << seen;
  EXPECT_EQ(seen.joins_failed, 0);
}

/// With one shard for each edge, most standbys go to one of them.
TEST_P(loop_capacity, known_issue_a_rush_whose_standbys_fall_on_one_edge_loses_joins) {
  const auto seen = play(rush_costs, 5, 700, 12);
  EXPECT_EQ(seen.late + seen.behind, 0) << seen;
  if (GetParam() == 3) {  // this seed escapes it
    EXPECT_EQ(seen.joins_failed, 0);
  } else {
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(seen.joins_failed, 0), "");
  }
}

/// Most have joined before a burst has shown what they cost, and their handshakes share its time. Most seeds
/// show it.
TEST(dear_viewers, known_issue_a_rush_of_them_is_late_at_first) {
  std::uint64_t late = 0;
  for (std::uint64_t seed = 1; seed <= 20 && late == 0; ++seed) {
    simulated_crowd crowd({.sites = 1, .seed = seed});
    crowd.servers.set_costs(
        {.read_us = 40, .write_us = 5000, .render_ms = 0.01, .connection_us = 1500, .join_us = 600});
    crowd.join(300, 4000);
    late = crowd.run_s(14).late;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late, 0), "");
}

/// Sites of one edge, each with a link that carries 100 viewers, have been offered that many.
struct filled_links {
  explicit filled_links(std::uint32_t sites, bool stock, std::uint32_t removed_sites = 0,
                        std::uint64_t seed = 1)
      : net({.sites = sites, .machines = 1, .seed = seed, .shards_each = 4, .removed_sites = removed_sites}) {
    net.stock = stock;
    net.patient = true;
    net.set_costs({.render_ms = 0.01, .link_mbit_s = 20});
    net.set_segment_bytes(50'000);
    net.start_match(1);
    net.join(1, sites * 100, 30'000);
    EXPECT_EQ(net.run_s(35).late, 0);
    EXPECT_GT(net.viewers.size(), sites * 45);
  }

  /// In the second ten seconds after that many sites are killed.
  std::uint64_t late_after_a_loss(node_id sites = 1) {
    for (node_id lost = 0; lost < sites; ++lost) {
      net.kill(lost);
    }
    net.run_s(10);
    return net.run_s(10).late;
  }

  simulated_network net;
};

TEST(link_capacity, stock_players_fit_on_their_first_fallbacks_when_one_site_of_seven_is_lost) {
  EXPECT_EQ(filled_links(7, true).late_after_a_loss(), 0);
}

TEST(link_capacity, first_fallbacks_have_room_when_one_site_of_forty_is_lost) {
  for (const bool stock : {true, false}) {
    const std::uint64_t late = filled_links(40, stock).late_after_a_loss();
    EXPECT_EQ(late, 0);
  }
}

TEST(link_capacity, displaced_viewers_fit_when_two_sites_of_twelve_are_lost) {
  for (const bool stock : {true, false}) {
    for (const std::uint64_t seed : seeds(3)) {
      EXPECT_EQ(filled_links(12, stock, 0, seed).late_after_a_loss(2), 0) << stock << ' ' << seed;
    }
  }
}

TEST(link_capacity, five_sites_admit_what_three_can_carry) {
  EXPECT_LE(filled_links(5, false).net.viewers.size(), 300);
}

TEST(link_capacity, removed_sites_are_not_room) {
  const std::size_t admitted = filled_links(5, false, 5).net.viewers.size();
  EXPECT_LE(admitted, 300);
}

}  // namespace
}  // namespace touchline::testing
