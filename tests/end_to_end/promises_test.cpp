// From an upload to a viewer. Each seed picks a cluster, an audience and three spells of faults. To replay
// seed 17, or to run more from it:
//   TOUCHLINE_FIRST_SEED=17 TOUCHLINE_SEEDS=1 end_to_end_tests
#include <fmt/ranges.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "end_to_end/audience.h"
#include "support/seeds.h"

namespace touchline::testing {
namespace {

#ifdef __SANITIZE_ADDRESS__
constexpr std::uint64_t few_seeds = 1;  // each takes over ten times as long
#else
constexpr std::uint64_t few_seeds = 3;
#endif
constexpr int viewers = 30;
constexpr millis max_recovery_ms = 60'000;

cluster_shape shape_for(std::uint64_t seed) {
  return {.origins = seed % 4 == 0 ? 5U : 3U,
          .origin_rtt_ms = std::array{0, 80, 150}.at(seed % 3),
          .sites = static_cast<site_id>(seed % 5 == 0 ? 7 : 5),
          .machines = seed % 7 < 2 ? 2U : 1U,
          .loops = seed % 2 == 1 ? 3U : 1U};
}

class match_day {
 public:
  explicit match_day(std::uint64_t seed) : servers(seed, shape_for(seed)), sent_(recovered()) {
    world_.run_until([this] { return !sent_.segments().empty(); }, max_recovery_ms);
    people = std::make_unique<audience>(servers, sent_);
    for (int index = 0; index < viewers; ++index) {
      const auto kind = index % 3 == 0 ? player::player_kind::stock : player::player_kind::live;
      const millis latest_ms = index % 2 == 0 ? 2000 : 20'000;
      servers.clients().after(world_.between(0, latest_ms), [this, kind] { people->join(kind); });
    }
    world_.run_for(6000);
  }

  /// As much as the promises allow at once: two sites and a region. The longest spells outlast the time after
  /// which an edge is declared dead.
  void suffer_a_spell() {
    const site_id sites = servers.shape.sites;
    const auto first = static_cast<site_id>(world_.between(0, sites - 1));
    std::array victims{servers.edges_in(first),
                       servers.edges_in(static_cast<site_id>((first + world_.between(1, 2)) % sites)),
                       servers.origins_in(static_cast<node_id>(world_.random() % whole_cluster::regions))};
    std::ranges::shuffle(victims, world_.random);
    for (const std::vector<node_id>& nodes : victims) {
      constexpr std::array names{"killed",         "wiped",          "frozen",  "cut from origins",
                                 "cut from edges", "cut from nodes", "isolated"};
      const std::size_t kind = world_.random() % names.size();
      story_ += fmt::format("{}: {} {}\n", world_.now_ms(), nodes, names.at(kind));
      servers.inflict(static_cast<fault>(kind), nodes);
      world_.run_for(world_.chance(0.5) ? 0 : world_.between(0, 2000));
    }
    world_.run_for(world_.between(200, world_.chance(0.25) ? 30'000 : 8000));
    recovered();
    world_.run_for(world_.between(0, 4000));
  }

  whole_cluster& recovered() {
    story_ += fmt::format("{}: mended\n", world_.now_ms());
    servers.mend();
    millis waited_ms = 0;
    do {
      world_.run_for(1000);
    } while (!servers.healthy() && (waited_ms += 1000) < max_recovery_ms);
    EXPECT_TRUE(servers.healthy());
    return servers;
  }

  audience::counts finish() {
    world_.run_for(std::max<millis>(4000, 30'000 - (std::ssize(sent_.segments()) * segment_period_ms)));
    const std::uint64_t plain = people->seen().plain;
    world_.run_for(4000);
    sent_.finish();
    world_.run_for(10'000);
    EXPECT_EQ(people->seen().plain, plain) << "overlays did not come back";
    people->leave_and_check_the_bill();
    const audience::counts seen = people->seen();
    EXPECT_GT(std::min({seen.segments - seen.plain, seen.playlists, seen.changes, seen.totals}), 10U);
    EXPECT_FALSE(::testing::Test::HasFailure()) << story_;
    return seen;
  }

  whole_cluster servers;

 private:
  fake_world& world_ = servers.world;
  std::string story_;
  broadcast sent_;

 public:
  std::unique_ptr<audience> people;  // after all that it uses
};

void for_each_seed(std::uint64_t usual_count, const std::function<void(match_day&)>& play) {
  for (const std::uint64_t seed : seeds(usual_count)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    match_day day(seed);
    play(day);
    ASSERT_FALSE(::testing::Test::HasFailure());
  }
}

TEST(FromUploadToViewer, WithNoFaultEveryViewerGetsEveryOverlayPromptly) {
  for_each_seed(few_seeds, [](match_day& day) {
    const audience::counts seen = day.finish();
    EXPECT_EQ(seen.plain, 0U);
    EXPECT_LE(seen.longest_wait_ms, on_time_ms);
  });
}

/// A scan costs etcd as much as the heads of every match that was ever played (journal/seasons.md).
std::size_t scans_in_ten_seconds(std::uint64_t seed) {
  match_day day(seed);
  day.servers.world.run_for(10'000);
  const std::size_t before = day.servers.stored().scans;
  day.servers.world.run_for(10'000);
  return day.servers.stored().scans - before;
}

/// A write that no origin announced would cause scans on every day.
TEST(FromUploadToViewer, CountingImpressionsMakesNoOriginScanTheMatches) {
  EXPECT_TRUE(std::ranges::any_of(std::views::iota(1U, 41U),
                                  [](std::uint64_t seed) { return scans_in_ten_seconds(seed) == 0; }));
}

TEST(FromUploadToViewer, KnownIssuePollsThatKeepCrossingWritesNoticesScanTheMatches) {
  const bool always_few = std::ranges::all_of(
      std::views::iota(1U, 11U), [](std::uint64_t seed) { return scans_in_ten_seconds(seed) <= 3; });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(always_few), "");
}

TEST(FromUploadToViewer, ThePromisesHoldWhileTwoSitesAndARegionFail) {
  for_each_seed(4 * few_seeds, [](match_day& day) {
    for (int spell = 0; spell < 3; ++spell) {
      day.suffer_a_spell();
    }
    const audience::counts seen = day.finish();
    EXPECT_GT(seen.moves, 0U);
    EXPECT_LT(seen.plain, seen.segments / 10);
  });
}

TEST(FromUploadToViewer, ThePromisesHoldWhileOneLoopFreezesAtEachEdgeOfTwoSites) {
  for (const std::uint64_t seed : seeds(2 * few_seeds)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    match_day day((2 * seed) + 1);
    ASSERT_EQ(day.servers.shape.loops, 3U);
    fake_world& world = day.servers.world;
    for (site_id site = 0; site < 3; ++site) {
      day.servers.inflict(fault::freeze_one_loop, day.servers.edges_in(site));
      day.servers.inflict(fault::freeze_one_loop, day.servers.edges_in(site + 1));
      world.run_for(world.between(200, 12'000));
      day.recovered();
      world.run_for(world.between(0, 4000));
    }
    EXPECT_GT(day.finish().moves, 0U);
  }
}

TEST(FromUploadToViewer, APowerCutCostsOnlyTime) {
  for_each_seed(few_seeds, [](match_day& day) {
    std::vector<node_id> all(day.servers.size());
    std::iota(all.begin(), all.end(), 0);
    fake_world& world = day.servers.world;
    world.run_for(world.between(0, 10'000));
    day.people->excuse_lateness();
    day.servers.inflict(fault::kill, all);
    world.run_for(world.between(0, 10'000));
    day.recovered();
    day.finish();
  });
}

TEST(FromUploadToViewer, ASeedReplays) {
  const auto play = [] {
    match_day day(1);
    day.suffer_a_spell();
    const audience::counts seen = day.finish();
    return std::pair(seen, day.servers.world.random());
  };
  EXPECT_EQ(play(), play());
}

}  // namespace
}  // namespace touchline::testing
