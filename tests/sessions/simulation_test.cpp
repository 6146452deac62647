// Each seed picks a network, an audience and half a minute of faults. To replay seed 17, or run 5,000 from
// it:
//   TOUCHLINE_FIRST_SEED=17 TOUCHLINE_SEEDS=1 sessions_tests --gtest_filter='Simulation.*'
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <list>
#include <set>

#include "sessions/fault_injector.h"
#include "sessions/model/quorum.h"
#include "support/seeds.h"

namespace touchline::testing {
namespace {

#ifdef __SANITIZE_ADDRESS__
constexpr std::uint64_t usual_seeds = 60;  // each takes over ten times as long
#else
constexpr std::uint64_t usual_seeds = 300;
#endif

sim_options options_for(std::uint64_t seed, bool bounded) {
  constexpr std::array<std::pair<std::uint32_t, std::uint32_t>, 12> shapes{
      {{1, 1}, {1, 4}, {2, 1}, {2, 2}, {3, 1}, {3, 2}, {4, 1}, {5, 1}, {6, 1}, {6, 1}, {7, 1}, {7, 1}}};
  std::mt19937_64 random(seed);
  const auto [sites, machines] = shapes[random() % shapes.size()];
  return {.sites = sites,
          .machines = machines,
          .keepalives = seed % 2 == 0,
          .gateways = !bounded,
          .loops = seed % 5 < 2 ? 3U : 1U,
          .dead_after_ms = static_cast<millis>(1000 + random() % 5000),
          .max_map_delay_ms = bounded ? 400 : 3000,
          .limits = {.log_bytes = 200 + random() % 5000, .close_after_ms = bounded ? 600'000 : 500}};
}

bool becomes(fake_world& world, const std::function<bool()>& condition, millis limit_ms) {
  for (millis waited_ms = 0; waited_ms < limit_ms && !condition(); waited_ms += 250) {
    world.run_for(250);
  }
  return condition();
}

/// Once the faults are undone, everything must come right.
void check_ending(sim_cluster& cluster, simulated_viewers& viewers) {
  fake_world& world = cluster.world;
  viewers.stop_watching();
  if (!becomes(world, [&] { return cluster.settled() && viewers.all_confirmed(); }, 90'000)) {
    viewers.checker.report_violation("the cluster did not settle");
  }
  if (!becomes(world, [&] { return viewers.totals_exact() && cluster.settled(); }, 30'000)) {
    viewers.checker.report_violation("the totals did not become exact");
  }
  const auto unread = viewers.read_everything();
  if (!becomes(world, [&] { return *unread == 0; }, 2000)) {
    viewers.checker.report_violation("a session could not be read");
  }
}

struct verdict {
  std::string violations;
  std::string trace;
  std::uint64_t messages = 0;
};

verdict simulate(std::uint64_t seed) {
  const bool bounded = seed % 3 == 0;
  sim_cluster cluster(seed, options_for(seed, bounded));
  cluster.world.run_for(bounded ? 5000 : 1000);
  simulated_viewers viewers(cluster, 10);
  fault_injector faults(cluster, viewers, bounded);
  viewers.must_be_healthy = [&](node_id machine) { return bounded && faults.untouched(machine); };
  cluster.world.run_for(30'000);
  faults.stop();
  check_ending(cluster, viewers);
  return {fmt::format("{}", fmt::join(viewers.checker.violations(), "\n")),
          fmt::format("{} sites, {} machines\n{}", cluster.map().sites_size(), cluster.edges().size(),
                      faults.trace()),
          cluster.world[0].messages_sent};
}

TEST(Simulation, NoSeedBreaksAPromise) {
  for (const std::uint64_t seed : seeds(usual_seeds)) {
    const verdict result = simulate(seed);
    ASSERT_TRUE(result.violations.empty()) << "seed " << seed << ": " << result.violations << "\n"
                                           << result.trace;
  }
}

struct faulty_cluster : sim_cluster {
  explicit faulty_cluster(std::uint64_t seed) : sim_cluster(seed, options_for(seed, false)) {}

  /// Runs `act` at a running edge about once a second, for half a minute of any faults, and then undoes them.
  void act_under_faults(const std::function<void(node_id)>& act) {
    faults.emplace(*this, nobody, false);
    for (int turn = 0; turn < 30; ++turn) {
      world.run_for(world.between(0, 2000));
      if (const node_id edge = edges()[world.between(0, std::ssize(edges()) - 1)]; running(edge)) {
        act(edge);
      }
    }
    faults->stop();
    EXPECT_TRUE(becomes(world, [this] { return settled(); }, 90'000)) << faults->trace();
    world.run_for(30'000);
  }

  simulated_viewers nobody{*this, 0};
  std::optional<fault_injector> faults;
};

TEST(Invariant, EveryMatchThatExistsIsDatedAfterDeletionsAndFailedJoins) {
  constexpr match_id first_played = 10;
  constexpr match_id end_played = 30;
  constexpr match_id end_match = 40;
  for (const std::uint64_t seed : seeds(usual_seeds / 15)) {
    SCOPED_TRACE(seed);
    faulty_cluster cluster(seed);
    fake_world& world = cluster.world;
    world.run_for(5000);
    for (match_id played = first_played; played < end_played; ++played) {
      cluster[0].edge->record({.session = {0, 1, 2}, .match = played}, {{5, 0, 0}}, [](const auto&) {});
    }
    world.run_for(10'000);
    cluster.act_under_faults([&](node_id edge) {
      cluster[edge].edge->admit({.match = static_cast<match_id>(world.between(end_played, end_match - 1)),
                                 .member = world.random(),
                                 .session = {0, 0, world.random()},
                                 .max_sessions = 1,
                                 .layout = {1}},
                                [](const sessions::admission_result&) {});
      if (const node_id origin = cluster.origins()[0]; cluster.running(origin) && world.chance(0.1)) {
        cluster[origin].origin->erase(static_cast<match_id>(world.between(first_played, end_match - 1)));
      }
    });
    for (node_id node = 0; node < static_cast<node_id>(cluster.map().nodes_size()); ++node) {
      for (match_id each = first_played - 1; each <= end_match; ++each) {
        ASSERT_NE(cluster[node].accounts().totals_of(each).has_value(),
                  sessions::holds(cluster.map().erased_matches(), each))
            << "match " << each << " at " << node;
      }
    }
  }
}

TEST(Invariant, AnOriginNeverNamesAHighestMatchBelowOneThatWasPlayedBeforeItStarted) {
  for (std::uint64_t seed = 1; seed <= usual_seeds / 30; ++seed) {
    SCOPED_TRACE(seed);
    faulty_cluster cluster(seed);
    cluster.world.run_for(5000);
    constexpr match_id played = 7;
    const auto last_shard = static_cast<shard_id>(cluster.map().shards_size() - 1);
    cluster[0].edge->record({.session = {last_shard, 1, 2}, .match = played}, {{5, 0, 0}},
                            [](const auto&) {});
    cluster.world.run_for(20'000);  // longer than any report is delayed
    const node_id origin = cluster.origins()[0];
    cluster.kill(origin);
    cluster.start(origin);
    EXPECT_EQ(cluster[origin].origin->highest_match(), std::nullopt);
    cluster.act_under_faults([&](node_id) {
      EXPECT_TRUE(!cluster.running(origin) ||
                  cluster[origin].origin->highest_match().value_or(played) == played);
    });
    EXPECT_EQ(cluster[origin].origin->highest_match(), played);
  }
}

/// No edge ever finds by its clock that the match has closed.
TEST(Invariant, ABillHoldsEveryReceiptThatIsEverConfirmed) {
  for (const std::uint64_t seed : seeds(usual_seeds / 15)) {
    SCOPED_TRACE(seed);
    faulty_cluster cluster(seed);
    const session_claims viewer{.session = {0, 1, 2}, .match = 9};
    std::set<segment_number> confirmed;
    segment_number next = 0;
    std::shared_ptr<void> writer;
    std::optional<sessions::totals> bill;
    const node_id origin = cluster.origins()[0];
    std::uint64_t writer_life = 0;
    std::uint32_t bills = 0;
    const auto keep_billing = [&] {
      if (!bill && cluster.running(origin) && cluster[origin].view->map().shards_size() > 0 &&
          (!writer || writer_life != cluster[origin].life)) {
        writer_life = cluster[origin].life;
        writer = cluster[origin].origin->write_bill(viewer.match, ++bills, false,
                                                    [&](const auto& billed) { bill = billed; });
      }
    };
    cluster.act_under_faults([&](node_id edge) {
      if (next > 20) {
        keep_billing();
      }
      for (const segment_number segment : {next, next + 1, next / 2}) {
        cluster[edge].edge->record(viewer, {{segment, 0, 0}},
                                   [&, segment](const sessions::receipts_result& posted) {
                                     if (posted.status == sessions::outcome::confirmed) {
                                       confirmed.insert(segment);
                                     }
                                   });
      }
      next += 2;
    });
    keep_billing();
    ASSERT_TRUE(becomes(cluster.world, [&] { return bill.has_value(); }, 10'000));
    cluster[origin].accounts().runs_of(viewer.match, bill->bill, viewer.session, [&](const auto& runs) {
      for (const sessions::impression_run& billed : runs.value()) {
        confirmed.erase(confirmed.lower_bound(billed.first), confirmed.upper_bound(billed.last));
      }
    });
    cluster.world.run_for(2000);
    EXPECT_EQ(confirmed, std::set<segment_number>{});
  }
}

std::uint32_t most_counts_of_a_segment(sim_cluster& cluster, match_id match) {
  std::optional<sessions::session_page> page;
  cluster[0].accounts().export_page(match, {}, 0, [&](const auto& read) { page = read; });
  cluster.world.run_for(2000);
  std::map<segment_number, std::uint32_t> counted;
  std::uint32_t most = 0;
  for (const sessions::session_runs& each : page.value().sessions) {
    for (const sessions::impression_run& run : each.runs) {
      for (segment_number segment = run.first; segment <= run.last; ++segment) {
        most = std::max(most, ++counted[segment]);
      }
    }
  }
  return most;
}

/// Sessions acknowledge by both ways, and go on doing so after they have been ended.
TEST(Invariant, NoSegmentCountsMoreOftenThanAMemberMayHaveSessions) {
  constexpr match_id match = 9;
  constexpr std::uint32_t limit = 2;
  for (const std::uint64_t seed : seeds(usual_seeds / 15)) {
    SCOPED_TRACE(seed);
    faulty_cluster cluster(seed);
    fake_world& world = cluster.world;
    const auto newest = [&] { return static_cast<segment_number>(world.now_ms() / segment_period_ms); };
    std::list<util::timer> players;
    const auto join = [&](node_id edge) {
      const session_claims claims{.session = {0, 0, world.random()}, .match = match};
      sessions::loop_sessions& store = *cluster[edge].edge;
      const auto play = [&, edge, claims,
                         lease = store.attach(claims, false)](const sessions::admission_result& result) {
        if (result.status != sessions::admission_status::admitted) {
          return;
        }
        players.emplace_back(world[edge]).every(700, [&, edge, claims, lease, from = result.first_receipt] {
          if (newest() >= from && store.leased(lease, world[edge].now_ms())) {
            store.acknowledge(lease, {newest(), 0, 0});
            store.record(claims, {{std::max(from + 3, newest()) - 3, 0, 0}}, [](const auto&) {});
          }
        });
      };
      store.admit({.match = match,
                   .member = 7,
                   .session = claims.session,
                   .max_sessions = limit,
                   .layout = {1},
                   .newest = newest(),
                   .first_receipt = std::max(newest(), 5U) - 5,
                   .now_ms = true_wall_offset_ms + world.now_ms()},
                  play);
    };
    cluster.act_under_faults([&](node_id edge) {
      join(edge);
      if (const node_id other = cluster.edges().back(); cluster.running(other) && world.chance(0.5)) {
        join(other);
      }
    });
    EXPECT_LE(most_counts_of_a_segment(cluster, match), limit) << cluster.faults->trace();
  }
}

/// Sessions seek all over a recording, and go on acknowledging after they have been ended.
TEST(Invariant, NoSegmentCountsTwiceForOneScreenThatRewinds) {
  constexpr match_id match = 9;
  constexpr segment_number segments = 600;
  for (const std::uint64_t seed : seeds(usual_seeds / 15)) {
    SCOPED_TRACE(seed);
    faulty_cluster cluster(seed);
    fake_world& world = cluster.world;
    std::list<util::timer> players;
    const auto play = [&](node_id edge, const session_claims& claims, sessions::lease_id lease) {
      players.emplace_back(world[edge]).every(150, [&, edge, claims, lease, next = 0U]() mutable {
        sessions::loop_sessions& store = *cluster[edge].edge;
        next = next == 0 || world.chance(0.2) ? world.random() % segments : next + 1;
        if (!claims.earns(next) || !store.leased(lease, world[edge].now_ms())) {
          return;
        }
        world.chance(0.8) ? store.acknowledge(lease, {next, 0, 0})
                          : store.record(claims, {{next, 0, 0}}, [](const auto&) {});
      });
    };
    // Each member has a match of its own, and a new one comes before the last has earned everything.
    match_id last_match = match;
    int joins = 0;
    cluster.act_under_faults([&](node_id edge) {
      last_match = match + (joins++ / 6);
      session_claims claims{.session = {0, 0, world.random()}, .match = last_match};
      sessions::loop_sessions& store = *cluster[edge].edge;
      store.admit({.match = claims.match,
                   .member = 7,
                   .session = claims.session,
                   .max_sessions = 1,
                   .layout = {1},
                   .newest = segments,
                   .now_ms = true_wall_offset_ms + world.now_ms(),
                   .rewinds = true},
                  [&, edge, claims,
                   lease = store.attach(claims, false)](const sessions::admission_result& result) mutable {
                    claims.first_receipt = result.first_receipt;
                    claims.claimed = result.claimed;
                    if (result.status == sessions::admission_status::admitted) {
                      play(edge, claims, lease);
                    }
                  });
    });
    for (match_id each = match; each <= last_match; ++each) {
      EXPECT_LE(most_counts_of_a_segment(cluster, each), 1) << cluster.faults->trace();
    }
  }
}

TEST(Replay, ASeedGivesTheSameRunAgain) {
  for (const std::uint64_t seed : {1, 2, 3, 4, 5, 6}) {
    const verdict once = simulate(seed);
    const verdict again = simulate(seed);
    EXPECT_EQ(once.trace, again.trace);
    EXPECT_EQ(once.messages, again.messages);
  }
}

}  // namespace
}  // namespace touchline::testing
