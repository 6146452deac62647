// What a site of 25 spends on sharing composites, in calm and in trouble.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "render/fake_site.h"
#include "util/tunable.h"

namespace touchline::render {
namespace {

constexpr node_id machines = 25;

/// Each machine has 300 viewers of 400 combinations. A third wait for the next segment, and the rest are
/// stock players, which ask at moments of their own for one that has come.
class site_traffic : public ::testing::Test {
 protected:
  struct viewer {
    node_id machine = 0;
    combination choice;
    segment_number behind = 0;
    millis phase_ms = 0;
  };
  /// For each machine and second.
  struct rates {
    double messages = 0;
    double bytes = 0;
    double composites = 0;
  };

  site_traffic() {
    for (node_id id = 0; id < machines; ++id) {
      site.machines[id].feed.base = share(std::string(4096, 'v'));
      for (int index = 0; index < 300; ++index) {
        const bool is_stock = index % 3 != 0;
        audience.push_back({id, any_choice(),
                            is_stock ? static_cast<segment_number>(site.world.between(1, 3)) : 0,
                            is_stock ? site.world.between(0, 1990) : site.world.between(500, 1000)});
      }
    }
    for (; next < 3; ++next) {
      site.publish();
    }
    site.world.filter = [this](node_id /*from*/, node_id /*to*/, rpc::channel on, std::string_view bytes) {
      const bool counts = on == rpc::channel::render || on == rpc::channel::render_bulk;
      spent.messages += counts ? 1 : 0;
      spent.bytes += counts ? static_cast<double>(bytes.size()) : 0;
      return !counts || !site.world.chance(loss);
    };
    play(6);
  }
  void TearDown() override { util::set_tunables("panic_gap_ms=400"); }

  combination any_choice() { return nth(static_cast<int>(site.world.between(0, 399))); }

  rates play(int segments) {
    spent = {.composites = -composites_made()};
    for (int played = 0; played < segments; ++played) {
      for (const viewer& each : audience) {
        site.world.at(site.world.now_ms() + each.phase_ms, [this, &each] {
          if (!site.world[each.machine].paused()) {
            site.machines[each.machine].ask(next - each.behind, each.choice);
            ++asked;
          }
        });
      }
      site.world.run_for(segment_period_ms);
      site.publish();
      ++next;
    }
    const double machine_seconds = machines * segments * 2.0;
    const rates seen{spent.messages / machine_seconds, spent.bytes / machine_seconds,
                     (spent.composites + composites_made()) / machine_seconds};
    RecordProperty(fmt::format("until_{}", next),
                   fmt::format("{:.1f} messages, {:.0f} bytes, {:.1f} composites", seen.messages, seen.bytes,
                               seen.composites));
    return seen;
  }

  void expect_all_had_their_own() {
    site.world.run_for(400);
    std::size_t own = 0;
    for (const fake_machine& machine : site.machines) {
      for (const auto& [who, answer] : machine.answers) {
        own += *answer.body.at(0) == testing::fake_compositor::label(answer.number, answer.choice) ? 1 : 0;
      }
    }
    EXPECT_EQ(own, asked);
  }

  fake_site site{machines, 0.25};
  std::vector<viewer> audience;
  segment_number next = 0;
  std::size_t asked = 0;
  double loss = 0;
  rates spent;
};

/// Each of the 400 once a segment.
constexpr double shared_composites = 400.0 / machines / 2;

TEST_F(site_traffic, in_calm_is_one_bundle_for_each_peer_and_segment) {
  const rates calm = play(5);
  EXPECT_LE(calm.messages, 12);
  EXPECT_LE(calm.composites, shared_composites);
  EXPECT_LE(calm.bytes, 10'000);
  expect_all_had_their_own();
}

TEST_F(site_traffic, stays_low_when_a_tenth_of_the_viewers_change_their_minds_in_each_segment) {
  for (int round = 0; round < 5; ++round) {
    for (viewer& each : audience) {
      each.choice = site.world.chance(0.1) ? any_choice() : each.choice;
    }
    EXPECT_LE(play(1).messages, 15);
  }
  expect_all_had_their_own();
}

TEST_F(site_traffic, does_not_grow_when_a_fifth_of_the_machines_go_silent) {
  site.world.run_for(400);
  for (node_id id = 0; id < machines; id += 5) {
    site.world[id].pause();
  }
  EXPECT_LE(play(3).messages, 12);
  expect_all_had_their_own();
}

TEST_F(site_traffic, does_not_grow_when_a_third_of_the_bundles_are_lost) {
  loss = 0.33;
  EXPECT_LE(play(5).messages, 18);
  loss = 0;
  play(3);
  EXPECT_LE(play(2).composites, shared_composites);
  expect_all_had_their_own();
}

TEST_F(site_traffic, in_panic_what_is_late_is_made_in_place_and_no_owner_changes) {
  const auto owners = [this] {
    std::vector<std::optional<node_id>> all(400);
    for (int index = 0; index < 400; ++index) {
      all[index] = site.machines[1].cache().owner_of(1, nth(index));
    }
    return all;
  };
  const auto before = owners();
  util::set_tunables("panic_gap_ms=0");
  loss = 0.5;
  EXPECT_LE(play(5).messages, 13);
  EXPECT_EQ(owners(), before);
  expect_all_had_their_own();
}

TEST_F(site_traffic, ends_soon_after_the_viewers_have_left) {
  audience.clear();
  play(4);
  const rates after = play(2);
  EXPECT_EQ(after.messages, 0);
  EXPECT_EQ(after.composites, 0);
}

}  // namespace
}  // namespace touchline::render
