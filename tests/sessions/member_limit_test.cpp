// One member's joins, at any site and in any order, against the limit on sessions.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <map>
#include <random>
#include <set>

#include "sessions/client/member_record.h"
#include "sessions/simulated_shard.h"

namespace touchline::testing {
namespace {

using sessions::admission_result;
using sessions::admission_status;
using ids = std::vector<session_id>;

constexpr std::uint32_t limit = 5;

class MemberLimit : public simulated_shard {
 protected:
  session_claims new_session() {
    const auto shard = static_cast<shard_id>(random() % cluster.map().shards_size());
    return {.session = {shard, 0, random()}, .match = match, .member = member};
  }
  sessions::admission_request request_for(node_id node, const session_claims& joining) {
    return {.match = joining.match,
            .member = joining.member,
            .session = joining.session,
            .max_sessions = limit,
            .layout = {static_cast<std::uint32_t>(cluster.map().shards_size())},
            .newest = newest,
            .first_receipt = newest - 5,
            .now_ms = world[node].wall_ms()};
  }
  admission_result join(node_id node, const session_claims& joining) {
    return await<admission_result>(
        [&](const auto& done) { at(node).admit(request_for(node, joining), done); });
  }
  /// Each at another site, and each then holds a lease there.
  void fill_the_limit() {
    for (std::uint32_t index = 0; index < limit; ++index) {
      const admission_result result = join(cluster.edges()[index], held.emplace_back(new_session()));
      ASSERT_EQ(result.status, admission_status::admitted);
      ASSERT_TRUE(result.ended.empty());
      leases.push_back(at(cluster.edges()[index]).attach(held.back(), true));
    }
  }
  /// Those of `held` ask for a segment every 2 s.
  void watch(std::initializer_list<std::size_t> watching, int segments) {
    for (int segment = 0; segment < segments; ++segment) {
      world.run_for(2000);
      for (const std::size_t index : watching) {
        at(cluster.edges()[index]).note_fetch(leases[index]);
      }
    }
  }
  outcome acknowledge(const session_claims& session, segment_number segment) {
    return await<sessions::receipts_result>(
               [&](const auto& done) { at(home).record(session, {{segment, 0, 0}}, done); })
        .status;
  }

  /// Joins, and at once acknowledges every segment that it could have a receipt for.
  void join_greedily(node_id node) {
    const session_claims joining = new_session();
    at(node).admit(request_for(node, joining), [this, node, joining](const admission_result& result) {
      admitted += static_cast<int>(result.status == admission_status::admitted);
      for (segment_number segment = result.first_receipt;
           result.status == admission_status::admitted && segment <= newest; ++segment) {
        at(node).record(joining, {{segment, 0, 0}}, [this, segment](const sessions::receipts_result& posted) {
          confirmed[segment] += static_cast<std::uint32_t>(posted.status == outcome::confirmed);
        });
      }
    });
  }

  std::mt19937_64 random{1};
  member_id member = 77;
  segment_number newest = 20;
  std::vector<session_claims> held;
  std::vector<sessions::lease_id> leases;
  int admitted = 0;
  std::map<segment_number, std::uint32_t> confirmed;
};

/// One screen, in a match with an archive.
class MemberLimitWithRewinding : public MemberLimit {
 protected:
  session_claims rejoin() {
    session_claims joining{.session = {0, 0, random()}, .match = match, .member = member};
    sessions::admission_request request = request_for(home, joining);
    request.max_sessions = 1;
    request.first_receipt = 0;
    request.rewinds = true;
    const auto result = await<admission_result>([&](const auto& done) { at(home).admit(request, done); });
    EXPECT_EQ(result.status, admission_status::admitted);
    joining.first_receipt = result.first_receipt;
    joining.claimed = result.claimed;
    return joining;
  }
  static std::set<segment_number> forgone_by(const session_claims& session) {
    std::set<segment_number> forgone;
    for (segment_number segment = 0; segment < 1000; ++segment) {
      if (!session.earns(segment)) {
        forgone.insert(segment);
      }
    }
    return forgone;
  }
  void earn(const session_claims& session, std::initializer_list<segment_number> segments) {
    for (const segment_number segment : segments) {
      ASSERT_EQ(acknowledge(session, segment), outcome::confirmed);
      earned.insert(segment);
    }
  }

  std::set<segment_number> earned;
};

TEST_F(MemberLimitWithRewinding, ASessionEarnsAllThatThoseBeforeItDidNotThroughARestart) {
  const session_claims first = rejoin();
  earn(first, {35, 36, 12});
  const session_claims second = rejoin();
  EXPECT_EQ(forgone_by(second), earned);
  EXPECT_EQ(acknowledge(first, 5), outcome::session_ended);
  earn(second, {0, 1, 13, 50});
  world.run_for(5000);
  restart_edges();
  EXPECT_EQ(forgone_by(rejoin()), earned);
}

TEST_F(MemberLimitWithRewinding, PastSixteenStretchesOnlyTheShortestGapsAreForgone) {
  const session_claims first = rejoin();
  for (segment_number segment = 10; segment <= 160; segment += 10) {
    earn(first, {segment});
  }
  earn(first, {72});
  earned.insert(71);
  EXPECT_EQ(forgone_by(rejoin()), earned);
}

TEST_F(MemberLimitWithRewinding, ASessionEarnsNothingThatASilentReplicaHasTaken) {
  const session_claims first = rejoin();
  const sessions::lease_id lease = at(replicas[4]).attach(first, true);
  at(replicas[4]).acknowledge(lease, {2, 0, 0});  // which announces 7
  at(replicas[4]).acknowledge(lease, {35, 0, 0});
  world.run_for(1000);
  cut_off_last_two();
  at(replicas[4]).acknowledge(lease, {7, 0, 0});
  world.run_for(1000);
  const session_claims second = rejoin();
  EXPECT_FALSE(second.earns(7));
  EXPECT_TRUE(second.earns(37));
  EXPECT_TRUE(second.earns(20));
  // KNOWN ISSUE: nobody has watched it, but those who answer cannot tell it from segment 7.
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(second.earns(8)), "");
  world.heal();
  world.run_for(10'000);
  EXPECT_EQ(totals(home), counts{3});
}

TEST_F(MemberLimitWithRewinding, WithAReplicaSilentOnlyWhatIsNearTheEndedSessionsReceiptsIsForgone) {
  ASSERT_EQ(acknowledge(viewer, 900), outcome::confirmed);  // another member is at the live edge
  const session_claims first = rejoin();
  const sessions::lease_id lease = at(replicas[4]).attach(first, true);
  for (const segment_number segment : {100, 400}) {
    at(replicas[4]).acknowledge(lease, {segment, 0, 0});
    world.run_for(1000);
  }
  earn(first, {600});
  cut_off_last_two();
  at(replicas[4]).acknowledge(lease, {250, 0, 0});
  world.run_for(1000);
  const session_claims second = rejoin();
  EXPECT_EQ(second.first_receipt, 0);
  EXPECT_EQ(second.claimed, (segment_ranges{{95, 116}, {395, 416}, {600, 600}}));
  world.heal();
  world.run_for(10'000);
  EXPECT_EQ(totals(home), counts{4}) << "segment 250 was never announced, so no replica took it";
}

TEST_F(MemberLimitWithRewinding, SteadyPlayIsAnnouncedAheadSoThatNoReceiptWaitsForARead) {
  ASSERT_EQ(acknowledge(viewer, 900), outcome::confirmed);
  // A cut-off replica takes only those that need no read.
  for (segment_number last = 2; last < 30; ++last) {
    ++member;
    const session_claims first = rejoin();
    const sessions::lease_id lease = at(replicas[4]).attach(first, true);
    for (segment_number segment = 0; segment <= last; ++segment) {
      if (segment == last) {
        cut_off_last_two();
      }
      at(replicas[4]).acknowledge(lease, {segment, 0, 0});
      world.run_for(1000);
    }
    const session_claims second = rejoin();
    EXPECT_FALSE(second.earns(last));
    EXPECT_TRUE(second.earns(last + 16));
    at(replicas[4]).detach(lease);
    world.heal();
    world.run_for(10'000);
    const auto runs = await<std::optional<std::vector<sessions::impression_run>>>([&](const auto& done) {
                        cluster[home].accounts().runs_of(match, {}, first.session, done);
                      }).value();
    EXPECT_EQ(runs.at(0).last, last);
  }
}

TEST_F(MemberLimitWithRewinding, ASessionThatAnnouncedNothingBeforeAnUpgradeMayHaveTakenAnySegment) {
  const session_claims first = rejoin();
  const auto store_unannounced = [&](node_id replica, segment_number segment) {  // as release 0.6.0 did
    sessions::wire::envelope sent;
    sessions::wire::request& request = *sent.add_requests();
    *request.mutable_entry() = cluster.map().shards(0);
    *request.mutable_merge() =
        sessions::batch_of(match, first.session, {.runs = {sessions::run::of({segment, 0, 0})}});
    sessions::pack_mark(*request.mutable_merge()->mutable_records(), sessions::receipt_horizon{102});
    world[replica].send(replica, rpc::channel::sessions, sent.SerializeAsString());
  };
  for (const node_id replica : replicas) {
    store_unannounced(replica, 100);
  }
  world.run_for(1000);
  cut_off_last_two();
  store_unannounced(replicas[4], 7);
  world.run_for(1000);
  EXPECT_EQ(rejoin().first_receipt, 102);
  world.heal();
  world.run_for(10'000);
  EXPECT_EQ(totals(home), counts{2});
}

TEST_F(MemberLimitWithRewinding, AnErasureForgetsWhatWasWatched) {
  earn(rejoin(), {35});
  rejoin();
  ASSERT_TRUE(await<std::optional<std::size_t>>([&](const auto& done) {
    cluster[home].accounts().erase_member(match, {0}, member, world[home].wall_ms(), done);
  }));
  EXPECT_THAT(forgone_by(rejoin()), ::testing::IsEmpty());
}

TEST_F(MemberLimit, ASixthJoinEndsTheOldestAndEarnsOnlyWhatItDidNot) {
  fill_the_limit();
  ASSERT_EQ(acknowledge(held[0], 17), outcome::confirmed);
  const admission_result sixth = join(home, new_session());
  EXPECT_EQ(sixth.status, admission_status::admitted);
  EXPECT_EQ(sixth.ended, ids{held[0].session});
  EXPECT_EQ(sixth.first_receipt, 18);

  EXPECT_EQ(acknowledge(held[0], 18), outcome::session_ended);
  EXPECT_EQ(acknowledge(held[0], 17), outcome::confirmed);  // a repeat
  EXPECT_EQ(acknowledge(held[0], 14), outcome::confirmed);  // from before the new session's time
  EXPECT_EQ(acknowledge(held[1], 18), outcome::confirmed);
  EXPECT_EQ(totals(home), counts{3});
  EXPECT_TRUE(at(cluster.edges()[0]).ended(leases[0]));
}

TEST_F(MemberLimit, OtherMembersAndOtherMatchesDoNotCount) {
  fill_the_limit();
  session_claims elsewhere = new_session();
  elsewhere.match = match + 1;
  EXPECT_TRUE(join(home, elsewhere).ended.empty());
  ++member;
  EXPECT_TRUE(join(home, new_session()).ended.empty());
}

TEST_F(MemberLimit, ASessionThatLeftOrFellSilentEndsBeforeAnOlderOneThatWatches) {
  fill_the_limit();
  at(cluster.edges()[3]).detach(leases[3]);
  for (const std::size_t index : {0, 1, 2, 4}) {  // a player asks as soon as it has joined
    at(cluster.edges()[index]).note_fetch(leases[index]);
  }
  watch({0, 1, 2, 4}, 2);
  EXPECT_EQ(join(home, new_session()).ended, ids{held[3].session});

  at(cluster.edges()[2]).detach(leases[2]);
  at(home).depart(held[2]);
  EXPECT_EQ(join(home, new_session()).ended, ids{held[2].session});
}

TEST_F(MemberLimit, ASessionThatLeftAndResumedStillCountsAndKeepsItsTurn) {
  fill_the_limit();
  at(home).depart(held[2]);
  world.run_for(7000);
  EXPECT_EQ(join(home, new_session()).ended, ids{held[0].session});
}

TEST_F(MemberLimit, TheSessionThatHasGoneLongestWithoutFetchingEnds) {
  fill_the_limit();
  watch({0, 1, 2, 3, 4}, 3);
  watch({0, 1, 2, 4}, 3);
  watch({0, 2, 4}, 3);
  EXPECT_EQ(join(home, new_session()).ended, ids{held[3].session});
  EXPECT_EQ(join(home, new_session()).ended, ids{held[1].session});
}

TEST_F(MemberLimit, APhonesJoinsNeverEndATelevisionWhereverItIsServed) {
  for (const node_id serving : cluster.edges()) {
    for (const millis gap_ms : {100, 1000, 5000}) {
      ++member;
      const session_claims television = new_session();
      ASSERT_EQ(join(serving, television).status, admission_status::admitted);
      const sessions::lease_id lease = at(serving).attach(television, true);
      util::timer fetches(world[serving]);
      fetches.every(2000, [&] { at(serving).note_fetch(lease); });
      world.run_for(6000);
      for (int joins = 0; joins < 8; ++joins) {
        const session_claims phone = new_session();
        ASSERT_EQ(join(home, phone).status, admission_status::admitted);
        const sessions::lease_id abandoned = at(home).attach(phone, true);
        if (serving % 2 == 0) {
          at(home).note_fetch(abandoned);
        }
        world.run_for(gap_ms);
      }
      world.run_for(3000);
      EXPECT_FALSE(at(serving).ended(lease)) << "at " << serving << ", joins " << gap_ms << " ms apart";
    }
  }
}

TEST_F(MemberLimit, ATelevisionThatWaitsThroughAStallOutlastsAPhonesReloads) {
  for (const node_id serving : {home, outsider()}) {
    ++member;
    const session_claims television{.session = {0, 0, random()}, .match = match, .member = member};
    ASSERT_EQ(join(serving, television).status, admission_status::admitted);
    const sessions::lease_id lease = at(serving).attach(television, true);
    world.run_for(6000);
    at(serving).note_fetch(lease);
    util::timer waits(world[serving]);
    waits.every(1000, [&] { at(serving).note_waiting(lease); });
    for (int joins = 0; joins < 8; ++joins) {
      const session_claims phone = new_session();
      ASSERT_EQ(join(home, phone).status, admission_status::admitted);
      at(home).note_fetch(at(home).attach(phone, true));
      world.run_for(2000);
    }
    EXPECT_FALSE(at(serving).ended(lease)) << "at " << serving;
  }
}

TEST_F(MemberLimit, ATelevisionWhoseEdgeHasJustBeenCutOffOutlastsIdleSessions) {
  fill_the_limit();
  watch({0, 1, 2, 3, 4}, 1);
  watch({0}, 8);
  world.run_for(1500);
  world.isolate({cluster.edges()[0]});
  world.run_for(4000);
  EXPECT_THAT(join(cluster.edges()[1], new_session()).ended,
              ::testing::ElementsAre(::testing::Ne(held[0].session)));
}

TEST_F(MemberLimit, WithAReplicaSilentASixthJoinEarnsOnlyAfterAllThatItMayTake) {
  const session_claims oldest{.session = viewer.session, .match = match, .member = member};
  ASSERT_EQ(join(home, oldest).status, admission_status::admitted);
  ASSERT_EQ(acknowledge(oldest, newest), outcome::confirmed);
  cut_off_last_two();
  for (std::uint32_t joins = 1; joins < limit; ++joins) {
    ASSERT_EQ(join(home, new_session()).first_receipt, newest - 5);
  }
  const admission_result sixth = join(home, new_session());
  EXPECT_EQ(sixth.ended, ids{oldest.session});
  EXPECT_EQ(sixth.first_receipt, newest + 1) << "no lease can take a later one without a read";
  EXPECT_EQ(acknowledge(oldest, newest - 6), outcome::confirmed);
}

TEST_F(MemberLimit, WithAReplicaSilentASixthJoinEarnsEverySegmentThatComesOver3sLater) {
  for (const millis segment_ms : {500, 1000, 1920, 2000, 2002, 3840, 6000}) {
    for (const millis join_after_ms : {0, 100, 400, 700, 1200}) {
      SCOPED_TRACE(::testing::Message() << segment_ms << " ms segments, a join after " << join_after_ms);
      cluster.segment_ms = segment_ms;
      ++member;
      newest += 100;
      const session_claims oldest{.session = {0, 0, random()}, .match = match, .member = member};
      ASSERT_EQ(join(home, oldest).status, admission_status::admitted);
      for (std::uint32_t joins = 1; joins < limit; ++joins) {
        ASSERT_EQ(join(home, new_session()).status, admission_status::admitted);
      }
      const sessions::lease_id lease = at(home).attach(oldest, true);
      millis came_ms = 0;
      util::timer segments(world[home]);
      segments.every(segment_ms, [&] {
        came_ms = world[home].now_ms();
        at(home).acknowledge(lease, {++newest, 0, 0});
      });
      world.run_for(3 * segment_ms + join_after_ms);
      cut_off_last_two();
      const admission_result sixth = join(home, new_session());
      ASSERT_EQ(sixth.ended, ids{oldest.session});
      const millis last_forgone_ms = came_ms + (millis{sixth.first_receipt} - 1 - newest) * segment_ms;
      EXPECT_LE(last_forgone_ms - world[home].now_ms(), 3000);
      at(home).detach(lease);
      world.heal();
    }
  }
}

TEST_F(MemberLimit, WithAReplicaSilentARewindingJoinEarnsWhatCameBeforeTheEndedSessionBegan) {
  const session_claims oldest{.session = viewer.session, .match = match, .member = member};
  ASSERT_EQ(join(home, oldest).status, admission_status::admitted);
  const sessions::lease_id lease = at(replicas[4]).attach(oldest, true);
  at(replicas[4]).acknowledge(lease, {newest, 0, 0});
  world.run_for(1000);
  cut_off_last_two();
  at(replicas[4]).acknowledge(lease, {1, 0, 0});
  sessions::admission_request request = request_for(home, new_session());
  request.max_sessions = 1;
  request.first_receipt = 0;
  request.rewinds = true;
  const auto next = await<admission_result>([&](const auto& done) { at(home).admit(request, done); });
  const session_claims earning{.first_receipt = next.first_receipt, .claimed = next.claimed};
  EXPECT_TRUE(earning.earns(1) && earning.earns(newest - 6));
  EXPECT_FALSE(earning.earns(newest));
  world.heal();
  world.run_for(10'000);
  EXPECT_EQ(totals(home), counts{1}) << "the ended session cannot have gone back unnoticed";
  EXPECT_FALSE(earning.earns(newest + 1)) << "if it comes late, the edge that sends it gives the receipt";
}

TEST_F(MemberLimit, WithAReplicaSilentAJoinThatTimedOutFiveTimesEarnsAtOnce) {
  ASSERT_EQ(acknowledge(viewer, newest), outcome::confirmed);
  cut_off_last_two();
  admission_result last;
  for (std::uint32_t joins = 0; joins <= limit; ++joins) {
    last = join(home, {.session = {viewer.session.shard, 0, random()}, .match = match, .member = member});
  }
  ASSERT_EQ(last.ended.size(), 1U);
  EXPECT_EQ(last.first_receipt, newest - 5);
}

TEST_F(MemberLimit, WithAReplicaSilentASessionThatNeverAcknowledgedEarnsNothingThatTheSixthMay) {
  const session_claims oldest{.session = viewer.session, .match = match, .member = member};
  ASSERT_EQ(join(home, oldest).status, admission_status::admitted);
  cut_off_last_two();
  for (std::uint32_t joins = 1; joins < limit; ++joins) {
    ASSERT_EQ(join(home, new_session()).first_receipt, newest - 5);
  }
  const sessions::lease_id lease = at(replicas[4]).attach(oldest, true);
  const admission_result sixth = join(home, new_session());
  EXPECT_EQ(sixth.ended, ids{oldest.session});
  EXPECT_EQ(sixth.first_receipt, newest - 5) << "its first receipt must wait for a read quorum";
  ASSERT_NE(leased(replicas[4], lease), std::nullopt);
  for (segment_number segment = sixth.first_receipt; segment <= newest + 4; ++segment) {
    at(replicas[4]).acknowledge(lease, {segment, 0, 0});
  }
  ASSERT_NE(post(replicas[4], {newest + 4, 0, 0}), outcome::confirmed);
  EXPECT_EQ(acknowledge(oldest, newest - 6), outcome::confirmed);
  world.heal();
  world.run_for(60'000);
  EXPECT_EQ(totals(home), counts{1});
}

TEST_F(MemberLimit, ASilentReplicaEarnsNothingOfABacklogThatTheSixthJoinMayEarn) {
  cluster.segment_ms = 1000;  // so that a lease covers two more
  const session_claims oldest{.session = viewer.session, .match = match, .member = member};
  ASSERT_EQ(join(home, oldest).status, admission_status::admitted);
  for (std::uint32_t joins = 1; joins < limit; ++joins) {
    ASSERT_EQ(join(home, new_session()).status, admission_status::admitted);
  }
  leases.push_back(at(replicas[4]).attach(oldest, true));
  at(replicas[4]).acknowledge(leases[0], {newest - 1, 0, 0});
  world.run_for(2300);
  cut_off_last_two();
  const admission_result sixth = join(home, new_session());
  ASSERT_EQ(sixth.ended, ids{oldest.session});
  // A publisher that was 8 s behind catches up within the lease.
  const segment_number of_backlog = newest + 4;
  for (segment_number segment = newest; segment <= of_backlog; ++segment) {
    at(replicas[4]).acknowledge(leases[0], {segment, 0, 0});
    world.run_for(100);
  }
  ASSERT_NE(post(replicas[4], {of_backlog, 0, 0}), outcome::confirmed);
  world.heal();
  world.run_for(60'000);
  const auto runs = await<std::optional<std::vector<sessions::impression_run>>>([&](const auto& done) {
                      cluster[home].accounts().runs_of(match, {}, oldest.session, done);
                    }).value();
  ASSERT_EQ(runs.size(), 1);
  EXPECT_EQ(std::pair(runs[0].first, runs[0].last), std::pair(newest - 1, newest - 1))
      << "the backlog shares a round, which reaches beyond the horizon and so waits for a read quorum";
  EXPECT_EQ(totals(home), counts{1});
  EXPECT_EQ(sixth.first_receipt, newest + 2);
}

TEST_F(MemberLimit, ASixthJoinEarnsFromJustAfterWhatSilentReplicasHaveTaken) {
  cluster.segment_ms = 1000;  // so that a lease covers two more
  const session_claims oldest{.session = viewer.session, .match = match, .member = member};
  ASSERT_EQ(join(home, oldest).status, admission_status::admitted);
  for (std::uint32_t joins = 1; joins < limit; ++joins) {
    ASSERT_EQ(join(home, new_session()).status, admission_status::admitted);
  }
  const sessions::lease_id lease = at(replicas[4]).attach(oldest, true);
  at(replicas[4]).acknowledge(lease, {newest - 1, 0, 0});
  world.run_for(1000);
  cut_off_last_two();
  for (segment_number segment = newest; segment <= newest + 4; ++segment) {
    at(replicas[4]).acknowledge(lease, {segment, 0, 0});
    world.run_for(segment == newest + 1 ? 1000 : 0);
  }
  const admission_result sixth = join(home, new_session());
  ASSERT_EQ(sixth.ended, ids{oldest.session});
  world.heal();
  world.run_for(60'000);
  EXPECT_EQ(totals(home), counts{3}) << "up to newest + 1";
  EXPECT_EQ(sixth.first_receipt, newest + 2);
}

TEST_F(MemberLimit, JoinsKeepTheirOrderAfterAnErasureByClocksThatWereAhead) {
  ASSERT_TRUE(await<std::optional<std::size_t>>([&](const auto& done) {
    cluster[home].accounts().erase_member(match, {0}, member, world[home].wall_ms() + 600'000, done);
  }));
  int refused = 0;
  for (int joins = 0; joins < 40; ++joins) {
    const admission_status status = join(home, new_session()).status;
    ASSERT_NE(status, admission_status::no_quorum);
    refused += status == admission_status::too_many ? 1 : 0;
  }
  EXPECT_EQ(refused, 0);
}

TEST_F(MemberLimit, APhoneEndsNoTelevisionAfterAnErasureByClocksThatWereAhead) {
  ASSERT_TRUE(await<std::optional<std::size_t>>([&](const auto& done) {
    cluster[home].accounts().erase_member(match, {0}, member, world[home].wall_ms() + 600'000, done);
  }));
  fill_the_limit();
  watch({0, 1, 2, 3}, 4);
  session_id phone = held[4].session;
  for (int reloads = 0; reloads < 4; ++reloads) {
    const session_claims next = new_session();
    ++newest;
    EXPECT_EQ(join(home, next).ended, ids{phone});
    phone = next.session;
    at(home).note_fetch(at(home).attach(next, true));
    watch({0, 1, 2, 3}, 1);
  }
}

TEST_F(MemberLimit, AJoinThatRacesAnErasureIsEndedByItOrByTheNext) {
  for (millis lead_ms = 0; lead_ms < 400; lead_ms += 10) {
    SCOPED_TRACE(lead_ms);
    ++member;
    ASSERT_EQ(join(home, new_session()).status, admission_status::admitted);
    const sessions::admission_request early = request_for(home, new_session());
    const auto erase = [&](const sessions::erasure_callback& done) {
      cluster[outsider()].accounts().erase_member(match, {0}, member, world[home].wall_ms(), done);
    };
    erase([](std::optional<std::size_t> ended) { EXPECT_TRUE(ended); });
    world.run_for(lead_ms);
    ASSERT_EQ(await<admission_result>([&](const auto& done) { at(home).admit(early, done); }).status,
              admission_status::admitted);
    world.run_for(3000);
    ASSERT_TRUE(await<std::optional<std::size_t>>(erase));
    EXPECT_EQ(acknowledge({.session = early.session, .match = match}, newest), outcome::session_ended);
  }
}

TEST_F(MemberLimit, AMemberWhoWasErasedWhileTheClocksWereAheadCanJoinAndBeErasedAgain) {
  const auto erase_at = [&](millis now_ms) {
    return await<std::optional<std::size_t>>(
        [&](const auto& done) { cluster[home].accounts().erase_member(match, {0}, member, now_ms, done); });
  };
  ASSERT_EQ(erase_at(world[home].wall_ms() + 7'200'000), 0);
  fill_the_limit();
  EXPECT_EQ(join(home, new_session()).ended.size(), 1);
  world.run_for(500);
  EXPECT_EQ(erase_at(world[home].wall_ms()), limit);
}

TEST_F(MemberLimit, AnEdgeThatHearsOnlyTheOriginsLearnsThatASessionHasEnded) {
  const session_claims oldest{.session = viewer.session, .match = match, .member = member};
  ASSERT_EQ(join(home, oldest).status, admission_status::admitted);
  const node_id lone = outsider();
  const sessions::lease_id lease = at(lone).attach(oldest, true);
  for (const node_id replica : replicas) {
    world.cut_one_way(lone, replica);
    world.cut_one_way(replica, lone);
  }
  world.run_for(7000);
  ids ended;
  for (std::uint32_t joins = 0; joins < limit; ++joins) {
    ended = join(home, new_session()).ended;
  }
  ASSERT_EQ(ended, ids{oldest.session});
  world.run_for(5000);
  EXPECT_TRUE(at(lone).ended(lease));
  at(lone).detach(lease);
  world.run_for(1000);
  EXPECT_TRUE(at(lone).ended(at(lone).attach(oldest, false))) << "when it asks again";

  const sessions::lease_id of_another = at(lone).attach({.session = {0, 3, 4}, .match = match}, false);
  world.run_for(8000);
  EXPECT_FALSE(at(lone).ended(of_another));
  EXPECT_EQ(leased(lone, of_another), std::nullopt);
}

TEST_F(MemberLimit, TwoJoinsTogetherAtTheLimitLeaveFiveSessions) {
  fill_the_limit();
  watch({0, 1, 2, 3, 4}, 3);
  std::set<session_id> open;
  std::set<session_id> ended;
  for (const node_id node : {home, outsider()}) {
    const session_claims joining = new_session();
    at(node).admit(request_for(node, joining), [&, joining](const admission_result& result) {
      if (result.status == admission_status::admitted) {
        open.insert(joining.session);
      }
      ended.insert(result.ended.begin(), result.ended.end());
    });
  }
  world.run_for(2000);
  for (const session_claims& each : held) {
    open.insert(each.session);
  }
  std::erase_if(open, [&](const session_id& each) { return ended.contains(each); });
  EXPECT_EQ(open.size(), limit);
}

TEST_F(MemberLimit, ASessionWhoseViewerHungUpEndsFirst) {
  for (std::uint32_t index = 0; index < limit; ++index) {
    held.push_back({.session = {0, 0, random()}, .match = match, .member = member});
    ASSERT_EQ(join(home, held.back()).status, admission_status::admitted);
    leases.push_back(at(home).attach(held.back(), true));
  }
  world.run_for(4000);
  std::ranges::for_each(leases, [&](sessions::lease_id lease) { at(home).note_fetch(lease); });
  at(home).ask_if_hung_up([&](sessions::lease_id lease) { return lease == leases[3]; });
  world.run_for(500);
  EXPECT_EQ(join(home, new_session()).ended, ids{held[3].session});
}

TEST_F(MemberLimit, ItOutlivesARestartOfEveryEdge) {
  fill_the_limit();
  world.run_for(500);
  restart_edges();
  EXPECT_EQ(join(home, new_session()).ended, ids{held[0].session});
}

TEST_F(MemberLimit, ItOutlivesAPowerLossJustAfterAJoin) {
  for (const node_id node : cluster.edges()) {
    cluster[node].media.latency_ms = 150;
  }
  fill_the_limit();
  restart_edges();
  EXPECT_EQ(join(home, new_session()).ended.size(), 1);
}

TEST(MemberLimitOfTwoReplicas, JoinsAtBothMachinesAtOnceSeeEachOther) {
  sim_cluster cluster(1, {.sites = 2});
  cluster.world.run_for(5000);
  std::size_t open = 0;
  for (const node_id node : cluster.edges()) {
    cluster[node].edge->admit(
        {.match = match, .member = 7, .session = {0, 1, node}, .max_sessions = 1, .layout = {1}},
        [&](const admission_result& result) {
          open += static_cast<std::size_t>(result.status == admission_status::admitted) - result.ended.size();
        });
  }
  cluster.world.run_for(2000);
  EXPECT_LE(open, 1);
}

TEST_F(MemberLimit, NoJoinWaitsForTwoSitesThatAreDown) {
  cut_off_last_two();
  for (member = 1; member <= 20; ++member) {
    const millis started_ms = world[home].now_ms();
    EXPECT_EQ(join(home, new_session()).status, admission_status::admitted);
    EXPECT_LT(world[home].now_ms() - started_ms, 200);  // the first resend
  }
  for (std::uint32_t joins = 1; joins <= 2 * limit; ++joins) {
    const admission_result result = join(home, new_session());
    EXPECT_EQ(result.status, admission_status::admitted);
    EXPECT_EQ(result.ended.size(), joins > limit ? 1U : 0U);
  }
}

TEST_F(MemberLimit, FiveJoinsAtOnceAreAllAdmitted) {
  for (std::uint32_t index = 0; index < limit; ++index) {
    join_greedily(cluster.edges()[index]);
  }
  world.run_for(2000);
  EXPECT_EQ(confirmed[newest], limit);
}

TEST_F(MemberLimit, NoSegmentCountsMoreThanFiveTimesHoweverJoinsInterleave) {
  std::uint64_t allowed = 0;
  for (member = 1; member <= 60; ++member) {
    admitted = 0;
    confirmed.clear();
    newest = 20;
    const std::uint64_t max_gap_ms = member % 3 == 0 ? 1 : 5 * member;
    for (int joins = 0; joins < 30; ++joins) {
      join_greedily(cluster.edges()[random() % cluster.edges().size()]);
      world.run_for(static_cast<millis>(random() % max_gap_ms));
      newest += static_cast<segment_number>(random() % 10 == 0);
    }
    world.run_for(2000);
    EXPECT_GE(admitted, limit) << member;
    for (const auto& [segment, times] : confirmed) {
      EXPECT_LE(times, limit) << "member " << member << ", segment " << segment;
    }
    allowed += limit * (newest - 14);
  }
  EXPECT_LE(totals(home).at(0), allowed);
}

}  // namespace
}  // namespace touchline::testing
