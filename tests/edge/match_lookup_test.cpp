// Requests by name at an edge whose copy of the matches may be old, over the real feed in a simulated
// network.
#include "edge/routes/match_lookup.h"

#include <gtest/gtest.h>

#include "feed/simulated_feed.h"
#include "support/recorded_reply.h"

namespace touchline::edge {
namespace {

struct recorded_reply final : testing::recorded_reply {
  match_id found = 0;
};

class MatchLookup : public ::testing::TestWithParam<std::uint64_t> {
 protected:
  MatchLookup() {
    cluster.world.network.jitter_ms = 5;
    cluster.play(first, 1, {});
  }

  recorded_reply& ask(const std::string& name, freshness needed) {
    recorded_reply& reply = replies.emplace_back();
    with_match(cluster.world[edge], cluster.edge(edge), name, needed, {reply, 1},
               [&reply](const feed::match& match) {
                 reply.status = 200;
                 reply.found = match.info.id();
               });
    return reply;
  }
  int status_of(const std::string& name, freshness needed) {
    const recorded_reply& reply = ask(name, needed);
    cluster.world.run_until([&] { return reply.status != 0; }, 2000);
    return reply.status;
  }
  match_id replace(match_id old, const std::string& name) {
    cluster.agreed.matches.at(old - 1).info.set_deleted(true);
    cluster.end(old);
    return cluster.create(name);
  }

  feed::simulated_feed cluster{3, 3, GetParam()};
  match_id first = cluster.create("final");
  node_id edge = cluster.site(2).at(GetParam() % 3);
  std::deque<recorded_reply> replies;
};
INSTANTIATE_TEST_SUITE_P(seeds, MatchLookup, ::testing::Range<std::uint64_t>(1, 7));

TEST_P(MatchLookup, AnEdgeWithTheFeedAnswersEveryKind) {
  EXPECT_EQ(ask("final", freshness::current).status, 200);
  EXPECT_EQ(status_of("final", freshness::since_request), 200);
  EXPECT_EQ(status_of("other", freshness::any), 404);
}

TEST_P(MatchLookup, NoHiccupMakesANewMatchUnknownOrADeletedOneKnown) {
  match_id named = first;
  for (int round = 0; round < 12; ++round) {
    cluster.world.isolate(round % 2 == 0 ? cluster.site(2) : std::vector{edge});
    cluster.world.at(cluster.world.now_ms() + cluster.world.between(50, 900),
                     [this] { cluster.world.heal(); });
    cluster.world.run_for(cluster.world.between(1, 40));
    named = replace(named, "final");
    cluster.create(std::to_string(round));
    const recorded_reply& by_new_name = ask(std::to_string(round), freshness::any);
    const recorded_reply& by_old_name = ask("final", freshness::since_request);
    cluster.world.run_for(cluster.world.between(2500, 2700));
    EXPECT_TRUE(by_new_name.status == 200 || by_new_name.status == 503) << by_new_name.status;
    EXPECT_TRUE(by_old_name.found == named || by_old_name.status == 503) << by_old_name.found;
  }
}

TEST_P(MatchLookup, AConfirmedCopyHoldsEverySegmentThatWasPublishedBefore) {
  for (segment_number published = 2; published < 10; ++published) {
    cluster.world.isolate({edge});
    cluster.publish(first);
    cluster.world.run_for(cluster.world.between(60, 200));
    cluster.world.heal();
    std::optional<bool> right;
    await_confirmation(cluster.world[edge], cluster.edge(edge), [&](bool confirmed) {
      right = !confirmed || cluster.edge(edge).find(first)->next() == published;
    });
    cluster.world.run_for(1500);
    EXPECT_EQ(right, true);
  }
}

TEST_P(MatchLookup, AnOriginsLeaseIsNoConfirmation) {
  cluster.agreed.last_read_ms = -1'000'000'000;
  cluster.world.run_for(500);
  ASSERT_TRUE(cluster.edge(edge).current());
  EXPECT_EQ(status_of("other", freshness::any), 503);
}

TEST_P(MatchLookup, ACutOffEdgeGivesOnlyWhatCarriesItsDate) {
  cluster.end(cluster.create("ended"));
  cluster.world.run_for(500);
  cluster.world.isolate({edge});
  cluster.world.run_for(1000);
  EXPECT_EQ(status_of("final", freshness::dated), 200);
  EXPECT_EQ(status_of("ended", freshness::dated), 503);
  EXPECT_EQ(status_of("final", freshness::current), 503);
  EXPECT_EQ(status_of("final", freshness::since_request), 503);
  cluster.world.run_for(28'500);
  EXPECT_EQ(status_of("final", freshness::dated), 503);
  EXPECT_EQ(status_of("final", freshness::any), 200);
}

TEST_P(MatchLookup, AnEdgeThatStartsAloneConfirmsNothing) {
  cluster.kill(edge);
  cluster.world.isolate({edge});
  cluster.start(edge);
  cluster.world.run_for(2000);
  EXPECT_FALSE(cluster.edge(edge).confirmed_ms());
  EXPECT_TRUE(cluster.view(edge).unconfirmed());
  cluster.world.heal();
  cluster.world.run_for(2000);
  EXPECT_FALSE(cluster.view(edge).unconfirmed());
}

}  // namespace
}  // namespace touchline::edge
