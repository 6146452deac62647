#include "cluster/witness.h"

#include <gtest/gtest.h>

#include "support/scratch_folder.h"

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

/// It saw revision 10, and the origins now announce no start before 700.
class LateHistory : public ::testing::Test {
 protected:
  LateHistory() {
    *read.mutable_history() = history(10, {{1, 2}, {2, 4}});
    late.hear(read);
    *read.mutable_history() = history(900, {{70, 700}, {80, 800}});
  }
  void hear_excerpt(const store_history& asked_for, std::initializer_list<int> ids) {
    earlier_starts& excerpt = *read.add_excerpts();
    *excerpt.mutable_asked_for() = end_of(asked_for);
    for (const int id : ids) {
      excerpt.add_starts()->set_id(id);
    }
    late.hear(read);
  }

  testing::scratch_folder folder;
  io::loop loop;
  witness late{loop, folder.path(), "cluster"};
  testimony read;
};

TEST_F(LateHistory, IsKeptUntilItsOwnExcerptConfirmsIt) {
  late.hear(read);
  hear_excerpt(history(11, {{2, 4}}), {2, 3});
  EXPECT_EQ(late.seen().history().revision(), 10);
  hear_excerpt(late.seen().history(), {2});
  EXPECT_EQ(late.seen().history().revision(), 900);
  EXPECT_FALSE(late.seen().saw_loss());
}

TEST_F(LateHistory, ShowsALossIfEtcdHasAnotherStartWithinIt) {
  hear_excerpt(late.seen().history(), {2, 3});
  EXPECT_TRUE(late.seen().saw_loss());
}

TEST_F(LateHistory, ShowsALossIfEtcdLacksItsLastStart) {
  hear_excerpt(late.seen().history(), {});
  EXPECT_TRUE(late.seen().saw_loss());
}

}  // namespace
}  // namespace touchline::cluster
