#include "cluster/witness.h"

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

}  // namespace
}  // namespace touchline::cluster
