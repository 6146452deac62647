// How a burst's work and its results travel within a site.
#include <gtest/gtest.h>

#include "model/tunables.h"
#include "render/fake_site.h"

namespace touchline::render {
namespace {

constexpr double cost_ms = 1;
constexpr int combinations = 200;

/// Machine 0 wants every combination of that segment, and has told their owners.
void ask_ahead(fake_site& site, segment_number number) {
  for (int index = 0; index < combinations; ++index) {
    site.machines[0].ask(number, nth(index));
  }
  site.world.run_for(segment_period_ms / 2);
}

/// The time until the last answer, all of which must be right.
millis burst_ms(fake_site& site, millis arrived_ms) {
  site.world.run_for(segment_period_ms / 2);
  millis last_ms = 0;
  EXPECT_EQ(site.machines[0].answers.size(), combinations);
  for (const auto& [who, answer] : std::exchange(site.machines[0].answers, {})) {
    EXPECT_EQ(*answer.body.at(0), testing::fake_compositor::label(answer.number, answer.choice));
    last_ms = std::max(last_ms, answer.at_ms);
  }
  return last_ms - arrived_ms;
}

/// Each has 50 ms of work in batches of 3, and machine 2 takes 150 over it. All have measured their costs.
void make_one_slow(fake_site& site) {
  for (fake_machine& machine : site.machines) {
    machine.batch_ms = 3;
  }
  ask_ahead(site, 0);
  burst_ms(site, site.publish());
  site.machines[2].batch_ms = 9;
  ask_ahead(site, 1);
}

TEST(work_stealing, machines_that_finish_early_shorten_a_slow_ones_burst) {
  fake_site site(4, cost_ms);
  make_one_slow(site);
  const double before = composites_made();
  EXPECT_LT(burst_ms(site, site.publish()), 100);
  EXPECT_LE(composites_made() - before, combinations * 1.05);
}

TEST(work_stealing, a_thief_that_freezes_delays_nobody) {
  fake_site site(4, cost_ms);
  make_one_slow(site);
  const prometheus::Counter& stolen = util::counter("touchline_composites_stolen_total", "");
  const double before = stolen.Value();
  const millis arrived_ms = site.publish();
  while (stolen.Value() == before && site.world.now_ms() < arrived_ms + 100) {
    site.world.run_for(1);
  }
  ASSERT_GT(stolen.Value(), before);
  site.world.run_for(5);  // for their own last results to arrive
  site.world[1].pause();
  site.world[3].pause();
  EXPECT_LT(burst_ms(site, arrived_ms), 165);
}

TEST(work_stealing, machines_that_share_cores_take_nothing) {
  fake_site site(4, cost_ms, 0.25);
  make_one_slow(site);
  const std::uint64_t before = site.machines[2].compositor.rendered;
  burst_ms(site, site.publish());
  EXPECT_EQ(site.machines[2].compositor.rendered - before, combinations / 4);
}

TEST(gathering, small_composites_cross_the_site_with_each_report_of_progress) {
  fake_site site(2, cost_ms);
  for (fake_machine& machine : site.machines) {
    machine.batch_ms = 3;
  }
  ask_ahead(site, 0);
  std::set<millis> sent_at_ms;
  site.world.filter = [&](node_id from, node_id /*to*/, rpc::channel on, std::string_view /*bytes*/) {
    if (from == 1 && on == rpc::channel::render_bulk) {
      sent_at_ms.insert(site.world.now_ms());
    }
    return true;
  };
  EXPECT_LT(burst_ms(site, site.publish()), 120);  // so the last did not wait for others
  EXPECT_EQ(sent_at_ms.size(), 2);                 // of over 30 batches
}

/// Each of five machines has 25 ms of work a segment. Live viewers wait for a fifth of it, and stock players
/// ask for the rest later. Those are more to a combination, so that they would go first by their numbers.
struct mixed_site {
  static constexpr int live = 100;
  static constexpr int all = 400;

  mixed_site() {
    for (fake_machine& machine : site.machines) {
      machine.batch_ms = 3;
    }
    for (int warm_up = 0; warm_up < 3; ++warm_up) {
      play();
    }
  }

  /// Returns the longest wait of machine 0's live viewers.
  millis play(const std::function<void()>& on_arrival = [] {}) {
    fake_machine& watched = site.machines[0];
    watched.answers.clear();
    for (int index = 0; index < live; ++index) {
      watched.ask(next, nth(index));
    }
    site.world.run_for(segment_period_ms / 2);
    const millis arrived_ms = site.publish();
    on_arrival();
    site.world.run_for(segment_period_ms / 4);
    EXPECT_EQ(watched.answers.size(), live);
    millis last_ms = 0;
    for (const auto& [who, answer] : watched.answers) {
      EXPECT_FALSE(answer.plain);
      last_ms = std::max(last_ms, answer.at_ms);
    }
    for (int index = 2 * live; index < 2 * all; ++index) {
      watched.ask(next, nth(index / 2));
    }
    site.world.run_for(segment_period_ms / 4);
    ++next;
    return last_ms - arrived_ms;
  }

  fake_site site{5, 0.3};
  segment_number next = 0;
};

TEST(gathering, composites_that_viewers_wait_for_do_not_wait_for_those_of_stock_players) {
  mixed_site mixed;
  const std::uint64_t before = mixed.site.world[1].messages_sent;
  EXPECT_LE(mixed.play(), 12);
  EXPECT_LE(mixed.site.world[1].messages_sent - before, 2 + tune::steal_from_peers());
}

TEST(gathering, an_owner_that_is_starved_holds_up_its_site_for_little_longer_than_the_others_take) {
  mixed_site mixed;
  for (int segment = 0; segment < 5; ++segment) {
    const auto stall = [&world = mixed.site.world] {
      world[3].pause();
      world.at(world.now_ms() + 140, [&world] { world[3].resume(); });
    };
    EXPECT_LE(mixed.play(stall), 65);
  }
}

}  // namespace
}  // namespace touchline::render
