// Large segments that fill a link while none waits in the edge, so that only their downloads show it.
#include <gtest/gtest-spi.h>

#include "edge/simulated_network.h"

namespace touchline::testing {
namespace {

void set_others_link_room(edge::load_controller& load, std::int64_t viewers, std::uint32_t on_full_links) {
  load.set_terms({load.terms().given, viewers, on_full_links});
}

/// With three sites, joins stop where the link is busy for 1,230 ms of a period.
struct shared_downloads : ::testing::Test {
  shared_downloads() {
    for (std::uint64_t viewer = 0; viewer < sockets.size(); ++viewer) {
      parts.viewers.take({.session = {.random = viewer}}, false).requests = 1;
    }
  }

  /// Each viewer downloads 750 KB a period in that time. They are divided among matches that are out of step.
  void play(std::size_t periods, millis each_ms, std::size_t matches = 1) {
    for (std::size_t burst = 0; burst < periods * matches; ++burst) {
      for (std::size_t index = burst % matches; index < sockets.size(); index += matches) {
        sockets.at(index).mbit_s = 6000 / static_cast<double>(each_ms);
        machine.send(sockets.at(index), 750'000, true, [](double /*at_ms*/) {});
      }
      net.world.run_for(segment_period_ms / static_cast<millis>(matches));
      if ((burst + 1) % matches == 0) {
        load.end_period();
      }
    }
  }
  [[nodiscard]] bool full() const { return load.state() == load_state::full; }

  simulated_network net{{.sites = 3, .machines = 1}};
  simulated_edge& machine = net.edges[0];
  const edge::edge_context& parts = machine.core.context();
  edge::load_controller load{machine.host,  machine.view,     machine,
                             parts.viewers, parts.renditions, machine.core.load().terms()};
  std::array<simulated_socket, 4> sockets;
};

TEST_F(shared_downloads, lines_of_twice_the_videos_rate_do_not_hide_that_they_have_slowed) {
  play(3, 1100);
  EXPECT_FALSE(full());
  play(2, 1400);
  EXPECT_TRUE(full());
}

TEST_F(shared_downloads, the_bursts_of_several_matches_add_up) {
  play(3, 100, 4);
  play(3, 220, 4);
  EXPECT_FALSE(full());
  play(3, 380, 4);
  EXPECT_TRUE(full());
}

/// Half of this edge's viewers watch one match of three, so it has more of the link in that one's bursts.
TEST_F(shared_downloads, known_issue_an_uneven_share_of_several_matches_makes_the_link_look_emptier) {
  play(3, 100, 3);
  play(4, 450, 3);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(full()), "");
}

TEST_F(shared_downloads, a_stated_link_fills_by_arithmetic_although_its_matches_are_out_of_step) {
  machine.feed.base = share(std::string(750'000, 'x'));
  machine.feed.publish(7);
  load.match_changed(machine.feed.match(7));
  for (const double mbit_s : {20, 30}) {  // of which joins may fill 61%, and these viewers take 12
    machine.costs.stated_mbit_s = mbit_s;
    play(3, 100, 3);
    play(4, 450, 3);
    EXPECT_EQ(full(), mbit_s == 20);
  }
}

TEST_F(shared_downloads, another_sites_full_link_paces_joins_here_and_hides_no_room) {
  load.end_period();
  set_others_link_room(load, -200, 300);
  std::uint64_t next = sockets.size();
  const auto add = [&](int viewers, bool joining) {
    for (; viewers > 0; --viewers) {
      parts.viewers.take({.session = {.random = next++}}, joining).requests = 1;
    }
  };
  add(150, false);  // who have left the full link
  add(40, true);
  EXPECT_GT(load.limit(), 4000);
  add(40, true);
  EXPECT_TRUE(full());
  load.end_period();
  EXPECT_GT(load.limit(), 4000);
}

TEST_F(shared_downloads, one_burst_of_that_length_leaves_room) {
  play(3, 100);
  play(3, 380);
  EXPECT_FALSE(full());
}

TEST_F(shared_downloads, an_edge_that_they_make_full_tells_the_others) {
  play(3, 200);
  EXPECT_EQ(load.link_room(), 0);
  play(2, 1000);
  EXPECT_LT(load.link_room(), 0);
}

TEST_F(shared_downloads, an_edge_whose_link_goes_on_filling_spills_no_more_joins) {
  play(3, 200);
  play(2, 900);
  EXPECT_TRUE(full());
  EXPECT_FALSE(load.joins_must_wait());
  play(2, 1100);
  EXPECT_TRUE(load.joins_must_wait());
}

TEST_F(shared_downloads, those_that_were_never_quicker_count_only_while_another_edge_says_so) {
  play(3, 1000);
  EXPECT_FALSE(full());
  set_others_link_room(load, -1, 4);
  EXPECT_TRUE(full());
  EXPECT_EQ(load.link_room(), 0);
  play(2, 300);
  EXPECT_FALSE(full());
}

TEST_F(shared_downloads, newcomers_quick_first_downloads_do_not_hide_them) {
  play(3, 1000);
  std::array<simulated_socket, 2> newcomers;
  for (simulated_socket& each : newcomers) {
    machine.send(each, 750'000, true, [](double /*at_ms*/) {});
  }
  play(1, 1000);
  set_others_link_room(load, -1, 4);
  EXPECT_TRUE(full());
}

TEST_F(shared_downloads, a_few_viewers_elsewhere_do_not_speak_for_many_here) {
  play(3, 1000);
  set_others_link_room(load, -1, 1);
  EXPECT_FALSE(full());
}

TEST_F(shared_downloads, fast_viewers_here_show_that_the_full_link_is_another) {
  std::array<simulated_socket, 2> fast;
  for (int period = 0; period < 3; ++period) {
    for (simulated_socket& each : fast) {
      each.mbit_s = 100;
      machine.send(each, 750'000, true, [](double /*at_ms*/) {});
    }
    play(1, 1000);
  }
  set_others_link_room(load, -1, 4);
  EXPECT_FALSE(full());
}

/// No link is shared here, but downloads cannot show that.
TEST_F(shared_downloads, known_issue_the_own_lines_of_all_of_a_few_viewers_slow_at_once) {
  play(3, 100);
  ASSERT_FALSE(full());
  play(2, 1300);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(full()), "");
}

TEST(download_times, one_viewers_connections_are_one_line) {
  const auto slowed = [](std::array<std::uint32_t, 3> viewers) {
    congestion::download_times times;
    for (const millis took_ms : {100, 1500}) {
      for (const std::uint32_t& viewer : viewers) {
        times.ended({&viewer, static_cast<std::uint64_t>(took_ms), 750'000, took_ms, viewer}, 2000 + took_ms);
      }
    }
    return times.stats({}, 4000).slowed;
  };
  EXPECT_TRUE(slowed({1, 2, 3}));
  EXPECT_FALSE(slowed({1, 1, 1}));
}

TEST_F(shared_downloads, so_do_several_matches_that_have_slowed_only_a_little) {
  play(3, 280, 4);
  play(3, 400, 4);
  EXPECT_FALSE(full());
  set_others_link_room(load, -1, 4);
  EXPECT_TRUE(full());
}

TEST_F(shared_downloads, slow_lines_cost_no_rendition_while_one_is_fast) {
  edge::link_estimate cost(machine.window());
  simulated_socket fast;
  machine.send(fast, 400'000, true, [](double /*at_ms*/) {});
  play(1, 1800);
  EXPECT_LT(cost.end_period(5).download_ms, 300);
  play(6, 1800);
  EXPECT_GT(cost.end_period(4).download_ms, 1700);
}

}  // namespace
}  // namespace touchline::testing
