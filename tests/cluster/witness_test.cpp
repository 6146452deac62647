#include "cluster/witness.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace touchline::cluster {
namespace {

/// Each start is an id and a revision.
store_history history(std::int64_t revision, std::initializer_list<std::pair<int, int>> starts) {
  store_history made;
  made.set_revision(revision);
  for (const auto& [id, at] : starts) {
    made.add_starts()->set_id(id);
    made.mutable_starts()->rbegin()->set_revision(at);
  }
  return made;
}

TEST(Witness, TakesNoReadOfOneHistoryForALossInWhateverOrderTheyCome) {
  const std::vector reads{history(5, {{1, 2}}), history(9, {{1, 2}}), history(10, {{1, 2}, {2, 10}}),
                          history(30, {{2, 10}, {3, 20}}), history(90, {{7, 70}, {8, 80}})};
  for (const store_history& one : reads) {
    for (const store_history& other : reads) {
      EXPECT_FALSE(have_diverged(one, other)) << one.revision() << " and " << other.revision();
    }
  }
}

TEST(Witness, SeesTheLossOfOneWriteHoweverManyHaveFollowed) {
  const store_history seen = history(10, {{1, 2}});
  EXPECT_TRUE(have_diverged(seen, history(10, {{1, 2}, {2, 10}})));
  EXPECT_TRUE(have_diverged(seen, history(9000, {{1, 2}, {2, 10}, {3, 500}})));
  EXPECT_TRUE(have_diverged(history(50, {{1, 2}, {4, 40}}), history(11, {{1, 2}, {2, 11}})));
}

/// Adds that many starts, and forgets as origins do. Gives what was read after each.
std::vector<store_history> add_starts(store_history& store, int count, bool after_outage) {
  std::vector<store_history> reads;
  for (int added = 0; added < count; ++added) {
    store.set_revision(store.revision() + 1);
    origin_start& start = *store.add_starts();
    start.set_id(1000 + store.revision());
    start.set_revision(store.revision());
    start.set_after_outage(after_outage);
    if (const std::optional<int> needless = thin_starts(reads.emplace_back(store))) {
      store.mutable_starts()->DeleteSubrange(*needless, 1);
    }
  }
  return reads;
}

TEST(Witness, SeesALossHoweverManyOutagesHaveFollowed) {
  store_history store = history(5, {{1, 2}});
  add_starts(store, 1, false);
  EXPECT_TRUE(have_diverged(history(6, {{1, 2}}), add_starts(store, 500, true).back()));
}

TEST(Witness, TakesNoForgottenStartForALoss) {
  store_history store = history(5, {{1, 2}});
  std::vector<store_history> reads;
  for (int round = 0; round < 40; ++round) {
    reads.push_back(add_starts(store, 3, false).back());
    reads.push_back(add_starts(store, round + 1, true).back());
  }
  EXPECT_LE(store.starts_size(), 64);
  for (const store_history& one : reads) {
    for (const store_history& other : reads) {
      ASSERT_FALSE(have_diverged(one, other)) << one.revision() << " and " << other.revision();
    }
  }
}

TEST(KnownIssue, AWitnessSeesALossAfterAnyNumberOfStarts) {
  for (const bool after_outage : {false, true}) {
    store_history store = history(5, {{1, 2}});
    const store_history read = add_starts(store, 70, after_outage).back();
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(have_diverged(history(6, {{1, 2}}), read)), "");
  }
}

}  // namespace
}  // namespace touchline::cluster
