// Who goes first at an edge whose link carries 47 viewers, and what waits.
#include <gtest/gtest-spi.h>

#include "edge/simulated_network.h"

namespace touchline::testing {
namespace {

struct seats : ::testing::Test {
  seats() {
    net.set_costs({.link_mbit_s = 20, .stated_mbit_s = 20});
    net.set_segment_bytes(100'000);
    net.patient = true;
    net.least_wait_ms = 4000;
    net.start_match(1);
    net.run_s(70);
    net.join(1, 30, 10'000);
    net.run_s(15);
    EXPECT_EQ(net.viewers.size(), 30);
  }

  /// Of the 30 who came first. One who gets nothing counts too.
  std::uint64_t late_in_s(millis seconds) {
    const std::uint64_t late = net.run_s(seconds).late;
    return late + std::ranges::count_if(net.viewers,
                                        [this](const auto& who) { return who.next + 1 < match.next(); });
  }
  /// It joined before everyone else, and has no place here.
  session_claims stranger(std::uint64_t id) {
    session_claims session = net.viewers[0].session;
    session.session.random = id;
    return session;
  }
  simulated_connection& ask(const session_claims& session, segment_number number) {
    connections.emplace_back().get(net.world, machine, net.signer.token_for(session), number, "");
    return connections.back();
  }
  /// It asks for each segment as soon as it has the last.
  void play(const session_claims& session, segment_number from, const std::string& query) {
    simulated_connection& line = connections.emplace_back();
    const auto get = [=, this, &line](segment_number number) {
      line.get(net.world, machine, net.signer.token_for(session), number, query);
    };
    line.on_response = [=, this, &line]() mutable {
      from += line.last.value().status == 200 ? 1 : 0;
      played += line.last.value().status == 200 ? 1 : 0;
      net.world.at(line.last.value().last_byte_ms, [=] { get(from); });
    };
    get(from);
  }

  simulated_network net{{.machines = 1}};
  simulated_edge& machine = net.edges[0];
  feed::match& match = machine.feed.match(1);
  std::deque<simulated_connection> connections;
  int played = 0;
};

TEST_F(seats, stock_players_who_are_behind_catch_up_in_what_is_spare) {
  for (std::uint64_t id = 0; id < 8; ++id) {
    play(stranger(id), match.next() - 14, "");
  }
  EXPECT_EQ(late_in_s(30), 0);
  EXPECT_GE(played, 8 * (14 + 14));
}

TEST_F(seats, those_whose_places_have_lapsed_come_after_those_who_stayed) {
  for (std::uint64_t id = 0; id < 60; ++id) {
    play(stranger(id), match.next(), id % 2 == 0 ? "" : "wait=4000");
  }
  EXPECT_EQ(late_in_s(20), 0);
  EXPECT_GE(played, 9 * 16) << "the link was left idle";
}

/// One whose standby's site is silent too has nothing else to go by.
TEST_F(seats, a_viewer_at_the_live_edge_is_not_told_to_wait_so_long_that_it_could_not_fail_over) {
  const edge::load_controller& load = machine.core.load();
  const millis now_ms = machine.host.now_ms();
  EXPECT_LE(load.patience_ms(now_ms + 1000, load.delay_ms()), 1600);
  EXPECT_LE(load.patience_ms(now_ms + 1000, promised_ms), 1600);
  EXPECT_EQ(load.patience_ms(now_ms - 3000, promised_ms), tune::max_patience_ms());
}

TEST_F(seats, a_stock_player_that_is_far_behind_goes_first_only_while_bursts_leave_time) {
  const auto goes_first = [this](std::uint64_t id) {
    net.run_s(6);
    net.world.run_for(match.seals.back()->arrived_local_ms + segment_period_ms + 100 - machine.host.now_ms());
    const simulated_connection& line = ask(stranger(id), match.next() - 10);
    net.world.run_for(500);
    return line.last.has_value();
  };
  EXPECT_TRUE(goes_first(100));
  for (std::uint64_t id = 0; id < 13; ++id) {
    play(stranger(id), match.next(), "wait=4000");
  }
  EXPECT_FALSE(goes_first(101));
}

TEST_F(seats, nor_when_a_dear_segment_fills_the_link_after_cheap_ones) {
  net.set_segment_bytes(10'000);
  for (std::uint64_t id = 0; id < 13; ++id) {
    play(stranger(id), match.next(), "wait=4000");
  }
  net.run_s(20);
  net.set_segment_bytes(100'000);
  net.world.run_for(match.seals.back()->arrived_local_ms + segment_period_ms + 100 - machine.host.now_ms());
  const simulated_connection& line = ask(stranger(100), match.next() - 10);
  net.world.run_for(500);
  EXPECT_FALSE(line.last);
}

/// It asks just before a segment comes, and its lease comes just after.
TEST_F(seats, one_that_was_near_enough_when_it_asked_keeps_its_turn) {
  for (std::uint64_t id = 0; id < 13; ++id) {
    play(stranger(id), match.next(), "wait=4000");
  }
  net.run_s(6);
  net.world.run_for(match.seals.back()->arrived_local_ms + segment_period_ms - 20 - machine.host.now_ms());
  const simulated_connection& line = ask(stranger(100), match.next() - 5);
  net.world.run_for(500);
  EXPECT_EQ(line.last.value().status, 200);
}

TEST_F(seats, one_that_turns_up_at_a_full_edge_and_hangs_up_keeps_no_place_there) {
  for (std::uint64_t id = 0; id < 20; ++id) {
    play(stranger(id), match.next(), "wait=4000");
  }
  net.run_s(6);
  simulated_connection& line = ask(stranger(100), match.next() - 3);
  net.world.run_for(800);
  edge::viewer_table& viewers = machine.core.context().viewers;
  ASSERT_FALSE(line.last);
  ASSERT_NE(viewers.find(stranger(100).session), nullptr);
  ++line.serial;
  net.world.run_for(150);
  EXPECT_EQ(viewers.find(stranger(100).session), nullptr);
}

TEST_F(seats, those_who_are_a_little_late_keep_pace_while_others_catch_up) {
  net.join(1, 15, 6000);
  net.run_s(12);
  ASSERT_GE(net.viewers.size(), 43);
  net.stalled = true;
  net.run_s(2);
  net.stalled = false;
  for (int period = 0; period < 10; ++period) {
    net.run_s(2);
    EXPECT_LE(match.next() -
                  std::ranges::min(net.viewers | std::views::transform(&simulated_network::viewer::next)),
              3);
  }
}

TEST_F(seats, known_issue_one_who_has_gone_back_waits_while_live_viewers_fill_the_link) {
  match.info.mutable_choices()->set_rewind_s(3600);
  for (std::uint64_t id = 0; id < 20; ++id) {
    play(stranger(id), match.next(), "wait=4000");
  }
  net.run_s(6);
  const simulated_connection& line = ask(stranger(100), 0);
  net.world.run_for(promised_ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(line.last && line.last->status == 200), "");
}

TEST(moves, one_does_not_wait_for_a_late_viewer_to_catch_up) {
  simulated_network net{{.machines = 2}};
  net.start_match(1);
  net.join(1, 1, 0);
  net.run_s(9);
  const simulated_network::viewer& who = net.viewers.at(0);
  net.edges[who.at].core.context().viewers.find(who.session.session)->moving_to = 1 - who.at;
  simulated_connection line;
  line.get(net.world, net.edges[who.at], who.token, 1, "wait=4000");
  net.world.run_for(200);
  EXPECT_EQ(line.last.value().status, 307);
}

/// A simulated connection keeps its answer's video until it asks again, as an unread one would.
TEST_F(seats, old_video_waits_until_slow_readers_have_freed_memory) {
  net.set_costs({});
  net.run_s(2);
  machine.feed.blobs = [](std::string_view /*hash*/) {
    return share(std::string(std::size_t{15} << 20, 'x'));
  };
  for (segment_number number = 0; number < 14; ++number) {
    ask(stranger(number), number);
  }
  const auto answered = [this] {
    net.world.run_for(400);
    return std::ranges::count_if(connections,
                                 [](const auto& each) { return each.last && each.last->status == 200; });
  };
  EXPECT_EQ(answered(), 12);  // three quarters of 256 MiB
  for (simulated_connection& each : connections) {
    if (each.last) {
      each.last->video = nullptr;
    }
  }
  EXPECT_EQ(answered(), 14);
}

/// ffmpeg opens two segments of every track, and reads none of them until it has opened all.
TEST_F(seats, one_session_that_reads_nothing_gets_half_of_the_memory_and_keeps_no_other_from_old_video) {
  net.set_costs({});
  net.run_s(2);
  machine.feed.blobs = [](std::string_view /*hash*/) {
    return share(std::string(std::size_t{10} << 20, 'x'));
  };
  for (segment_number number = 0; number < 20; ++number) {
    ask(stranger(1), number);
  }
  net.run_s(1);
  EXPECT_EQ(std::ranges::count_if(connections, [](const auto& each) { return each.last.has_value(); }), 10);
  const simulated_connection& other = ask(stranger(2), 20);
  net.run_s(1);
  EXPECT_EQ(other.last.value().status, 200);
}

TEST_F(seats, several_sessions_that_read_nothing_keep_no_other_from_old_video) {
  net.set_costs({});
  net.run_s(2);
  machine.feed.blobs = [](std::string_view /*hash*/) {
    return share(std::string(std::size_t{10} << 20, 'x'));
  };
  segment_number number = 0;
  for (const segment_number until : {10, 16, 20, 23}) {
    for (; number < until; ++number) {
      ask(stranger(until), number);
    }
    net.world.run_for(200);
  }
  const simulated_connection& other = ask(stranger(1), number);
  net.world.run_for(200);
  EXPECT_EQ(other.last.value().status, 200);
}

}  // namespace
}  // namespace touchline::testing
