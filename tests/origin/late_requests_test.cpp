// Writes that were held back, by the network or in an origin, while their senders went on elsewhere.
#include <span>

#include "origin/ingest/requests/match_admin_requests.h"
#include "origin/ingest/requests/sponsor_requests.h"
#include "origin/ingest/uploads/encoder_requests.h"
#include "origin/three_origins.h"
#include "util/json.h"

namespace touchline::origin {
namespace {

constexpr millis round_trip_ms = 300;

submission from_afar(three_origins& origins, submission job, bool has_gone) {
  const util::scheduler& clock = origins.world[0];
  const millis known_ms = clock.now_ms() + round_trip_ms;
  job.source = {clock.now_ms(), [=, &clock] { return has_gone && clock.now_ms() >= known_ms; },
                [=] { return known_ms; }};
  return job;
}

/// Through a proxy, so that its client looks present.
submission sent_at(millis arrived_ms, submission job) {
  job.source = {.arrived_ms = arrived_ms, .after = job.source ? job.source->after : std::nullopt};
  return job;
}

submission following(three_origins& origins, std::optional<std::uint64_t> after, submission job) {
  job.source = {.arrived_ms = origins.world[0].now_ms(), .after = after};
  return job;
}

std::uint64_t version(three_origins& origins) {
  std::uint64_t newest = 0;
  for (node_id id = 0; id < origins.machines.size(); ++id) {
    if (const match_metadata* match = origins.feed(id).match("final")) {
      newest = std::max(newest, version_of(match->video()));
    }
  }
  return newest;
}

void delete_final(three_origins& origins, node_id id) {
  ASSERT_EQ(origins.overwrite(id, [&] { return end_match(origins.at(id), "final"); }).status, 200);
  ASSERT_EQ(origins.overwrite(id, [&] { return delete_match(origins.at(id), "final", true); }).status, 204);
}

publish_result create_again(three_origins& origins, node_id id) {
  return origins.overwrite(id, [&] { return create_match(origins.at(id), "final", {}); });
}

publish_result put_first_segment(three_origins& origins, node_id id) {
  return origins.overwrite(
      id, [&] { return put_segment(origins.at(id), "final", 0, origins.wall_ms(), "video"); });
}

submission sponsor(three_origins& origins, node_id id, const std::string& name,
                   std::optional<std::string> details = R"({"text":"Drink it"})") {
  return following(origins, version(origins),
                   change_sponsor(origins.at(id), "final", name, std::move(details)));
}

TEST(LateRequests, AnOldMatchIsNotRetiredByItsName) {
  three_origins origins;
  ASSERT_EQ(origins.end(0).status, 200);
  submission stale = retire_match(origins.at(0), origins.feed(0).match("final")->video().info());
  delete_final(origins, 1);
  ASSERT_EQ(create_again(origins, 1).status, 201);
  ASSERT_EQ(put_first_segment(origins, 1).status, 201);
  origins.ask(0, std::move(stale));
  const auto post = [&] { return post_events(origins.at(0), "final", note(1, origins.wall_ms())); };
  EXPECT_EQ(origins.overwrite(0, post).status, 200);
  EXPECT_FALSE(origins.feed(0).match("final")->video().retired());
}

TEST(LateRequests, ALiveMatchCannotBeRetired) {
  three_origins origins;
  EXPECT_EQ(
      origins.ask(0, retire_match(origins.at(0), origins.feed(0).match("final")->video().info())).status,
      503);
  EXPECT_FALSE(origins.feed(0).match("final")->video().retired());
}

TEST(LateRequests, NoneActsOnALaterMatchOfTheSameName) {
  three_origins origins;
  const millis sent_ms = origins.world[0].now_ms();
  origins.world.run_for(600);
  delete_final(origins, 1);
  ASSERT_EQ(create_again(origins, 1).status, 201);
  origins.world.run_for(600);
  const publish_queue& at = origins.at(0);
  for (const submission& job : {end_match(at, "final"), post_events(at, "final", note(1, origins.wall_ms())),
                                put_segment(at, "final", 0, origins.wall_ms(), "video"),
                                put_init(at, "final", "init"), sponsor(origins, 0, "zest")}) {
    const revision before = origins.stored.at;
    EXPECT_EQ(origins.ask(0, sent_at(sent_ms, job)).status, 503);
    EXPECT_EQ(origins.stored.at, before);
  }
}

/// The request is held up before origin 0 reads it, or on its way to etcd, while the name changes hands.
void replace_the_match_behind_a_late_request(three_origins& origins) {
  testing::fake_world& world = origins.world;
  const publish_queue& at = origins.at(0);
  const std::array jobs{end_match(at, "final"), post_events(at, "final", note(1, origins.wall_ms())),
                        put_segment(at, "final", 0, origins.wall_ms(), "video"),
                        put_init(at, "final", "init"), sponsor(origins, 0, "zest")};
  const submission job = sent_at(world[0].now_ms(), jobs.at(world.between(0, std::ssize(jobs) - 1)));
  origins.etcd(0).one_way_ms = world.between(1, 900);
  world.at(world.now_ms() + world.between(0, 1800), [&origins, job] { origins.send(0, job); });
  world.run_for(world.between(500, 900));
  delete_final(origins, 1);
  ASSERT_EQ(create_again(origins, 2).status, 201);
  world.run_for(2000);
  origins.etcd(0).one_way_ms = 1;
  world.run_for(4000);
}

TEST(LateRequests, AMatchIsUntouchedByItsNamesakesRequestsWhateverTheirDelays) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    three_origins origins(seed);
    if (seed % 2 == 0) {
      origins.drop_commit_notices();
    }
    ASSERT_NO_FATAL_FAILURE(replace_the_match_behind_a_late_request(origins));
    const match_metadata& later = *origins.feed(1).match("final");
    EXPECT_TRUE(later.video().edited_by().empty() && later.video().next() == 0 &&
                later.stored_through() == 0 && later.video().info().ended_ms() == 0)
        << "seed " << seed;
  }
}

TEST(LateRequests, AnOriginThatSeesAMatchLateStillTakesItsUploads) {
  three_origins origins;
  origins.kill(0);
  origins.world.run_for(100);
  const millis sent_ms = origins.world[0].now_ms();
  origins.world.run_for(1000);
  origins.start(0);
  const submission job = put_segment(origins.at(0), "final", 0, origins.wall_ms(), "video");
  EXPECT_EQ(origins.ask(0, sent_at(sent_ms, job)).status, 201);
}

TEST(LateRequests, ACreationDoesNotBringADeletedMatchBack) {
  three_origins origins;
  const millis sent_ms = origins.world[0].now_ms();
  origins.world.run_for(600);
  delete_final(origins, 1);
  origins.world.run_for(600);
  EXPECT_EQ(origins.ask(0, sent_at(sent_ms, create_match(origins.at(0), "final", {}))).status, 307);
  EXPECT_EQ(origins.feed(0).match("final"), nullptr);
  EXPECT_EQ(create_again(origins, 0).status, 201);
}

TEST(LateRequests, ASlowEditLosesOnlyToAnEditOfTheSameThing) {
  three_origins origins;
  ASSERT_EQ(origins.ask(1, sponsor(origins, 1, "kestrel")).status, 201);
  ASSERT_EQ(origins.ask(1, sponsor(origins, 1, "zest")).status, 201);
  const millis sent_ms = origins.world[0].now_ms();
  origins.world.run_for(600);
  ASSERT_EQ(origins.put(1, 0, origins.wall_ms()).status, 201);
  ASSERT_EQ(origins.ask(1, sponsor(origins, 1, "zest")).status, 200) << "it changes nothing";
  EXPECT_EQ(origins.ask(0, sent_at(sent_ms, sponsor(origins, 0, "zest", std::nullopt))).status, 503);
  EXPECT_EQ(origins.ask(0, sent_at(sent_ms, put_init(origins.at(0), "final", "init"))).status, 503);
  EXPECT_EQ(origins.ask(0, sent_at(sent_ms, sponsor(origins, 0, "kestrel", std::nullopt))).status, 204);
  EXPECT_EQ(origins.ask(0, sent_at(sent_ms, correct_delay(origins.at(0), "final", 100))).status, 200);
}

TEST(LateRequests, AWithdrawalAndALogoAreOrderedButDetailsAndALogoAreApart) {
  three_origins origins;
  const publish_queue& at = origins.at(0);
  ASSERT_EQ(origins.ask(0, change_sponsor(at, "final", "zest", "{}")).status, 201);
  const std::uint64_t before_logo = version(origins);
  ASSERT_EQ(origins.ask(0, change_logo(at, "final", "zest", std::nullopt)).status, 204);
  const submission withdrawal = change_sponsor(at, "final", "zest", std::nullopt);
  EXPECT_EQ(origins.ask(0, following(origins, before_logo, withdrawal)).status, 409);
  const submission details = change_sponsor(at, "final", "zest", R"({"text":"New"})");
  EXPECT_EQ(origins.ask(0, following(origins, before_logo, details)).status, 200);
  EXPECT_EQ(origins.ask(0, following(origins, version(origins) + 1, correct_delay(at, "final", 1))).status,
            409);
}

TEST(LateRequests, AnOperatorsWriteThatWaitedInAProxyLeavesALaterMatchOfTheSameNameAlone) {
  three_origins origins;
  const std::uint64_t old = version(origins);
  delete_final(origins, 1);
  ASSERT_EQ(create_again(origins, 1).status, 201);
  const publish_queue& at = origins.at(1);
  const auto expect_refused = [&](const std::function<submission()>& write) {
    const revision before = origins.stored.at;
    EXPECT_EQ(origins.ask(1, following(origins, old, write())).status, 409);
    EXPECT_EQ(origins.ask(1, write()).status, 307);
    EXPECT_EQ(origins.stored.at, before);
  };
  expect_refused([&] { return change_sponsor(at, "final", "zest", "{}"); });
  expect_refused([&] { return correct_delay(at, "final", 100); });
  expect_refused([&] { return put_init(at, "final", "init"); });
  expect_refused([&] { return put_init(at, "final", "init", 0); });
  ASSERT_EQ(put_first_segment(origins, 1).status, 201);
  expect_refused([&] { return put_init(at, "final", "init", 1); });
  expect_refused([&] { return end_match(at, "final"); });
  ASSERT_EQ(origins.ask(1, following(origins, version(origins), end_match(at, "final"))).status, 200);
  expect_refused([&] { return delete_match(at, "final", true); });
  EXPECT_EQ(origins.ask(1, following(origins, version(origins), delete_match(at, "final", true))).status,
            204);
  expect_refused([&] { return create_match(at, "final", {}); });
}

/// A match's publishers lose requests in a proxy, with any stamp that the origins would take. Those come out
/// at any time in a later match of the same name, whose own publishers follow redirects.
void publish_through_a_slow_proxy(three_origins& origins) {
  testing::fake_world& world = origins.world;
  const auto any_origin = [&] { return static_cast<node_id>(world.between(0, 2)); };
  std::vector<std::function<submission(const publish_queue&)>> held;
  for (int use = 0; use < 3; ++use) {
    const std::size_t earlier = held.size();
    const std::string text = std::to_string(use);
    const millis step_ms = world.between(1, 9000);  // its video may get far ahead of the clock
    millis time_ms = origins.wall_ms() + world.between(-5000, 10'000);
    for (std::uint64_t number = 0; number < 4; ++number, time_ms += step_ms) {
      const std::string event = note(number + 1, origins.wall_ms() + world.between(-5000, 10'000), text);
      held.emplace_back([=](const publish_queue& at) { return post_events(at, "final", event); });
      held.emplace_back(
          [=](const publish_queue& at) { return put_segment(at, "final", number, time_ms, text); });
      for (std::size_t index = 0; index < earlier; ++index) {
        const node_id id = any_origin();
        ASSERT_GE(origins.ask(id, held[index](origins.at(id))).status, 300);
      }
      for (const auto& own : std::span(held).last(2)) {
        const node_id id = any_origin();
        while (origins.overwrite(id, [&] { return own(origins.at(id)); }).status == 422) {
          world.run_for(500);
        }
        world.run_for(300);
      }
      const match_metadata& match = *origins.feed(0).match("final");
      ASSERT_EQ(match.stored_through(), number + 1);
      ASSERT_EQ(match.video().next(), number + 1);
    }
    delete_final(origins, any_origin());
    world.run_for(world.between(0, 1) * world.between(0, 20'000));
    ASSERT_EQ(create_again(origins, any_origin()).status, 201);
    world.run_for(300);
  }
}

TEST(LateRequests, NoSegmentOrEventThatWaitedInAProxyEntersALaterMatchOfTheSameName) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    three_origins origins(seed);
    origins.etcd(0).runs_twice = seed % 3 == 0;
    if (seed % 2 == 0) {
      origins.drop_commit_notices();
    }
    ASSERT_NO_FATAL_FAILURE(publish_through_a_slow_proxy(origins)) << "seed " << seed;
  }
}

TEST(LateRequests, ASegmentOrAnEventThatIsTooNewForTheDeletedMatchIsNotRedirected) {
  three_origins origins;
  const std::uint64_t old = version(origins);
  delete_final(origins, 1);
  origins.world.run_for(11'000);
  ASSERT_EQ(create_again(origins, 1).status, 201);
  const std::string events = note(1, origins.wall_ms() - 60'000) + note(2, origins.wall_ms());
  EXPECT_EQ(origins.ask(1, following(origins, old, post_events(origins.at(1), "final", events))).status, 409);
  EXPECT_EQ(origins.post(1, events).status, 200);
  EXPECT_EQ(origins.put(1, 0, origins.wall_ms()).status, 201);
}

TEST(LateRequests, ACreationFollowsOnlyTheLatestDeletion) {
  three_origins origins;
  const auto create = [&](std::optional<std::uint64_t> after) {
    return origins.ask(0, following(origins, after, create_match(origins.at(0), "final", {})));
  };
  const std::uint64_t while_it_existed = version(origins);
  delete_final(origins, 1);
  EXPECT_EQ(create(while_it_existed).status, 409);
  const std::optional<std::uint64_t> deleted = create(std::nullopt).expected;
  EXPECT_EQ(create(deleted).status, 201);
  EXPECT_EQ(create(deleted).status, 200);
  delete_final(origins, 2);
  EXPECT_EQ(create(deleted).status, 409);
}

/// A publisher changes its init again and again, between segments and before the same one. A proxy holds a
/// copy of each request.
void change_inits_through_a_slow_proxy(three_origins& origins) {
  testing::fake_world& world = origins.world;
  struct request {
    std::string bytes;
    std::optional<std::uint64_t> for_segment;
    std::optional<std::uint64_t> after;
  };
  const auto send = [&](const request& init) {
    const auto id = static_cast<node_id>(world.between(0, 2));
    return origins.ask(
        id, following(origins, init.after, put_init(origins.at(id), "final", init.bytes, init.for_segment)));
  };
  std::vector<request> held;
  for (segment_number next = 0; next < 6;) {
    request wanted{std::to_string(world.between(0, 3)),
                   world.between(0, 1) == 0 ? std::nullopt : std::optional(next)};
    publish_result got = send(held.emplace_back(wanted));
    for (int tries = 0; tries < 3 && got.status >= 300; ++tries) {
      wanted.after = got.status == 307 ? got.expected : wanted.after;
      got = send(held.emplace_back(wanted));
    }
    ASSERT_LT(got.status, 300);
    send(held.at(world.between(0, std::ssize(held) - 1)));
    if (world.between(0, 1) == 0) {
      ASSERT_EQ(origins.put(0, next, origins.wall_ms() + next).status, 201);
      ASSERT_EQ(origins.read(0, origins.seal(0, next++).init_hash()), wanted.bytes);
    }
  }
}

TEST(LateRequests, NoInitThatWaitedInAProxyReplacesALaterOne) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    three_origins origins(seed);
    origins.etcd(0).runs_twice = seed % 3 == 0;
    if (seed % 2 == 0) {
      origins.drop_commit_notices();
    }
    ASSERT_NO_FATAL_FAILURE(change_inits_through_a_slow_proxy(origins)) << "seed " << seed;
  }
}

TEST(LateRequests, AnInitIsNotRedirectedIfItIsTheFirstARepeatOrNamesANewSegment) {
  three_origins origins;
  EXPECT_EQ(origins.ask(0, put_init(origins.at(0), "final", "first")).status, 201);
  ASSERT_EQ(origins.put(0, 0, origins.wall_ms()).status, 201);
  EXPECT_EQ(origins.ask(0, put_init(origins.at(0), "final", "first")).status, 200);
  ASSERT_EQ(origins.put(0, 1, origins.wall_ms()).status, 201);
  EXPECT_EQ(origins.ask(0, put_init(origins.at(0), "final", "second", 2)).status, 201);
}

/// A writer sets the delay again and again. A proxy holds some of its requests, which it then gives up on.
void write_through_a_slow_proxy(three_origins& origins) {
  testing::fake_world& world = origins.world;
  const auto any_origin = [&] { return static_cast<node_id>(world.between(0, 2)); };
  const auto send = [&](millis delay_ms, std::optional<std::uint64_t> after) {
    const node_id id = any_origin();
    return origins.ask(id, following(origins, after, correct_delay(origins.at(id), "final", delay_ms)));
  };
  std::vector<std::pair<millis, std::optional<std::uint64_t>>> held;
  for (int round = 0; round < 10; ++round) {
    const auto order = [&] {
      return world.between(0, 1) == 0 ? std::nullopt : std::optional(version(origins));
    };
    held.emplace_back(world.between(0, 3), order());
    const millis wanted_ms = world.between(0, 3);
    const publish_result first = send(wanted_ms, order());
    ASSERT_EQ((first.status == 307 ? send(wanted_ms, first.expected) : first).status, 200);
    const auto& [late_ms, after] = held.at(world.between(0, std::ssize(held) - 1));
    send(late_ms, after);
    const util::json listed = util::json::parse(origins.ask(2, list_matches(origins.at(2))).text);
    ASSERT_EQ(listed.at("matches").at(0).at("version"), version(origins));
    ASSERT_EQ(origins.feed(2).match("final")->video().encoders().delay_ms(), wanted_ms);
  }
}

TEST(LateRequests, NoWriteThatWaitedInAProxyUndoesALaterOne) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    three_origins origins(seed);
    origins.etcd(0).runs_twice = seed % 3 == 0;
    if (seed % 2 == 0) {
      origins.drop_commit_notices();
    }
    ASSERT_NO_FATAL_FAILURE(write_through_a_slow_proxy(origins)) << "seed " << seed;
  }
}

TEST(LateRequests, AnEditLosesToOneThatAnOlderReleaseDidNotSign) {
  three_origins origins;
  ASSERT_EQ(origins.ask(1, sponsor(origins, 1, "zest")).status, 201);
  const millis sent_ms = origins.world[0].now_ms();
  origins.world.run_for(600);
  video_head head = origins.feed(1).match("final")->video();
  model::catalogue& choices = *head.mutable_info()->mutable_choices();
  choices.mutable_sponsor_records(0)->set_text("Kept");
  choices.set_revision(choices.revision() + 1);
  head.mutable_encoders()->set_delay_ms(500);
  origins.stored.apply(
      {.puts = {{key_of(record::video_head, three_origins::first_match), head.SerializeAsString()}}});
  EXPECT_EQ(origins.ask(0, sent_at(sent_ms, sponsor(origins, 0, "zest", std::nullopt))).status, 503);
  EXPECT_EQ(origins.ask(0, sent_at(sent_ms, correct_delay(origins.at(0), "final", 100))).status, 503);
}

TEST(LateRequests, AWriteThatChangesNothingStillDefeatsAnOlderOneOnItsWayToEtcd) {
  for (const bool of_sponsor : {true, false}) {
    three_origins origins;
    const auto write = [&](node_id id, const std::string& text) {
      return of_sponsor ? sponsor(origins, id, "zest", fmt::format(R"({{"text":"{}"}})", text))
                        : put_init(origins.at(id), "final", text, 0);
    };
    ASSERT_EQ(origins.ask(0, write(0, "kept")).status, 201);
    origins.etcd(0).one_way_ms = 800;
    const auto older = origins.send(0, write(0, "abandoned"));
    origins.world.run_for(600);
    ASSERT_EQ(origins.ask(1, write(1, "kept")).status, 200);
    const revision confirmed = origins.stored.at;
    EXPECT_EQ(origins.await(older).status, 503);
    EXPECT_EQ(origins.stored.at, confirmed);
  }
}

TEST(LateRequests, ASealWaitsForTheEventsThatTheLastOneShows) {
  three_origins origins;
  origins.etcd(2).reachable = false;
  origins.world.filter = [](node_id from, node_id to, rpc::channel, std::string_view) {
    return from != 0 || to != 2;
  };
  const millis time_ms = origins.wall_ms();
  ASSERT_EQ(origins.post(0, notes(1, 10'000, time_ms)).status, 200);
  ASSERT_EQ(origins.put(1, 0, time_ms).status, 201);
  const auto next = origins.send(2, put_segment(origins.at(2), "final", 1, time_ms + 2000, "more"));
  origins.world.run_for(50);
  origins.etcd(2).reachable = true;
  EXPECT_EQ(origins.await(next).status, 201);
  EXPECT_EQ(origins.seal(2, 1).feed_seq(), 10'000);
}

TEST(LateRequests, AMatchIsNotCreatedBeforeTheMapHasShards) {
  three_origins origins;
  origins.kill(0);
  origins.start(0, false);
  EXPECT_EQ(origins.create(0, "other").status, 503);
}

TEST(LateRequests, AnOriginWithoutEtcdFindsAMatchOnlyForAnAnswerThatCarriesItsDate) {
  three_origins origins;
  ASSERT_EQ(origins.create(0, "over").status, 201);
  ASSERT_EQ(origins.ask(0, end_match(origins.at(0), "over")).status, 200);
  const auto find = [&](const std::string& name, freshness needed) {
    return origins.ask(0, look_up_match(origins.at(0), name, needed)).status;
  };
  origins.etcd(0).reachable = false;
  EXPECT_EQ(find("final", freshness::since_request), 503);
  EXPECT_EQ(find("final", freshness::current), 503);
  EXPECT_EQ(find("over", freshness::dated), 503);
  EXPECT_EQ(find("final", freshness::dated), 200);
  origins.world.run_for(21'000);
  EXPECT_EQ(find("final", freshness::dated), 503);
}

TEST(LateRequests, AnOriginThatHasJustGotEtcdBackFindsAMatchOnlyWithARecentDate) {
  three_origins origins;
  origins.etcd(0).reachable = false;
  origins.world.run_for(40'000);
  origins.etcd(0).reachable = true;
  std::optional<millis> age_ms;
  origins.at(0).submit(look_up_match(origins.at(0), "final", freshness::dated),
                       [&](const publish_result& result) {
                         EXPECT_EQ(result.status, 200);
                         age_ms = origins.at(0).context().feed.age_ms();
                       });
  origins.world.run_for(5000);
  EXPECT_LE(age_ms.value(), max_dated_age_ms);
}

TEST(LateRequests, AnInitWaitsToLearnWhetherItsClientHasGone) {
  three_origins origins;
  const auto init = [&](const std::string& bytes) { return put_init(origins.at(0), "final", bytes, {}); };
  ASSERT_EQ(origins.ask(0, init("newer")).status, 201);
  EXPECT_EQ(origins.ask(0, from_afar(origins, init("older"), true)).status, 503);
  EXPECT_EQ(origins.ask(0, init("newer")).status, 200) << "it is still the match's init";
  submission newest = from_afar(origins, init("newest"), false);
  newest.source->after = version(origins);
  EXPECT_EQ(origins.ask(0, std::move(newest)).status, 201);
}

TEST(LateRequests, VideoDoesNotWaitForADistantOperator) {
  three_origins origins;
  const auto edit = origins.send(0, from_afar(origins, correct_delay(origins.at(0), "final", 1000), false));
  EXPECT_EQ(origins.put(0, 0, origins.wall_ms()).status, 201);
  EXPECT_FALSE(edit->has_value());
  EXPECT_EQ(origins.await(edit).status, 200);
}

TEST(LostAnswers, ANewSegmentGets201ThoughItsHeadIsHeardOfBeforeItsSeal) {
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    three_origins origins(seed);
    origins.etcd(0).one_way_ms = origins.world.between(1, 100);
    origins.world.run_for(origins.world.between(0, 500));
    origins.etcd(0).loses_answers = true;
    const auto result = origins.send(0, put_segment(origins.at(0), "final", 0, origins.wall_ms(), "video"));
    origins.world.run_for(origins.world.between(1, 500));
    origins.etcd(0).loses_answers = false;
    EXPECT_EQ(origins.await(result).status, 201) << "seed " << seed;
  }
}

}  // namespace
}  // namespace touchline::origin
