#include <gtest/gtest.h>

#include "model/tunables.h"
#include "render/fake_site.h"

namespace touchline::render {
namespace {

// Dear enough that a batch holds one composite, so that batch_ms is the time that each takes.
constexpr double dear = 12;

void ask_for_many(fake_machine& machine, segment_number number, int combinations) {
  for (int index = 0; index < combinations; ++index) {
    machine.ask(number, nth(index));
  }
}

void expect_all_own(const fake_machine& machine, std::size_t count, millis by_ms) {
  ASSERT_EQ(machine.answers.size(), count);
  for (const auto& [who, answer] : machine.answers) {
    EXPECT_FALSE(answer.plain);
    EXPECT_LE(answer.at_ms, by_ms);
    EXPECT_EQ(*answer.body.at(0), testing::fake_compositor::label(answer.number, answer.choice));
  }
}

TEST(render_cache, a_combination_is_made_once_for_the_whole_site) {
  fake_site site(5);
  for (fake_machine& machine : site.machines) {
    ask_for_many(machine, 0, 100);
  }
  site.world.run_for(1000);
  const double before = composites_made();
  const millis arrived_ms = site.publish();
  site.world.run_for(100);
  EXPECT_EQ(composites_made() - before, 100);
  for (const fake_machine& machine : site.machines) {
    expect_all_own(machine, 100, arrived_ms + 30);
  }
}

TEST(render_cache, bands_are_not_given_up_because_the_burst_is_long) {
  fake_site site(1, dear);
  fake_machine& machine = site.machines[0];
  machine.compositor.has_bands = true;
  machine.time_to_write_ms = tune::render_deadline_ms();
  machine.batch_ms = 5;
  ask_for_many(machine, 0, 20);
  site.world.run_for(1000);
  const millis arrived_ms = site.publish();
  site.world.run_for(1000);
  expect_all_own(machine, 20, arrived_ms + on_time_ms);

  machine.batch_ms = 5000;
  const waiter stuck = machine.ask(1, nth(0));
  site.publish();
  site.world.run_for(on_time_ms + (2 * tune::review_every_ms()));
  EXPECT_TRUE(machine.answers.at(stuck).plain);
}

TEST(render_cache, a_latecomers_composite_is_not_given_up_because_others_wait_for_the_next_segment) {
  fake_site site(1);
  fake_machine& machine = site.machines[0];
  machine.batch_ms = 2 * tune::review_every_ms();
  site.publish();
  site.world.run_for(segment_period_ms - 1);
  const waiter latecomer = machine.ask(0, nth(0));
  machine.time_to_write_ms = on_time_ms;
  site.publish();
  site.world.run_for(on_time_ms);
  EXPECT_FALSE(machine.answers.at(latecomer).plain);
}

TEST(render_cache, a_stock_player_three_behind_is_served_from_the_owners_copy) {
  fake_site site(3);
  site.machines[0].ask(0, nth(7));
  for (int segment = 0; segment < 4; ++segment) {
    site.publish();
    site.world.run_for(segment_period_ms);
  }
  const double before = composites_made();
  site.machines[1].ask(0, nth(7));
  site.world.run_for(10);
  EXPECT_EQ(composites_made(), before);
  expect_all_own(site.machines[1], 1, site.world.now_ms());
}

TEST(render_cache, requests_ahead_stay_gathered_while_old_segments_are_asked_for) {
  fake_site site(2, 1);
  ask_for_many(site.machines[0], 0, 40);
  site.publish();
  site.world.run_for(segment_period_ms + 100);
  const std::uint64_t before = site.world[0].messages_sent;
  for (int index = 0; index < 40; ++index) {
    site.machines[0].ask(1, nth(200 + index));
    if (site.machines[0].cache().owner_of(1, nth(100 + index)) == 0) {
      site.machines[0].ask(0, nth(100 + index));
    }
    site.world.run_for(10);
  }
  ASSERT_GT(site.machines[0].answers.size(), 50);
  site.world.run_for(tune::request_ahead_every_ms());
  EXPECT_EQ(site.world[0].messages_sent - before, 1);
}

TEST(render_cache, a_frozen_owner_is_failed_over_before_anyone_is_late) {
  fake_site site(4);
  ask_for_many(site.machines[0], 0, 100);
  site.world.run_for(1000);
  site.world[2].pause();
  const millis arrived_ms = site.publish();
  site.world.run_for(1000);
  expect_all_own(site.machines[0], 100, arrived_ms + 250);
}

TEST(render_cache, requests_to_an_owner_that_died_are_sent_again_at_once) {
  fake_site site(4);
  ask_for_many(site.machines[0], 0, 100);
  site.world.run_for(1000);
  site.world[2].kill();
  const millis arrived_ms = site.publish();
  site.world.run_for(1000);
  expect_all_own(site.machines[0], 100, arrived_ms + 40);
}

TEST(render_cache, a_very_slow_owner_is_failed_over) {
  fake_site site(3, dear);
  for (fake_machine& machine : site.machines) {
    machine.batch_ms = 5;
  }
  site.machines[1].batch_ms = 400;
  ask_for_many(site.machines[0], 0, 30);
  site.world.run_for(1000);
  const millis arrived_ms = site.publish();
  site.world.run_for(2000);
  expect_all_own(site.machines[0], 30, arrived_ms + 600);
}

TEST(render_cache, an_idle_machine_makes_for_itself_what_a_somewhat_slow_owner_still_owes) {
  fake_site site(3, dear);
  site.machines[1].batch_ms = 35;
  ask_for_many(site.machines[0], 0, 30);
  site.world.run_for(1000);
  const millis arrived_ms = site.publish();
  site.world.run_for(2000);
  expect_all_own(site.machines[0], 30, arrived_ms + 250);
}

TEST(render_cache, on_shared_cores_a_somewhat_slow_owners_work_is_not_done_twice) {
  fake_site site(3, dear, 0.125);
  site.machines[1].batch_ms = 35;
  ask_for_many(site.machines[0], 0, 30);
  site.world.run_for(1000);
  const double before = composites_made();
  const millis arrived_ms = site.publish();
  site.world.run_for(2000);
  expect_all_own(site.machines[0], 30, arrived_ms + 400);
  EXPECT_EQ(composites_made() - before, 30);
}

TEST(render_cache, a_very_slow_machine_has_its_own_viewers_composites_made_by_its_site_peers) {
  fake_site site(3, dear / 4);
  for (fake_machine& machine : site.machines) {
    machine.batch_ms = 5;
    ask_for_many(machine, 0, 30);
  }
  site.machines[1].batch_ms = 400;
  site.world.run_for(1000);
  const millis arrived_ms = site.publish();
  site.world.run_for(2000);
  expect_all_own(site.machines[1], 30, arrived_ms + 700);
}

TEST(render_cache, a_composite_that_outruns_the_base_waits_for_it) {
  fake_site site(2);
  ask_for_many(site.machines[0], 0, 10);
  site.world.run_for(1000);
  site.machines[1].publish();
  site.world.run_for(50);
  EXPECT_TRUE(site.machines[0].answers.empty());
  site.machines[0].publish();
  site.world.run_for(50);
  expect_all_own(site.machines[0], 10, site.world.now_ms());
}

TEST(render_cache, overload_gives_plain_to_the_rarest_in_time_and_takes_turns_among_them) {
  fake_site site(1, dear);
  fake_machine& machine = site.machines[0];
  machine.batch_ms = 200;
  std::set<combination> served;
  for (segment_number number = 0; number < 3; ++number) {
    machine.answers.clear();
    ask_for_many(machine, number, 16);
    const waiter popular = machine.ask(number, nth(15));
    const millis arrived_ms = site.publish();
    site.world.run_for(2500);
    ASSERT_EQ(machine.answers.size(), 17);
    EXPECT_FALSE(machine.answers[popular].plain);
    EXPECT_GE(std::ranges::count_if(machine.answers, [](const auto& each) { return each.second.plain; }), 7);
    for (const auto& [who, answer] : machine.answers) {
      EXPECT_LT(answer.at_ms - arrived_ms, 1900);
      if (!answer.plain) {
        served.insert(answer.choice);
      }
    }
  }
  EXPECT_EQ(served.size(), 16);
}

TEST(render_cache, video_goes_on_when_one_composite_takes_longer_than_a_segment) {
  fake_site site(2);
  for (fake_machine& machine : site.machines) {
    machine.batch_ms = 5000;
  }
  for (segment_number number = 0; number < 3; ++number) {
    const waiter who = site.machines[0].ask(number, nth(1));
    site.publish();
    site.world.run_for(1900);
    EXPECT_TRUE(site.machines[0].answers.at(who).plain);
    site.world.run_for(100);
  }
}

TEST(render_cache, the_live_edge_goes_before_catching_up_and_that_before_the_over_quota) {
  fake_site site(1, dear);
  fake_machine& machine = site.machines[0];
  machine.batch_ms = 10;
  site.publish();
  site.world.run_for(promised_ms + 1);
  const waiter over_quota = machine.ask(1, nth(50), true);
  const waiter live = machine.ask(1, nth(51));
  ask_for_many(machine, 0, 10);
  const waiter behind = machine.ask(0, nth(52));
  machine.ask(0, nth(52));
  site.publish();
  site.world.run_for(1000);
  EXPECT_LE(machine.answers.at(live).at_ms, machine.answers.at(behind).at_ms + 20);
  for (const auto& [who, answer] : machine.answers) {
    EXPECT_FALSE(answer.plain);
    EXPECT_LE(answer.at_ms, machine.answers.at(over_quota).at_ms);
  }
}

TEST(render_cache, a_backlog_reaches_its_end_within_two_seconds) {
  fake_site site(1);
  fake_machine& machine = site.machines[0];
  machine.batch_ms = 5000;
  millis arrived_ms = 0;
  for (int segment = 0; segment < 5; ++segment) {
    arrived_ms = site.publish();
  }
  for (segment_number number = 0; number < 5; ++number) {
    const waiter who = machine.ask(number, nth(1));
    site.world.run_until([&] { return machine.answers.contains(who); }, 3000);
  }
  EXPECT_LT(site.world.now_ms() - arrived_ms, 2000);
}

TEST(render_cache, a_backlog_whose_work_fits_in_two_seconds_gives_nobody_plain) {
  constexpr int combinations = 60;
  constexpr segment_number segments = 5;
  fake_site site(1, dear / 4);
  fake_machine& machine = site.machines[0];
  machine.batch_ms = 5;
  for (segment_number number = 0; number < segments; ++number) {
    site.publish();
  }
  std::map<waiter, segment_number> waiting;
  for (int viewer = 0; viewer < 2 * combinations; ++viewer) {
    waiting[machine.ask(0, nth(viewer < combinations ? viewer : viewer % (combinations - 10)))] = 0;
  }
  for (int step = 0; step < 2000; ++step) {
    site.world.run_for(1);
    for (const auto& [who, number] : std::exchange(waiting, {})) {
      if (machine.waiting(who)) {
        waiting[who] = number;
      } else if (number + 1 < segments) {
        waiting[machine.ask(number + 1, machine.answers.at(who).choice)] = number + 1;
      }
    }
  }
  expect_all_own(machine, std::size_t{2} * combinations * segments, site.world.now_ms());
}

TEST(render_cache, work_on_a_backlogs_first_segment_stops_when_its_viewers_have_had_plain) {
  fake_site site(1, dear / 4);
  fake_machine& machine = site.machines[0];
  machine.batch_ms = 20;
  ask_for_many(machine, 0, 100);
  site.world.run_for(1000);
  for (int segment = 0; segment < 5; ++segment) {
    site.publish();
    site.world.run_for(10);
  }
  site.world.run_for(800);
  EXPECT_EQ(machine.answers.size(), 100);
  const waiter next = machine.ask(1, nth(0));
  site.world.run_for(300);
  EXPECT_FALSE(machine.answers.at(next).plain);
}

TEST(render_cache, one_who_reaches_the_end_of_a_backlog_at_the_last_moment_is_not_held_past_the_promise) {
  fake_site site(1);
  fake_machine& machine = site.machines[0];
  machine.batch_ms = 5000;
  site.publish();
  const millis arrived_ms = site.publish();
  site.world.run_for(1980);
  const waiter who = machine.ask(1, nth(1));
  site.world.run_for(20);
  site.publish();
  site.world.run_for(50);
  const waiter after_the_next_came = machine.ask(1, nth(2));
  site.world.run_for(1000);
  EXPECT_LT(machine.answers.at(who).at_ms - arrived_ms, 2200);
  EXPECT_LT(machine.answers.at(after_the_next_came).at_ms - arrived_ms, 2250);
}

TEST(render_cache, a_crowd_that_is_behind_gets_plain_at_once_but_for_the_most_watched) {
  fake_site site(1, dear);
  fake_machine& machine = site.machines[0];
  machine.batch_ms = 80;
  site.publish();
  ask_for_many(machine, 0, 5);
  site.world.run_for(segment_period_ms);
  const millis requested_ms = site.publish();
  machine.answers.clear();
  for (int index = 10; index < 50; ++index) {
    machine.ask(0, nth(index));
  }
  const waiter popular = machine.ask(0, nth(49));
  site.world.run_for(10);
  EXPECT_GE(machine.answers.size(), 40 - static_cast<int>(static_cast<double>(tune::min_render_ms()) / dear));
  site.world.run_for(1000);
  EXPECT_FALSE(machine.answers.at(popular).plain);
  EXPECT_EQ(machine.answers.size(), 41);
  for (const auto& [who, answer] : machine.answers) {
    EXPECT_LT(answer.at_ms - requested_ms, 300);
  }
}

TEST(render_cache, what_a_slow_owner_refuses_of_an_older_segment_is_made_by_the_machine_that_wants_it) {
  fake_site site(2, dear / 10);
  site.machines[1].batch_ms = 200;
  ask_for_many(site.machines[1], 0, 30);
  for (int segment = 0; segment < 3; ++segment) {
    site.publish();
    site.world.run_for(segment_period_ms);
  }
  ask_for_many(site.machines[0], 1, 12);
  site.world.run_for(1500);
  expect_all_own(site.machines[0], 12, site.world.now_ms());
}

TEST(render_cache, a_machine_that_froze_while_compositing_does_not_take_itself_for_slow) {
  fake_site site(1, 0.9);
  fake_machine& machine = site.machines[0];
  site.publish();
  ask_for_many(machine, 0, 30);
  site.world.run_for(2000);
  ask_for_many(machine, 1, 1);
  site.publish();
  site.world[0].pause();
  site.world.run_for(5000);
  site.world[0].resume();
  site.world.run_for(10);
  site.publish();
  machine.answers.clear();
  for (int index = 1; index <= 5; ++index) {
    machine.ask(1, nth(index));
  }
  site.world.run_for(500);
  expect_all_own(machine, 5, site.world.now_ms());
}

TEST(render_cache, an_owner_without_the_base_is_failed_over) {
  fake_site site(3);
  site.machines[1].feed.base = nullptr;
  ask_for_many(site.machines[0], 0, 30);
  const millis arrived_ms = site.publish();
  site.world.run_for(1000);
  expect_all_own(site.machines[0], 30, arrived_ms + 250);
}

TEST(render_cache, a_request_that_a_restarted_owner_dropped_is_sent_again_while_its_other_work_flows) {
  fake_site site(2);
  constexpr segment_number newest = 19;
  for (segment_number number = 0; number <= newest; ++number) {
    site.machines[0].publish();
  }
  site.world.run_for(5000);
  const millis requested_ms = site.world.now_ms();
  ask_for_many(site.machines[0], newest, 10);
  site.world.run_for(20);
  for (segment_number number = 0; number <= newest; ++number) {
    site.machines[1].publish();
  }
  for (int more = 10; more < 130; ++more) {
    site.machines[0].ask(newest, nth(more));
    site.world.run_for(10);
  }
  expect_all_own(site.machines[0], 130, site.world.now_ms());
  for (waiter first = 1; first <= 10; ++first) {
    EXPECT_LT(site.machines[0].answers.at(first).at_ms, requested_ms + 100);
  }
}

TEST(render_cache, says_so_when_the_base_cannot_be_had) {
  fake_site site(1);
  site.machines[0].feed.base = nullptr;
  site.publish();
  const waiter who = site.machines[0].ask(0, nth(0));
  site.world.run_for(10);
  EXPECT_TRUE(site.machines[0].answers.at(who).body.empty());
}

TEST(render_cache, a_request_after_a_failed_fetch_of_the_base_is_rendered) {
  fake_site site(1);
  fake_machine& machine = site.machines[0];
  const shared_bytes base = std::exchange(machine.feed.base, nullptr);
  machine.ask(0, nth(0));
  site.world.run_for(1000);
  site.publish();
  site.world.run_for(10);
  machine.answers.clear();

  machine.feed.base = base;
  machine.ask(0, nth(0));
  site.world.run_for(100);
  expect_all_own(machine, 1, site.world.now_ms());
}

TEST(render_cache, a_compositor_that_fails_costs_one_overlay) {
  fake_site site(3);
  for (fake_machine& machine : site.machines) {
    machine.compositor.failing = {nth(3), nth(4), nth(5)};
  }
  ask_for_many(site.machines[0], 0, 30);
  site.world.run_for(1000);
  site.publish();
  site.world.run_for(50);
  ASSERT_EQ(site.machines[0].answers.size(), 30);
  for (const auto& [who, answer] : site.machines[0].answers) {
    EXPECT_EQ(answer.plain, site.machines[0].compositor.failing.contains(answer.choice));
  }
}

TEST(render_cache, ended_matches_give_their_memory_back_and_never_crowd_out_a_live_one) {
  fake_site site(1);
  fake_machine& machine = site.machines[0];
  machine.feed.base = share(std::string(1 << 20, 'x'));
  for (match_id match = 2; match <= 6; ++match) {
    machine.feed.publish(match);
    for (int index = 0; index < 120; ++index) {
      machine.ask(0, nth(index), false, match);
    }
    site.world.run_for(1000);
    machine.feed.end(match);
    EXPECT_LE(util::gauge("touchline_cache_bytes", "").Value(), tune::cache_mib() << 20);
  }
  site.publish();
  const double before = composites_made();
  for (int repeat = 0; repeat < 5; ++repeat) {
    machine.ask(0, nth(1));
    site.world.run_for(100);
  }
  EXPECT_EQ(composites_made() - before, 1);
  site.world.run_for(20'000);
  EXPECT_EQ(util::gauge("touchline_cache_bytes", "").Value(), 0);
}

TEST(render_cache, a_composite_crosses_the_site_without_its_base) {
  fake_site site(3, 0.5);
  for (fake_machine& machine : site.machines) {
    machine.feed.base = share(std::string(500'000, 'x'));
  }
  for (segment_number number = 0; number < 3; ++number) {
    site.machines[0].answers.clear();
    site.world[1].bytes_sent = 0;
    ask_for_many(site.machines[0], number, 30);
    site.world.run_for(1000);
    site.publish();
    site.world.run_for(1000);
  }
  expect_all_own(site.machines[0], 30, site.world.now_ms());
  EXPECT_LT(site.world[1].bytes_sent, 5000);
  EXPECT_EQ(site.machines[0].compositor.rendered, 3U * 10);
  for (const auto& [who, answer] : site.machines[0].answers) {
    EXPECT_EQ(answer.body.at(1), site.machines[0].feed.base);
  }
}

TEST(render_cache, when_every_machine_is_slow_little_is_rendered_twice) {
  fake_site site(10, 3);
  for (node_id id = 0; id < 10; ++id) {
    site.machines[id].batch_ms = 6 + (2 * id);
  }
  const double before = composites_made();
  for (segment_number number = 0; number < 10; ++number) {
    for (fake_machine& machine : site.machines) {
      ask_for_many(machine, number, 400);
    }
    site.world.run_for(600);
    site.publish();
    site.world.run_for(1400);
  }
  EXPECT_LT(composites_made() - before, 10 * 400 * 1.1);
  expect_all_own(site.machines[0], 4000, site.world.now_ms());
}

}  // namespace
}  // namespace touchline::render
