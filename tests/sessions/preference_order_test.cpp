// A change that runs late never undoes a later one.
#include <set>

#include "sessions/model/session_control.h"
#include "sessions/simulated_shard.h"

namespace touchline::testing {
namespace {

using PreferenceOrder = simulated_shard;

constexpr combination choice_a{0, 0, 1};
constexpr combination choice_b{0, 0, 2};
constexpr std::uint64_t phone = 7;
constexpr std::uint64_t television = 8;

void ignore(const sessions::preferences_result& /*result*/) {}

TEST_F(PreferenceOrder, AMachineThatFreezesAtAnyStepOfAChangeCannotUndoLaterOnes) {
  for (millis step_ms = 0; step_ms < 200; step_ms += 4) {
    at(home).change(viewer, request_at(home, choice_a), ignore);
    world.run_for(step_ms);
    world[home].pause();
    world.run_for(510);
    const preferences last = change(replicas[1], choice_b).value();
    world[home].resume();
    world.run_for(4000);
    ASSERT_EQ(read(home), last) << "frozen after " << step_ms << " ms";
  }
}

TEST_F(PreferenceOrder, AnUnnumberedAttemptIsDroppedIfItLayUnreadOrItsClientHasGone) {
  const preferences last = change(home, choice_b).value();
  sessions::change_request late = request_at(home, choice_a);
  late.arrived_ms -= 501;
  EXPECT_EQ(send(home, late).status, outcome::too_late);
  sessions::change_request abandoned = request_at(home, choice_a);
  abandoned.client_gone = [] { return true; };
  EXPECT_EQ(send(home, abandoned).status, outcome::too_late);
  EXPECT_EQ(read(home), last);
}

TEST_F(PreferenceOrder, AHeldRepeatOfThePresentChoiceDoesNotOvertakeAChangeThatIsBeingRedirected) {
  const auto unnumbered = [&](combination choice, std::optional<std::uint64_t> reserved = {}) {
    sessions::change_request request = request_at(home, choice);
    request.may_be_old = true;
    request.reserved_version = reserved;
    return send(home, request);
  };
  ASSERT_EQ(unnumbered(choice_a).status, outcome::confirmed);
  const sessions::preferences_result first_half = unnumbered(choice_b);
  ASSERT_EQ(first_half.status, outcome::reserved);
  unnumbered(choice_a);
  const sessions::preferences_result last = unnumbered(choice_b, first_half.chosen.version);
  ASSERT_EQ(last.status, outcome::confirmed);
  EXPECT_EQ(read(home), last.chosen);
}

TEST_F(PreferenceOrder, HeldNumberedAttemptsDoNotUndoAnotherSendersChange) {
  const auto ask = [&](combination choice, std::optional<sessions::attempt_id> attempt,
                       std::optional<std::uint64_t> reserved = {}) {
    sessions::change_request request = request_at(home, choice, attempt);
    request.may_be_old = true;
    request.reserved_version = reserved;
    return send(home, request);
  };
  for (const auto other : {std::optional<sessions::attempt_id>({television, 1}), {}}) {
    viewer.session.random = world.random();
    for (const std::uint32_t number : {1, 2}) {
      ASSERT_EQ(ask(choice_a, {{phone, number}}).status, outcome::confirmed)
          << "a sole sender is not redirected";
    }
    const sessions::preferences_result first_half = ask(choice_b, other);
    ASSERT_EQ(first_half.status, outcome::reserved);
    const preferences last = ask(choice_b, other, first_half.chosen.version).chosen;
    for (const std::uint32_t held : {3, 4}) {
      EXPECT_EQ(ask(choice_a, {{phone, held}}).status, outcome::reserved);
    }
    EXPECT_EQ(read(home), last);
  }
}

TEST_F(PreferenceOrder, AnUnnumberedAttemptWaitsToLearnWhetherItsClientHasGone) {
  const preferences last = change(home, choice_b).value();
  sessions::change_request resent = request_at(home, choice_a);
  resent.client_known_ms = resent.arrived_ms + 400;
  resent.client_gone = [&] { return world[home].now_ms() >= resent.client_known_ms; };
  EXPECT_EQ(send(home, resent).status, outcome::too_late);
  EXPECT_EQ(read(home), last);

  sessions::change_request distant = request_at(home, choice_a);
  distant.arrived_ms -= 200;
  distant.client_known_ms = distant.arrived_ms + 600;
  EXPECT_EQ(send(home, distant).status, outcome::confirmed) << "the wait does not count against the deadline";
}

TEST_F(PreferenceOrder, ARefusedChangeAtAMachineWhoseClockIsAheadLosesToAConfirmedOne) {
  world[home].wall_offset_ms += 3'600'000;
  world.isolate({home});
  EXPECT_EQ(change(home, choice_a), std::nullopt);
  const preferences last = change(replicas[1], choice_b).value();
  EXPECT_EQ(last.version, 1);
  world.heal();
  world.run_for(4000);
  EXPECT_EQ(read(home), last);
}

TEST_F(PreferenceOrder, AChangeThatOnlyOneReplicaStoredLosesToALaterOneThatNeverSawIt) {
  const std::uint64_t commits = cluster[home].media.commits;
  bool reserved = false;
  sessions::change_request request = request_at(home, choice_a);
  request.client_gone = [&] { return !(reserved = true); };
  at(home).change(viewer, request, ignore);
  const sessions::lease_id lease = at(home).attach(viewer, true);
  world.run_until([&] { return reserved; }, 500);
  world.cut({home}, {replicas[3], replicas[4]});
  world.filter = [&](node_id from, node_id to, rpc::channel, std::string_view) {
    return from != home || to == home;
  };
  world.run_for(1000);
  ASSERT_GT(cluster[home].media.commits, commits + 1);  // the reservation, and then the choice

  const preferences last = change(replicas[1], {0, 0, 0}).value();
  world.filter = nullptr;
  world.heal();
  world.run_for(4000);
  EXPECT_EQ(leased(home, lease), last);
}

TEST_F(PreferenceOrder, AnAttemptThatAProxyHeldBackIsRefusedEvenAfterARestartAndAnotherDevicesChange) {
  ASSERT_EQ(send(home, request_at(home, choice_a, {{phone, 2}})).status, outcome::confirmed);
  const auto last = send(outsider(), request_at(outsider(), choice_b, {{television, 1}}));
  ASSERT_EQ(last.status, outcome::confirmed);
  restart_edges();
  for (const std::uint32_t held_back : {1, 2}) {
    EXPECT_EQ(send(home, request_at(home, choice_a, {{phone, held_back}})).status, outcome::superseded);
  }
  EXPECT_EQ(read(home), last.chosen);
  EXPECT_GT(send(home, request_at(home, choice_a, {{phone, 3}})).chosen.version, last.chosen.version);
}

TEST_F(PreferenceOrder, ASessionRemembersItsMostRecentSenders) {
  for (std::uint64_t sender = 100; sender > 100 - 2 * sessions::max_senders; --sender) {
    ASSERT_EQ(send(home, request_at(home, choice_b, {{sender, 2}})).status, outcome::confirmed);
  }
  const std::uint64_t oldest_kept = 100 - sessions::max_senders;
  EXPECT_EQ(send(home, request_at(home, choice_a, {{oldest_kept, 1}})).status, outcome::superseded);
}

TEST_F(PreferenceOrder, ChangesThatCollideAreAllConfirmedUnderDifferentVersions) {
  std::set<std::uint64_t> versions;
  for (const node_id node : {home, home, replicas[1], replicas[2]}) {
    at(node).change(viewer, request_at(node, choice_a, {{world.random(), 1}}), [&](const auto& result) {
      EXPECT_EQ(result.status, outcome::confirmed);
      versions.insert(result.chosen.version);
    });
  }
  world.run_for(2000);
  ASSERT_EQ(versions.size(), 4);
  EXPECT_EQ(read(outsider())->version, *versions.rbegin());
}

}  // namespace
}  // namespace touchline::testing
