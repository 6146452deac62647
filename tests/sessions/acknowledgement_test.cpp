// When a receipt is confirmed, and when it is refused.
#include <gmock/gmock.h>

#include "sessions/simulated_shard.h"
#include "sessions/totals/monotonic_totals.h"

namespace touchline::testing {
namespace {

using Acknowledgement = simulated_shard;
using segments = std::vector<segment_number>;

TEST_F(Acknowledgement, ARestartedReplicaFlushesBeforeItConfirmsARepeat) {
  ASSERT_TRUE(record(home, {5, 0, 0}));
  world.run_for(500);
  for (const node_id node : replicas) {
    cluster[node].media.full = true;  // it can be read, and nothing can be flushed
  }
  restart_edges();
  EXPECT_FALSE(record(home, {5, 0, 0}));
  for (const node_id node : replicas) {
    cluster[node].media.full = false;
  }
  world.run_for(1500);
  EXPECT_TRUE(record(home, {5, 0, 0}));
}

TEST_F(Acknowledgement, OneSessionsRepeatsLeaveRoomForOthers) {
  const sessions::lease_id noisy = at(home).attach(viewer, true);
  const sessions::lease_id quiet = at(home).attach({.session = {0, 3, 4}, .match = match}, true);
  for (int repeat = 0; repeat < 200'000; ++repeat) {
    at(home).acknowledge(noisy, {5, 0, 0});
  }
  at(home).acknowledge(quiet, {6, 0, 0});
  world.run_for(1000);
  EXPECT_EQ(take_confirmed(home, noisy), segments{5});
  EXPECT_EQ(take_confirmed(home, quiet), segments{6});
}

TEST_F(Acknowledgement, WithEightStaggeredMatchesAReplicaRecoversFromAFailedWrite) {
  std::vector<sessions::lease_id> leases;
  for (match_id each = 1; each <= 8; ++each) {
    leases.push_back(at(home).attach({.session = viewer.session, .match = each}, true));
  }
  const auto play = [&](segment_number segment) {
    for (const sessions::lease_id lease : leases) {
      at(home).acknowledge(lease, {segment, 0, 0});
      world.run_for(segment_period_ms / 8);
    }
  };
  cut_off_last_two();
  cluster[home].media.full = true;
  play(0);
  cluster[home].media.full = false;
  play(1);
  play(2);
  play(3);
  for (const sessions::lease_id lease : leases) {
    EXPECT_TRUE(sessions::holds(take_confirmed(home, lease), 2));
  }
}

TEST_F(Acknowledgement, OneThatWaitedInAFrozenMachineIsNotWritten) {
  const sessions::lease_id lease = at(home).attach(viewer, true);
  at(home).acknowledge(lease, {5, 0, 0});
  world[home].pause();
  world.run_for(10'000);
  world[home].resume();
  EXPECT_EQ(totals(replicas[1]), counts{});
  EXPECT_EQ(take_confirmed(home, lease), segments{});
}

TEST_F(Acknowledgement, OneForAClosedPartitionDoesNotWaitToBeSentAgain) {
  ASSERT_TRUE(record(home, {5, 0, 0}));
  world.run_for(60'000);
  const millis sent_ms = world.now_ms();
  ASSERT_TRUE(record(home, {6, 0, 0}));
  EXPECT_LT(world.now_ms() - sent_ms, 200);  // the first resend
  EXPECT_EQ(totals(home), counts{2});
}

TEST_F(Acknowledgement, OnceReceiptsHaveClosedOnlyRepeatsAreConfirmed) {
  ASSERT_TRUE(record(home, {5, 0, 0}));
  cluster.receipts_closed = true;
  EXPECT_EQ(post(home, {6, 0, 0}), outcome::session_ended);
  EXPECT_EQ(post(home, {5, 0, 0}), outcome::confirmed);
  EXPECT_EQ(totals(home), counts{1});
}

TEST_F(Acknowledgement, AnEndedSessionKeepsWhatItEarnedAndEarnsNothingPastItsEnd) {
  const sessions::lease_id lease = at(home).attach(viewer, true);
  ASSERT_TRUE(record(home, {9, 0, 0}));
  const auto ended = await<std::optional<sessions::end_result>>(
      [&](const auto& done) { at(outsider()).end(match, viewer.session, 7, done); });
  EXPECT_EQ(ended.value().next_unearned(), 10);

  at(home).acknowledge(lease, {6, 0, 0});
  at(home).acknowledge(lease, {7, 0, 0});
  world.run_for(1000);
  EXPECT_EQ(take_confirmed(home, lease), segments{6});
  EXPECT_TRUE(at(home).ended(lease));
  EXPECT_EQ(leased(home, lease), std::nullopt);
  EXPECT_EQ(post(home, {9, 0, 0}), outcome::confirmed);
  EXPECT_EQ(send(home, request_at(home, other_choice)).status, outcome::session_ended);

  restart_edges();
  EXPECT_EQ(post(home, {8, 0, 0}), outcome::session_ended);
  EXPECT_EQ(totals(home), counts{2});
}

TEST_F(Acknowledgement, ReplicasThatMissedTheEndTakeNoReceiptThatFollowedIt) {
  const sessions::lease_id old_lease = at(home).attach(viewer, true);
  ASSERT_TRUE(record(home, {5, 0, 0}));
  cut_off_last_two();
  ASSERT_TRUE(await<std::optional<sessions::end_result>>(
      [&](const auto& done) { at(home).end(match, viewer.session, 0, done); }));
  world.run_for(sessions::lease_ms);
  at(replicas[4]).acknowledge(at(replicas[4]).attach(viewer, false), {7, 0, 0});
  world.run_for(1000);

  // They hear each of these before any repair reaches them.
  world.heal();
  at(replicas[3]).record(viewer, {{6, 0, 0}}, [](const sessions::receipts_result& posted) {
    EXPECT_EQ(posted.status, outcome::session_ended);
  });
  at(home).acknowledge(old_lease, {8, 0, 0});
  EXPECT_EQ(totals(home), counts{1});
  EXPECT_EQ(post(replicas[4], {6, 0, 0}), outcome::session_ended);
}

TEST_F(Acknowledgement, OneThatComesBeforeTheLeaseIsWrittenAfterIt) {
  const node_id other = outsider();
  const sessions::lease_id lease = at(other).attach(viewer, false);
  at(other).acknowledge(lease, {5, 0, 0});
  world.run_for(1000);
  EXPECT_EQ(take_confirmed(other, lease), segments{5});
}

TEST_F(Acknowledgement, OfTwoThatComeBeforeTheLeaseTheLowerVersionCounts) {
  const sessions::lease_id lease = at(outsider()).attach(viewer, false);
  at(outsider()).acknowledge(lease, {5, 1, 9});
  at(outsider()).acknowledge(lease, {5, 0, 0});
  EXPECT_EQ(sessions::total_of(totals(home)), 1);
  EXPECT_EQ(totals(home).at(0), 1);
}

TEST_F(Acknowledgement, AnEndedSessionsPostConfirmsExactlyWhatIsCounted) {
  cluster.segment_ms = 1000;  // so that a lease covers two more
  const sessions::lease_id lease = at(replicas[4]).attach(viewer, true);
  at(replicas[4]).acknowledge(lease, {7, 0, 0});  // so that the lease covers 9
  world.run_for(1000);
  cut_off_last_two();
  at(replicas[4]).acknowledge(lease, {9, 0, 0});  // only a minority takes it
  world.run_for(500);
  ASSERT_TRUE(await<std::optional<sessions::end_result>>(
      [&](const auto& done) { at(home).end(match, viewer.session, 8, done); }));
  world.heal();
  const auto posted = await<sessions::receipts_result>(
      [&](const auto& done) { at(home).record(viewer, {{6, 0, 0}, {8, 0, 0}, {9, 0, 0}}, done); });
  EXPECT_EQ(posted.status, outcome::confirmed);
  EXPECT_THAT(posted.confirmed, ::testing::ElementsAre(::testing::Field(&impression::segment, 6),
                                                       ::testing::Field(&impression::segment, 9)));
  EXPECT_EQ(totals(home), counts{3});
}

TEST_F(Acknowledgement, APostThatASilentReplicaMayHaveTakenIsNotCalledRefused) {
  const sessions::lease_id lease = at(outsider()).attach(viewer, true);
  at(outsider()).acknowledge(lease, {7, 0, 0});
  world.run_for(1000);
  for (const node_id node : {replicas[0], replicas[1], replicas[2], replicas[3]}) {
    world.cut({node}, {replicas[4]});
    world.cut({replicas[4]}, {node});
  }
  world.cut({replicas[4]}, {outsider()});
  ASSERT_TRUE(await<std::optional<sessions::end_result>>(
      [&](const auto& done) { at(home).end(match, viewer.session, 8, done); }));
  ASSERT_TRUE(leased(outsider(), lease));
  EXPECT_EQ(post(outsider(), {8, 0, 0}), outcome::no_quorum);
  EXPECT_EQ(post(outsider(), {9, 0, 0}), outcome::session_ended) << "that one was sent nowhere";
  EXPECT_EQ(post(replicas[1], {9, 0, 0}), outcome::session_ended);
}

TEST_F(Acknowledgement, AnEndedSessionsPostIsNotConfirmedBeyondTheHorizonOfACutOffEdge) {
  const sessions::lease_id lease = at(replicas[4]).attach(viewer, true);
  cut_off_last_two();
  at(replicas[4]).acknowledge(lease, {9, 0, 0});  // it waits for a read, which only a minority answers
  world.run_for(500);
  ASSERT_TRUE(await<std::optional<sessions::end_result>>(
      [&](const auto& done) { at(home).end(match, viewer.session, 7, done); }));
  world.heal();
  const auto posted = await<sessions::receipts_result>(
      [&](const auto& done) { at(home).record(viewer, {{6, 0, 0}, {7, 0, 0}, {9, 0, 0}}, done); });
  EXPECT_EQ(posted.status, outcome::confirmed);
  EXPECT_THAT(posted.confirmed, ::testing::ElementsAre(::testing::Field(&impression::segment, 6)));
  EXPECT_EQ(totals(home), counts{1});
  EXPECT_THAT(take_confirmed(replicas[4], lease), ::testing::IsEmpty());
}

TEST_F(Acknowledgement, AReplicaThatIsRecoveringTakesNoReceiptPastAnEndThatItMissed) {
  const node_id restarted = replicas[4];
  const sessions::lease_id lease = at(home).attach(viewer, true);
  cluster.kill(restarted);
  cluster.start(restarted);
  world.isolate({home, restarted});
  ASSERT_TRUE(await<std::optional<sessions::end_result>>(
      [&](const auto& done) { at(replicas[1]).end(match, viewer.session, 7, done); }));
  cluster[home].media.full = true;
  at(home).acknowledge(lease, {7, 0, 0});
  world.run_for(500);
  cluster.kill(home);
  world.heal();
  EXPECT_EQ(sessions::total_of(totals(replicas[1])), 0);
}

TEST_F(Acknowledgement, AnEndIsStoredThoughAReplicaDoesNotAnswer) {
  cluster.kill(replicas[4]);
  const auto ended = await<std::optional<sessions::end_result>>(
      [&](const auto& done) { at(home).end(match, viewer.session, 7, done); });
  EXPECT_TRUE(ended.has_value());
}

}  // namespace
}  // namespace touchline::testing
