// What operators read: final totals, losses, the export, and what a deleted match leaves behind.
#include <set>

#include "cluster/revocations.h"
#include "sessions/client/member_record.h"
#include "sessions/simulated_shard.h"
#include "sessions/storage/disk_keys.h"
#include "sessions/totals/billable_totals.h"

namespace touchline::testing {
namespace {

class Accounts : public simulated_shard {
 protected:
  sessions::origin_sessions& origin(std::size_t index) { return *cluster[cluster.origins()[index]].origin; }
  void restart(node_id node) {
    cluster.kill(node);
    cluster.start(node);
  }
  /// As when a replica comes back with a receipt that was never confirmed.
  void repair_brings(impression seen) {
    repair_brings_batch(sessions::batch_of(match, viewer.session, {.runs = {sessions::run::of(seen)}}));
  }
  void repair_brings_batch(const sessions::wire::batch& batch) {
    sessions::wire::envelope sent;
    sessions::wire::request& request = *sent.add_requests();
    *request.mutable_entry() = cluster.map().shards(0);
    *request.mutable_merge() = batch;
    world[outsider()].send(home, rpc::channel::sessions, sent.SerializeAsString());
    world.run_for(3000);
  }
  void wipe_every_replica() {
    for (const node_id node : replicas) {
      cluster.kill(node);
      cluster[node].media.stored.clear();
    }
    for (const node_id node : replicas) {
      cluster.start(node);
    }
  }
};

TEST_F(Accounts, FinalTotalsNeverChangeWhateverTheShardsComeToHold) {
  ASSERT_TRUE(record(home, {5, 0, 0}));
  ASSERT_EQ(totals(home), counts{1});
  origin(0).set_final(match, {counts{1}});  // the other origin has yet to hear
  world.run_for(1000);
  EXPECT_EQ(post(home, {6, 0, 0}), outcome::session_ended);
  repair_brings({6, 0, 0});
  for (const node_id node : {home, outsider(), cluster.origins()[0]}) {
    EXPECT_EQ(totals(node), counts{1});
    EXPECT_TRUE(cluster[node].accounts().totals_of(match)->is_final);
  }
  EXPECT_EQ(totals(cluster.origins()[1]), counts{2});
  origin(1).set_final(match, {counts{1}});
  wipe_every_replica();
  world.run_for(40'000);
  EXPECT_EQ(totals(home), counts{1});
}

TEST_F(Accounts, AfterAPowerLossNoNodeTakesAFinalMatchForOpen) {
  ASSERT_TRUE(record(home, {5, 0, 0}));
  const std::vector<match_id> billed{match, match + 1};  // the second had no impression
  cluster.origins_have_matches = false;
  for (const node_id node : cluster.origins()) {
    restart(node);
  }
  restart_edges();
  const auto expect_none_open = [&] {
    std::set<node_id> mistaken;
    for (int step = 0; step < 200; ++step) {
      world.run_for(50);
      for (const node_id node : {home, outsider(), cluster.origins()[1]}) {
        for (const match_id each : billed) {
          if (const auto counted = cluster[node].accounts().totals_of(each); counted && !counted->is_final) {
            mistaken.insert(node);
          }
        }
      }
    }
    EXPECT_EQ(mistaken, std::set<node_id>{});
  };
  expect_none_open();
  origin(0).set_final(match, {counts{1}});
  origin(0).set_final(match + 1, {});
  origin(0).set_played({match + 2});
  expect_none_open();
  EXPECT_EQ(at(home).is_final(match), true);
  EXPECT_EQ(at(home).is_final(match + 1), true);
  EXPECT_EQ(at(home).is_final(match + 2), false);
}

TEST_F(Accounts, ABillNeverChangesAndIsNeverReadInPart) {
  using sessions::stretch_table;
  const auto write_bill = [&](std::size_t at_origin, std::uint32_t number) {
    std::shared_ptr<void> writer;
    return await<sessions::totals>(
        [&](const auto& done) { writer = origin(at_origin).write_bill(match, number, false, done); });
  };
  const auto stretches = [&](sessions::bill_id bill) {
    return await<std::optional<stretch_table>>(
        [&](const auto& done) { cluster[outsider()].accounts().stretches_of(match, bill, done); });
  };
  constexpr std::uint64_t others = 12'000;  // several pages
  for (std::uint64_t index = 0; index < others; ++index) {
    const sessions::lease_id lease =
        at(home).attach({.session = {0, 0, world.random()}, .match = match}, true);
    at(home).acknowledge(lease, {200, 1, 0});
    at(home).detach(lease);
  }
  ASSERT_TRUE(record(home, {5, 0, 7}));
  at(home).note_delivery(match, viewer.session, {7, 0, 7});
  world.run_for(11'000);
  ASSERT_EQ(totals(home), (counts{1, others}));
  const sessions::totals abandoned = write_bill(0, 1);
  cluster.kill(replicas[4]);
  repair_brings({6, 0, 7});
  const sessions::totals billed = write_bill(1, 2);
  EXPECT_EQ(billed.by_sponsor, (counts{2, others}));
  EXPECT_EQ(billed.delivered.by_sponsor, counts{1});

  repair_brings({7, 0, 7});
  EXPECT_EQ(post(home, {7, 0, 7}), outcome::session_ended) << "it is held, but the bill lacks it";
  repair_brings({5, 1, 3});  // a lower version takes the segment from its sponsor
  cluster.start(replicas[4]);
  world.run_for(5000);
  cluster.kill(replicas[0]);
  cluster.kill(replicas[1]);
  EXPECT_EQ(stretches({}), (stretch_table{{2, 1}, {0, others}}));
  EXPECT_EQ(stretches(billed.bill), (stretch_table{{2}, {0, others}}));
  EXPECT_EQ(stretches(abandoned.bill), std::nullopt);
  cluster.start(replicas[0]);
  cluster.start(replicas[1]);
  restart_edges();
  EXPECT_EQ(stretches(billed.bill), (stretch_table{{2}, {0, others}}));
  wipe_every_replica();
  world.run_for(8000);
  EXPECT_EQ(stretches(billed.bill), std::nullopt);
}

TEST_F(Accounts, WhenEveryCopyOfAShardIsLostEveryNodeSaysSoForGoodAndOtherMatchesGoOn) {
  ASSERT_TRUE(record(home, {5, 0, 0}));
  ASSERT_EQ(totals(home), counts{1});
  wipe_every_replica();
  world.run_for(8000);
  ASSERT_TRUE(record(home, {6, 0, 0}));
  ASSERT_TRUE(record(home, {7, 0, 0}));  // the count is now higher than before, and still too low
  for (const node_id node : cluster.origins()) {
    restart(node);
  }
  world.run_for(40'000);
  for (const node_id node : {home, outsider(), cluster.origins()[0]}) {
    const sessions::accounts& accounts = cluster[node].accounts();
    EXPECT_FALSE(accounts.totals_of(match).has_value());
    EXPECT_EQ(accounts.lost(match, std::nullopt), 1);
    EXPECT_EQ(accounts.lost(match, 1), std::nullopt);
    EXPECT_TRUE(accounts.totals_of(match + 1).has_value());
  }
}

TEST_F(Accounts, WhenMostDisksAreLostBeforeAnythingWasCountedEveryNodeSaysSo) {
  const auto lose_most_disks = [&](match_id played) {
    origin(0).set_played({played});
    origin(1).set_played({played});
    for (const node_id node : replicas) {
      cluster.kill(node);
    }
    for (const node_id node : {replicas[0], replicas[1], replicas[2]}) {
      cluster[node].media.stored.clear();
      cluster.start(node);
      world.run_for(500);
      restart(node);  // its disk is no longer empty
    }
    cluster.start(replicas[3]);
    cluster.start(replicas[4]);
    world.run_for(10'000);
  };
  cut_off_last_two();
  ASSERT_TRUE(record(home, {5, 0, 0}));
  world.heal();
  lose_most_disks(match);
  for (const node_id node : {home, outsider(), cluster.origins()[0]}) {
    EXPECT_FALSE(cluster[node].accounts().totals_of(match).has_value());
    EXPECT_EQ(cluster[node].accounts().lost(match, 0), 0);
  }

  origin(0).set_played({match + 1});
  origin(1).set_played({match + 1});
  restart_edges();
  world.run_for(40'000);
  EXPECT_TRUE(cluster[home].accounts().totals_of(match + 1).has_value()) << "it began after the loss";
  lose_most_disks(match + 1);
  EXPECT_FALSE(cluster[home].accounts().totals_of(match + 1).has_value());
}

TEST_F(Accounts, AMatchThatBeginsOnceEveryEdgeIsReadyAfterALossHasTotals) {
  wipe_every_replica();
  ASSERT_LT(world.run_until(
                [&] {
                  return std::ranges::all_of(replicas,
                                             [&](node_id id) { return cluster[id].control->ready(); });
                },
                20'000),
            20'000);
  origin(0).set_played({match});
  origin(1).set_played({match});
  ASSERT_TRUE(record(home, {5, 0, 0}));
  world.run_for(10'000);
  EXPECT_EQ(cluster[home].accounts().lost(match, std::nullopt), std::nullopt);
  EXPECT_EQ(totals(home), counts{1});
}

TEST_F(Accounts, PreferencesThatMayHaveBeenLostAreUnknownUntilTheNextChange) {
  const preferences lost = change(home).value();
  wipe_every_replica();
  world.run_for(8000);
  EXPECT_EQ(read(home), std::nullopt);
  const sessions::lease_id lease = at(home).attach(viewer, false);
  const auto epoch = static_cast<std::uint32_t>(cluster.map().epoch());
  const sessions::lease_id of_later_join = at(home).attach({.session = {0, epoch, 9}, .match = match}, true);
  world.run_for(5000);
  EXPECT_EQ(read(home), std::nullopt);
  EXPECT_EQ(leased(home, lease), std::nullopt);
  EXPECT_NE(leased(home, of_later_join), std::nullopt);
  EXPECT_TRUE(at(home).preferences_lost(lease));
  EXPECT_FALSE(at(home).preferences_lost(of_later_join));

  sessions::change_request unnumbered = request_at(outsider(), {1, 0, 1});
  unnumbered.may_be_old = true;
  const sessions::preferences_result first = send(outsider(), unnumbered);
  ASSERT_EQ(first.status, outcome::reserved);
  unnumbered.reserved_version = first.chosen.version;
  const preferences next = send(outsider(), unnumbered).chosen;
  EXPECT_GT(next.version, lost.version);
  world.run_for(3000);
  EXPECT_EQ(read(home), next);
  EXPECT_EQ(leased(home, lease), next);
  EXPECT_FALSE(at(home).preferences_lost(lease));
}

TEST_F(Accounts, AFirstDeliveryThatIsLostWithItsEdgeIsNotReadAsNone) {
  at(home).note_delivery(match, viewer.session, {7, 0, 0});
  world.run_for(2000);
  restart(home);
  world.run_for(15'000);
  const auto counted = await<std::optional<sessions::delivery_totals>>([&](const auto& done) {
                         cluster[home].accounts().deliveries_of(match, {}, done);
                       }).value();
  EXPECT_TRUE(counted.incomplete || counted.by_sponsor == counts{1});
}

TEST_F(Accounts, DeliveriesSayWhenTheyLackWhatAnEdgeHoldsOrTookWithIt) {
  const auto deliveries = [&] {
    const auto counted = await<std::optional<sessions::delivery_totals>>([&](const auto& done) {
                           cluster[outsider()].accounts().deliveries_of(match, {}, done);
                         }).value();
    return std::pair(counted.by_sponsor, counted.incomplete);
  };
  at(home).note_delivery(match, viewer.session, {7, 0, 0});
  std::shared_ptr<void> of_8 = at(home).expect_delivery(match, viewer.session);
  world.run_for(2000);
  EXPECT_EQ(deliveries(), std::pair(counts{1}, true));
  of_8.reset();
  world.run_for(2000);
  EXPECT_EQ(deliveries(), std::pair(counts{1}, false));

  of_8 = at(home).expect_delivery(match, viewer.session);
  world.run_for(2000);
  at(home).note_delivery(match, viewer.session, {8, 0, 0});
  restart(home);
  at(home).note_delivery(match, viewer.session, {9, 0, 0});
  world.run_for(15'000);
  EXPECT_EQ(deliveries(), std::pair(counts{2}, true));

  std::shared_ptr<void> writer;
  origin(0).set_final(match, await<sessions::totals>([&](const auto& done) {
                        writer = origin(0).write_bill(match, 1, false, done);
                      }));
  world.run_for(2000);
  EXPECT_TRUE(cluster[home].accounts().totals_of(match).value().delivered.incomplete);
}

TEST_F(Accounts, ABillWithDeliveriesHasEachSegmentOnOneBasisForGood) {
  using enum sessions::delivery_basis;
  // The replicas of a read quorum need not agree on which deliveries have been acknowledged.
  for (segment_number number = 0; number < 10; ++number) {
    at(home).note_delivery(match, viewer.session, {number, 0}, nullptr, number < 7 ? delivered : redirected);
  }
  const session_id stock{0, 1, 3000};
  at(outsider()).note_delivery(match, stock, {4, 1}, nullptr, redirected);
  world.run_for(2000);
  cut_off_last_two();
  ASSERT_TRUE(record(home, {0, 0}) && record(home, {9, 0}));
  world.heal();
  world[replicas[1]].pause();
  world[replicas[2]].pause();
  std::shared_ptr<void> writer;
  const auto billed =
      await<sessions::totals>([&](const auto& done) { writer = origin(0).write_bill(match, 1, true, done); });
  EXPECT_EQ(billed.by_sponsor, counts{2});
  EXPECT_EQ(billed.delivered.by_sponsor, counts{6});
  EXPECT_EQ(billed.delivered.redirected, (counts{2, 1}));

  world[replicas[1]].resume();
  world[replicas[2]].resume();
  sessions::wire::batch late;
  late.set_match(match);
  sessions::pack(
      *late.mutable_records(), sessions::session_key::of(viewer.session),
      sessions::record{.runs = {{1, 2}}, .control = sessions::control_ref({.delivered = {{20, 29}}})});
  repair_brings_batch(late);
  origin(0).set_final(match, billed);
  world.run_for(5000);
  restart_edges();
  world.run_for(10'000);
  sessions::accounts& accounts = cluster[outsider()].accounts();
  EXPECT_EQ(accounts.totals_of(match).value().delivered.redirected, (counts{2, 1}));
  const auto surveyed = await<std::optional<sessions::delivery_totals>>(
      [&](const auto& done) { accounts.deliveries_of(match, billed.bill, done); });
  EXPECT_EQ(surveyed.value().stretches, sessions::stretch_table{{6}});
  EXPECT_EQ(surveyed.value().redirected_stretches, (sessions::stretch_table{{2, 1}}));
  const auto page = await<std::optional<sessions::session_page>>(
      [&](const auto& done) { accounts.export_page(match, billed.bill, 0, done); });
  ASSERT_EQ(page.value().sessions.size(), 2);
  const auto ranges = [](const std::vector<sessions::impression_run>& runs) {
    segment_ranges found;
    for (const sessions::impression_run& each : runs) {
      found.push_back({each.first, each.last});
    }
    return found;
  };
  EXPECT_EQ(ranges(page->sessions[0].runs), (segment_ranges{{0, 0}, {9, 9}}));
  EXPECT_EQ(ranges(page->sessions[0].delivered), (segment_ranges{{1, 6}}));
  EXPECT_EQ(ranges(page->sessions[0].redirected), (segment_ranges{{7, 8}}));
  EXPECT_EQ(ranges(page->sessions[1].redirected), (segment_ranges{{4, 4}}));
}

TEST_F(Accounts, DeliveriesCountTowardGoalsOnlyIfTheMatchBillsThem) {
  at(home).note_delivery(match, viewer.session, {1, 0});
  at(home).note_delivery(match, viewer.session, {2, 0});
  at(home).note_delivery(match, viewer.session, {3, 1}, nullptr, sessions::delivery_basis::redirected);
  ASSERT_TRUE(record(home, {1, 0}));
  world.run_for(5000);
  sessions::billable_totals billable(world[cluster.origins()[0]], origin(0).impressions());
  model::match_info info;
  info.set_id(match);
  EXPECT_EQ(billable.of(info).value().by_sponsor, counts{1});
  info.mutable_choices()->set_bills_deliveries(true);
  EXPECT_FALSE(billable.of(info).has_value());
  world.run_for(1000);
  EXPECT_EQ(billable.of(info).value().by_sponsor, (counts{2, 1}));
}

TEST_F(Accounts, StretchesHoldWhatWasConfirmedThoughACutOffReplicaHoldsMore) {
  const node_id lone = replicas[4];
  const sessions::lease_id lease = at(lone).attach({.session = {0, 7, 7}, .match = match}, true);
  for (const node_id other : {replicas[0], replicas[1], replicas[2], replicas[3]}) {
    world.cut_one_way(lone, other);
    world.cut_one_way(other, lone);
  }
  at(lone).acknowledge(lease, {5, 1, 0});
  at(lone).acknowledge(lease, {6, 1, 0});
  ASSERT_TRUE(record(home, {5, 0, 0}));
  ASSERT_EQ(totals(outsider()), counts{1});
  for (const node_id node : {outsider(), cluster.origins()[0]}) {
    EXPECT_EQ(await<std::optional<sessions::stretch_table>>(
                  [&](const auto& done) { cluster[node].accounts().stretches_of(match, {}, done); }),
              sessions::stretch_table{{1}});
  }
}

TEST_F(Accounts, AShardWithManyRunsIsCountedByStretchInPages) {
  constexpr std::uint64_t viewers = 400;
  sessions::record turns{.control = sessions::control_ref({.delivered = {{299, 302}}})};
  for (segment_number number = 0; number < 2 * stretch_segments; ++number) {
    turns.runs.push_back({number, number, 0, static_cast<std::uint16_t>(number % 2)});
  }
  sessions::wire::batch batch;
  batch.set_match(match);
  for (std::uint64_t index = 0; index < viewers; ++index) {
    sessions::pack(*batch.mutable_records(), sessions::session_key::of(session_id{0, 0, world.random()}),
                   turns);
  }
  repair_brings_batch(batch);
  world.run_for(5000);
  const auto counted = await<std::optional<sessions::stretch_table>>(
      [&](const auto& done) { origin(0).impressions().stretches_of(match, {}, done); });
  EXPECT_EQ(counted, sessions::stretch_table(2, counts(2, viewers * stretch_segments / 2)));
  const std::uint64_t sent_before = world[cluster.origins()[0]].messages_sent;
  const auto delivered = await<std::optional<sessions::delivery_totals>>(
      [&](const auto& done) { origin(0).impressions().deliveries_of(match, {}, done); });
  EXPECT_EQ(delivered.value().by_sponsor, counts{3 * viewers});
  EXPECT_GE(world[cluster.origins()[0]].messages_sent - sent_before, 3 * replicas.size());
}

TEST_F(Accounts, AnErasedMembersSessionsSoonLeaveEveryDisk) {
  constexpr millis joined_ms = 1000;
  ASSERT_EQ(await<sessions::admission_result>([&](const auto& done) {
              at(home).admit({.match = match,
                              .member = 7,
                              .session = viewer.session,
                              .max_sessions = 5,
                              .layout = {1},
                              .now_ms = joined_ms},
                             done);
            }).status,
            sessions::admission_status::admitted);
  const auto rows_that_name_the_session = [&] {
    std::string joined;
    sessions::pack_member(joined, sessions::session_key::of(sessions::address_of(7, {1})),
                          {.open = {{0, joined_ms, viewer.session}}});
    return std::ranges::count_if(cluster[home].media.stored, [&](const auto& row) {
      return row.second.find(joined) != std::string::npos;
    });
  };
  world.run_for(500);
  ASSERT_GT(rows_that_name_the_session(), 0);
  ASSERT_EQ(await<std::optional<std::size_t>>(
                [&](const auto& done) { cluster[home].accounts().erase_member(match, {1}, 7, 1, done); }),
            1);
  world.run_for(1000);
  EXPECT_EQ(rows_that_name_the_session(), 0);
  world.run_for(3000);
  EXPECT_TRUE(cluster::is_revoked(*cluster[outsider()].view, cluster::revocation_of(match, viewer.session)))
      << "for an edge that cannot reach the replicas";
}

TEST_F(Accounts, AProfileThatIsStoredAfterAnErasureNamesNobodyButALaterJoinDoes) {
  ASSERT_EQ(await<sessions::admission_result>([&](const auto& done) {
              at(home).admit(
                  {.match = match, .member = 7, .session = viewer.session, .max_sessions = 5, .layout = {1}},
                  done);
            }).status,
            sessions::admission_status::admitted);
  sessions::accounts& accounts = cluster[home].accounts();
  ASSERT_EQ(await<std::optional<std::size_t>>(
                [&](const auto& done) { accounts.erase_member(match, {1}, 7, 1, done); }),
            1);
  const session_id ended_earlier{0, 1, 3};
  const session_id later{0, static_cast<std::uint32_t>(cluster.map().epoch()), 4};
  for (const session_id& each : {viewer.session, ended_earlier, later}) {
    repair_brings_batch(sessions::batch_of(match, each, {.control = sessions::control_ref({.viewer = {7}})}));
    const auto profile = await<std::optional<sessions::viewer_profile>>(
        [&](const auto& done) { accounts.viewer_of(match, each, done); });
    EXPECT_EQ(profile.value().known_member(), each == later ? 7 : 0);
  }
  const auto found = await<std::optional<std::vector<sessions::audience_entry>>>(
      [&](const auto& done) { accounts.sessions_of(match, 7, done); });
  ASSERT_EQ(found.value().size(), 1);
  EXPECT_EQ(found.value().front().session, later);
}

TEST_F(Accounts, APostedReceiptSaysWhoWatchedThoughTheEdgeThatSentTheVideoNeverDid) {
  sessions::accounts& accounts = cluster[outsider()].accounts();
  viewer.member = 7;
  viewer.located = {{'S', 'E'}};
  viewer.first_choice.language = 2;
  const auto profile = [&] {
    return await<std::optional<sessions::viewer_profile>>(
        [&](const auto& done) { accounts.viewer_of(match, viewer.session, done); });
  };
  for (const bool home_has_lease : {false, true}) {
    for (const node_id poster : {home, replicas[1], outsider()}) {
      viewer.session.random += 1000;
      if (home_has_lease) {
        at(home).attach({.session = viewer.session, .match = match}, true);
        world.run_for(1500);
      }
      ASSERT_TRUE(record(poster, {5, 0, 0}));
      EXPECT_EQ(profile(), (sessions::viewer_profile{7, viewer.located, 2})) << home_has_lease << poster;
    }
  }
  ASSERT_TRUE(await<std::optional<std::size_t>>(
      [&](const auto& done) { accounts.erase_member(match, {1}, 7, 1, done); }));
  post(outsider(), {5, 0, 0});
  EXPECT_EQ(profile(), (sessions::viewer_profile{sessions::erased_member, viewer.located, 2}));
}

TEST_F(Accounts, AConfirmedRevocationIsInTheMapThoughItsNodeDiesAtOnce) {
  ASSERT_TRUE(
      await<bool>([&](const auto& done) { cluster[home].accounts().revoke(match, viewer.session, done); }));
  restart(home);
  world.run_for(3000);
  EXPECT_TRUE(cluster::is_revoked(*cluster[outsider()].view, cluster::revocation_of(match, viewer.session)));
}

TEST_F(Accounts, ASecondLossOfDisksIsReportedThoughNothingElseHasChangedTheMap) {
  for (const match_id played : {match, match + 1, match + 2}) {
    origin(0).set_played({played});
    origin(1).set_played({played});
    wipe_every_replica();
    world.run_for(10'000);
    EXPECT_TRUE(std::ranges::any_of(
        cluster.map().losses(),
        [&](const cluster::loss& loss) { return loss.match() == played && loss.shard() == 0; }))
        << "match " << played;
  }
}

TEST_F(Accounts, DisksThatWereFullAsTheyWereRefilledAreNotTakenForEmptyLater) {
  origin(0).set_played({match});
  origin(1).set_played({match});
  ASSERT_TRUE(record(home, {5, 0, 0}));
  for (const node_id node : {replicas[0], replicas[1], replicas[2]}) {
    cluster.kill(node);
    cluster[node].media.stored.clear();
    cluster[node].media.full = true;
    cluster.start(node);
    world.run_for(5000);
    cluster[node].media.full = false;
    world.run_for(10'000);
  }
  restart_edges();
  world.run_for(5000);
  EXPECT_EQ(cluster.map().losses_size(), 0);
  EXPECT_EQ(totals(home), counts{1});
}

TEST_F(Accounts, ASessionThatIsRevokedAtADrainedEdgeIsListed) {
  cluster[home].wanted_state = cluster::draining;
  ASSERT_LT(world.run_until([&] { return sessions::handed_over(cluster.map(), home); }, 30'000), 30'000);
  world.run_for(5000);
  ASSERT_TRUE(
      await<bool>([&](const auto& done) { cluster[home].accounts().revoke(match, viewer.session, done); }));
  world.run_for(3000);
  EXPECT_TRUE(cluster::is_revoked(cluster::map_view(home, cluster.map()),
                                  cluster::revocation_of(match, viewer.session)));
}

TEST_F(Accounts, ARevokedSessionReachesEveryMapUntilItsMatchIsFinal) {
  for (const node_id asked : {outsider(), cluster.origins()[0]}) {
    const session_id session{0, 1, world.random()};
    ASSERT_TRUE(
        await<bool>([&](const auto& done) { cluster[asked].accounts().revoke(match, session, done); }));
    world.run_for(3000);
    EXPECT_TRUE(cluster::is_revoked(*cluster[home].view, cluster::revocation_of(match, session)));
    EXPECT_FALSE(cluster::is_revoked(*cluster[home].view, cluster::revocation_of(match + 1, session)));
  }
  origin(0).set_final(match, {});
  origin(1).set_final(match, {});
  world.run_for(3000);
  EXPECT_EQ(cluster.map().revoked_sessions_size(), 0);
}

TEST_F(Accounts, TheExportListsEverySessionOnceInSmallPagesWhileAReplicaIsDown) {
  constexpr std::size_t session_count = 30'000;
  std::set<session_id> unlisted;
  for (std::size_t index = 0; index < session_count; ++index) {
    const session_id session{static_cast<shard_id>(index % 100 == 0 ? 5 : index % 2), 0, world.random()};
    unlisted.insert(session);
    const sessions::lease_id lease = at(home).attach({.session = session, .match = match}, true);
    at(home).acknowledge(lease, {3, 1, 0});
    at(home).acknowledge(lease, {4, 1, 9});
    at(home).detach(lease);
  }
  ASSERT_EQ(totals(home), (counts{0, 2 * session_count}));
  cluster.kill(home);
  for (std::optional<std::uint64_t> cursor = 0; cursor;) {
    const auto page = await<std::optional<sessions::session_page>>(
        [&](const auto& done) { origin(0).impressions().export_page(match, {}, *cursor, done); });
    ASSERT_LT(page.value().sessions.size(), 6000);
    for (const sessions::session_runs& each : page->sessions) {
      ASSERT_EQ(unlisted.erase(each.session), 1);
      ASSERT_EQ(each.runs.size(), 1);
      ASSERT_EQ(std::tuple(each.runs[0].first, each.runs[0].last, each.runs[0].sponsor),
                std::tuple(3U, 4U, 1));
    }
    cursor = page->next;
  }
  EXPECT_TRUE(unlisted.empty());
}

TEST_F(Accounts, ADeletedMatchLeavesEveryDiskEvenOneThatWasDownAndIsNoLoss) {
  const session_claims other{.session = viewer.session, .match = match + 1};
  ASSERT_TRUE(record(home, {5, 0, 0}));
  at(home).record(other, {{5, 0, 0}}, [](const auto&) {});
  ASSERT_EQ(totals(home), counts{1});
  cluster.kill(replicas[1]);
  origin(0).erase(match);
  world.run_for(8000);
  cluster.start(replicas[1], true);
  world.run_for(40'000);
  for (const node_id node : replicas) {
    for (const auto& [key, value] : cluster[node].media.stored) {
      if (key.front() != sessions::disk_keys::entry) {
        EXPECT_NE(sessions::disk_keys::partition_of(key), sessions::partition_id(0, match)) << node;
      }
    }
  }
  EXPECT_EQ(cluster.map().losses_size(), 0);
  EXPECT_EQ(cluster[home].accounts().totals_of(other.match).value().by_sponsor, counts{1});
}

TEST_F(Accounts, DeletingAnOldMatchLeavesEveryOtherMatchDatedAndTheDeletedOneWithoutTotals) {
  constexpr match_id oldest = 2;
  for (match_id played = oldest; played < 30; ++played) {
    at(home).record({.session = viewer.session, .match = played}, {{5, 0, 0}}, [](const auto&) {});
  }
  world.run_for(40'000);
  origin(0).erase(oldest);
  world.run_for(10'000);
  restart(cluster.origins()[1]);
  world.run_for(10'000);
  origin(1).expect_at_least(oldest, 1, 0);
  for (const node_id node : {home, outsider(), cluster.origins()[0], cluster.origins()[1]}) {
    EXPECT_EQ(totals(node), counts{});
    EXPECT_FALSE(cluster[node].accounts().totals_of(oldest).has_value());
  }
}

TEST_F(Accounts, TotalsComeSoonAfterARestartHoweverManyMatchesAreKept) {
  for (match_id played = match + 1; played < 1000; ++played) {
    at(home).record({.session = viewer.session, .match = played}, {{5, 0, 0}}, [](const auto&) {});
  }
  world.run_for(15'000);
  for (const node_id node : cluster.origins()) {
    restart(node);
  }
  restart(outsider());
  world.run_for(20'000);
  EXPECT_EQ(totals(cluster.origins()[0]), counts{});
  EXPECT_EQ(totals(outsider()), counts{});
}

TEST_F(Accounts, AnOriginWithAnOldMapNeverSurveysFewerShardsThanItsTotalsCount) {
  const node_id stale = cluster.origins()[0];
  cluster.without_maps = stale;
  const auto old_shards = static_cast<shard_id>(cluster.map().shards_size());
  const node_id added = cluster.add_machine(0);
  world.run_until([&] { return cluster.map().shards_size() > std::int64_t{old_shards} && cluster.settled(); },
                  60'000);
  ASSERT_EQ(await<sessions::receipts_result>([&](const auto& done) {
              at(added).record({.session = {old_shards, 1, 2}, .match = match}, {{5, 0, 0}}, done);
            }).status,
            outcome::confirmed);
  ASSERT_EQ(totals(stale), counts{1});
  EXPECT_EQ(await<std::optional<sessions::stretch_table>>(
                [&](const auto& done) { origin(0).impressions().stretches_of(match, {}, done); }),
            std::nullopt);
}

}  // namespace
}  // namespace touchline::testing
