// Which ads a viewer gets as it changes edge, with the real replicas.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "edge/match_with_ads.h"
#include "edge/streaming_client.h"
#include "model/tunables.h"

namespace touchline::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Not;

double slates_sent() {
  return util::counter("touchline_slates_sent_total",
                       "Segments sent as slates, to viewers who are blacked out.")
      .Value();
}

TEST(ad_failover, slow_replicas_change_no_ad) {
  match_with_ads match(1);
  match.watch(0);
  match.watch(0);
  match.begin_break();
  match.cluster.world.network.delay_ms = 160;
  match.cluster.world.run_for(2 * segment_period_ms);  // so each request finds its segment there
  for (node_id at = 0; at < ad_edges; ++at) {
    EXPECT_EQ(match.watch(at), "a") << at;
  }
}

/// The edge that asked reaches only some of the others, until some time in the break. The later seeds
/// leave time for the answer that the next edge gets.
TEST(ad_failover, a_decision_that_was_not_stored_changes_no_ad) {
  std::set<std::string> in_any_run;
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    match_with_ads match(seed);
    fake_world& world = match.cluster.world;
    match.server_takes_ms = world.between(10, 2900);
    match.before_answer = [&world](node_id asker) {
      for (node_id other = 1; asker == 0 && other < ad_edges; ++other) {
        if (world.between(0, 4) != 0) {
          world.cut({asker}, {other});
        }
      }
    };
    match.watch(0);
    match.watch(0);
    for (millis more = world.between(0, 3) + (seed > 40 ? 2 : 0); more > 0; --more) {
      match.watch(1);
    }
    match.begin_break();
    const millis heals_at = world.between(1, ad_segments - 3);
    std::set<std::string> seen;
    for (int index = 0; index < ad_segments; ++index) {
      if (index == heals_at) {
        world.heal();
      }
      seen.insert(match.watch(static_cast<node_id>(world.between(index > heals_at ? 0 : 1, ad_edges - 1))));
    }
    ASSERT_THAT(seen, ::testing::SizeIs(1)) << seed;
    in_any_run.merge(seen);
  }
  EXPECT_THAT(in_any_run, ElementsAre("a", "b", "house"));
}

/// Hedges reach other edges as the server answers, and all through the break. Two edges stop for good.
std::set<std::string> ads_seen_under_faults(std::uint64_t seed) {
  match_with_ads match(seed);
  fake_world& world = match.cluster.world;
  node_id home = 0;
  std::vector<const simulated_connection*> hedges;
  const auto hedge = [&] {
    hedges.push_back(&match.hedge(static_cast<node_id>(world.between(home, ad_edges - 1))));
  };
  std::set<std::string> seen;
  const auto watch = [&] {
    for (int left = 3; left > 0; --left) {
      world.at(world.now_ms() + world.between(0, match.server_takes_ms + 500), hedge);
    }
    if (home < 2 && world.between(0, 4) == 0) {
      match.cluster.silence(home++);
    }
    if (world.between(0, 9) == 0) {
      match.put_plan(fmt::format(
          R"({{"ads":[{{"creative":"house"}}],"vast":{{"url":"http://ads{}/vast","requests_per_s":100}}}})",
          match.next));
    }
    seen.insert(match.watch(home));
  };
  match.server_takes_ms = world.between(10, 1500);
  world.network.jitter_ms = 30;
  for (millis before = world.between(1, 4); before > 0; --before) {
    watch();
  }
  match.begin_break();
  for (int index = 0; index < ad_segments; ++index) {
    watch();
  }
  for (const simulated_connection* each : hedges) {
    seen.insert(each->last ? match_with_ads::ad_in(each->last->viewer_box) : "");
  }
  seen.erase("");
  return seen;
}

TEST(ad_failover, a_session_has_one_pod_through_hedges_kills_and_new_plans) {
  std::set<std::string> in_any_run;
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    std::set<std::string> seen = ads_seen_under_faults(seed);
    ASSERT_THAT(seen, ::testing::SizeIs(1)) << seed;
    in_any_run.merge(seen);
  }
  EXPECT_THAT(in_any_run, ElementsAre("a", "b", "house"));
}

TEST(ad_failover, its_bytes_do_not_depend_on_the_servers_answer) {
  const auto bytes_with = [](std::size_t padding_bytes) {
    match_with_ads match(1);
    match.padding_bytes = padding_bytes;
    match.watch(0);
    match.watch(0);
    const std::uint64_t before = match.bytes_between_edges();
    match.watch(1);
    match.watch(1);
    match.begin_break();
    EXPECT_EQ(match.watch(2), "a");
    return static_cast<double>(match.bytes_between_edges() - before);
  };
  EXPECT_NEAR(bytes_with(30'000), bytes_with(0), 2000);
}

/// Every third viewer has a pod of its own already, and the replicas have never heard of the rest.
TEST(ad_failover, a_crowd_is_settled_in_shared_calls_and_each_viewer_keeps_its_own_pod) {
  static constexpr std::uint64_t viewers = 300;
  const auto bytes_with = [](millis gap_ms) {
    simulated_cluster cluster({.sites = ad_edges});
    std::uint64_t settled = 0;
    const auto pod_of = [](std::uint64_t viewer) { return viewer % 3 == 0 ? std::to_string(viewer) : ""; };
    const auto settle = [&](node_id at, std::uint64_t viewer, const std::string& offer) {
      session_claims session;
      session.match = simulated_cluster::match;
      session.session.random = 1000 + viewer;
      cluster.edges[at].core.context().sessions.settle_ads(
          session, {.break_number = 1}, {.ads = offer}, [&, viewer](const sessions::ads_result& result) {
            EXPECT_EQ(result.status, sessions::ads_status::stands);
            EXPECT_EQ(result.decision.ads, pod_of(viewer));
            ++settled;
          });
    };
    for (std::uint64_t viewer = 0; viewer < viewers; viewer += 3) {
      settle(1, viewer, pod_of(viewer));
    }
    cluster.world.run_for(1000);
    settled = 0;
    const std::uint64_t before = cluster.edges[0].host.bytes_sent;
    for (std::uint64_t viewer = 0; viewer < viewers; ++viewer) {
      settle(0, viewer, "");
      if (gap_ms > 0) {
        cluster.world.run_for(gap_ms);
      }
    }
    cluster.world.run_for(1000);
    EXPECT_EQ(settled, viewers);
    cluster.world.run_for(10'000 - (gap_ms * static_cast<millis>(viewers)));  // the same idle traffic in both
    return cluster.edges[0].host.bytes_sent - before;
  };
  EXPECT_LT(bytes_with(0), bytes_with(20) * 3 / 4);
}

/// What the viewer gets through a whole break, if that is all the same.
std::string watch_break(match_with_ads& match, node_id at) {
  std::string first = match.watch(at);
  for (int index = 1; index < ad_segments; ++index) {
    EXPECT_EQ(match.watch(at), first);
  }
  match.cluster.world.run_for(storing_ms);
  return first;
}

TEST(ad_failover, long_beacons_outlive_the_edge_that_asked) {
  for (node_id at = 1; at < ad_edges; ++at) {  // one of these is no replica
    match_with_ads match(1);
    match.padding_bytes = 100'000;
    match.watch(0);
    match.watch(0);
    match.cluster.silence(0);
    match.begin_break();
    EXPECT_EQ(watch_break(match, at), "a");
    EXPECT_THAT(match.beacons, ElementsAre("http://ads/vast/a")) << at;
  }
}

TEST(ad_failover, an_ad_that_is_played_again_at_another_edge_repeats_no_beacon) {
  match_with_ads match(1);
  match.watch(0);
  match.watch(0);
  match.begin_break();
  ASSERT_EQ(watch_break(match, 0), "a");
  match.next -= ad_segments;
  ASSERT_EQ(watch_break(match, 1), "a");
  EXPECT_EQ(match.beacons.size(), 1);
}

TEST(ad_failover, known_issue_an_edge_that_lacks_the_creative_shows_the_match) {
  match_with_ads match(1, 0);
  match.watch(0);
  match.begin_break();
  const std::string box = match.get(0, match.next, "").viewer_box;
  EXPECT_THAT(box, Not(HasSubstr("receipt")));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(box, HasSubstr("ads")), "");
}

TEST(ad_failover, an_edge_that_has_yet_to_fetch_the_creatives_since_its_start_sends_the_viewer_on) {
  match_with_ads match(1, 0);
  match.watch(1);
  match.begin_break();
  const auto ask = [&match] { return match.get(0, match.next, "", 0).status; };
  match.watch(0);
  EXPECT_EQ(ask(), 307);
  match.cluster.world.run_for(100'000);
  match.begin_break();
  match.watch(0);
  EXPECT_EQ(ask(), 200) << "the others may lack them too";
}

TEST(ad_failover, a_decision_that_the_last_release_stored_keeps_its_ad_and_beacons) {
  match_with_ads match(1);
  match.store_old_decision(1, "http://ads/old");
  match.watch(0);
  match.watch(0);
  match.begin_break();
  EXPECT_EQ(watch_break(match, 1), "b");
  EXPECT_THAT(match.beacons, ElementsAre("http://ads/old"));
  EXPECT_EQ(match.answers, 0);
}

TEST(ad_failover, a_viewer_who_goes_back_leaves_the_last_releases_decision_for_the_next_break_alone) {
  match_with_ads match(1);
  match.store_old_decision(0, "http://ads/first");
  match.begin_break();
  const segment_number first = match.next;
  match.cluster.world.run_for((ad_segments + 1) * segment_period_ms);
  match.store_old_decision(1, "http://ads/second", 2);
  EXPECT_THAT(match.get(1, first, "").viewer_box, Not(HasSubstr("receipt"))) << "its pod is forgotten";
  match.begin_break();
  EXPECT_EQ(watch_break(match, 2), "b");
}

/// False if it had none.
bool drop_promises(sessions::wire::envelope& sent) {
  bool dropped = false;
  for (sessions::wire::request& each : *sent.mutable_requests()) {
    if (sessions::record_reader reader(each.merge().records());
        reader.next() && reader.value().control->promised_ballot != 0) {
      std::string named;
      pack(named, reader.key(), sessions::record{});
      each.mutable_merge()->set_records(named);
      dropped = true;
    }
  }
  return dropped;
}

TEST(ad_failover, that_decision_stands_though_the_last_releases_replicas_keep_no_promise) {
  for (node_id at = 1; at < ad_edges; ++at) {  // one of these is no replica
    match_with_ads match(1);
    match.store_old_decision(1, "http://ads/old");
    match.begin_break();
    fake_world& world = match.cluster.world;
    world.filter = [&world](node_id from, node_id to, rpc::channel on, std::string_view bytes) {
      sessions::wire::envelope sent;
      if (on != rpc::channel::sessions || !sent.ParseFromString(std::string(bytes)) || !drop_promises(sent)) {
        return true;
      }
      world[from].after(0, [&world, from, to, on, sent] { world[from].send_message(to, on, sent); });
      return false;
    };
    EXPECT_EQ(match.watch(at), "b") << at;
  }
}

TEST(ad_failover, each_edge_asks_once_however_often_the_viewer_moves) {
  match_with_ads match(1);
  match.server_takes_ms = 4500;
  for (node_id index = 0; index < 16; ++index) {
    match.watch(index / 2 % 2);
  }
  EXPECT_LE(match.answers, 2);
}

/// A viewer who has long been at the first edge, just before a break. It uses the CDN when it says that it
/// can.
struct ads_beside_a_cdn : match_with_ads {
  ads_beside_a_cdn() : match_with_ads(1, std::nullopt, true) {
    put_plan(R"({"ads":[{"creative":"house"}]})");
    settle_at(0);
  }
  void watch_by_cdn() {
    cluster.edges[0].core.context().cdn.set_working(true);
    ASSERT_THAT(get(0, next++, "cdn=1").headers, HasSubstr("Touchline-Video"));
  }
};

TEST(ad_failover, a_cdns_viewer_waits_for_no_round_in_a_break) {
  ads_beside_a_cdn match;
  for (int index = 0; index < 3; ++index) {
    match.watch_by_cdn();
  }
  match.begin_break();
  match.cluster.world.network.delay_ms = 100;
  match.cluster.world.run_for(3 * segment_period_ms);
  const millis asked_ms = match.cluster.world.now_ms();
  match.watch_by_cdn();
  match.watch_by_cdn();
  EXPECT_LT(match.cluster.world.now_ms() - asked_ms, 100);
}

TEST(ad_failover, known_issue_a_change_of_edge_can_part_a_segments_sound_and_picture) {
  match_with_ads match(1, 0);
  match.separate_the_sound();
  match.watch(1);
  match.begin_break();
  ASSERT_EQ(match.get_track(1).status, 200);  // the match's, from the edge that lacks the ad
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(match.watch(1), ""), "");
}

TEST(ad_failover, the_next_break_leaves_the_pod_of_a_viewer_who_is_still_in_the_last) {
  match_with_ads match(1);
  match.watch(0);
  match.watch(0);
  match.begin_break();
  for (int index = 0; index < ad_segments - 3; ++index) {
    ASSERT_EQ(match.watch(0), "a");
  }
  const segment_number behind = match.next;
  match.cluster.world.run_for((3 * segment_period_ms) + 500);
  match.begin_break();
  match.cluster.world.run_for(1000);
  match.next = behind;
  EXPECT_EQ(match.watch(1), "a");
}

TEST(ad_failover, an_undecided_viewer_gets_the_house_ads_without_a_majority) {
  for (const int segments_before_break : {0, 1, 10}) {
    match_with_ads match(1);
    match.server_takes_ms = 100'000;
    match.watch(0);
    match.cluster.world.run_for(5000);  // an edge that has just started does not serve without a majority
    for (site_id site = 1; site < ad_edges - 1; ++site) {
      match.cluster.silence(site);
    }
    match.next = match.cluster.published();
    for (int index = 0; index < segments_before_break; ++index) {
      match.watch(0);
    }
    match.begin_break();
    EXPECT_EQ(watch_break(match, 0), "house") << segments_before_break;
  }
}

TEST(ad_failover, an_undecided_viewers_video_does_not_wait_for_the_replicas) {
  match_with_ads match(1);
  match.server_takes_ms = 100'000;
  match.watch(0);
  fake_world& world = match.cluster.world;
  for (int breaks = 0; breaks < 2; ++breaks) {  // the second comes before anyone is asked about it
    world.run_for(match.cluster.published_ms(match.next - 1) + segment_period_ms - 10 - world.now_ms());
    world.network.delay_ms = 120;
    match.begin_break();
    for (int index = 0; index < ad_segments; ++index) {
      ASSERT_EQ(match.watch(0), "house");
      EXPECT_LE(world.now_ms() - match.cluster.published_ms(match.next - 1), on_time_ms) << breaks;
    }
  }
}

/// The server answers an edge that the viewer has left, at each moment around the start of the break.
TEST(ad_failover, an_answer_at_another_edge_changes_no_house_ad_that_has_begun) {
  std::set<std::string> in_any_run;
  for (millis answer_ms = 200; answer_ms < 10'000; answer_ms += 400) {
    match_with_ads match(1);
    match.server_takes_ms = answer_ms;
    match.watch(0);
    match.server_takes_ms = 100'000;
    for (int index = 0; index < 4; ++index) {
      match.watch(1);
    }
    match.begin_break();
    const std::string first = match.watch(1);
    EXPECT_EQ(match.watch(0), first) << answer_ms;
    EXPECT_EQ(match.watch(2), first) << answer_ms;
    in_any_run.insert(first);
  }
  EXPECT_THAT(in_any_run, ElementsAre("a", "house"));
}

TEST(ad_failover, a_replay_bill_earns_for_its_sponsor_where_the_ad_was) {
  match_with_ads match(1);
  match.put_plan(R"({"ads":[{"creative":"house"}]})");
  match.begin_break();
  const segment_number first = match.next;
  match.cluster.world.run_for((ad_segments + 1) * segment_period_ms);
  match.replace_creative("house");  // a replay bill's are all withdrawn
  ASSERT_THAT(match.get(0, first, "").viewer_box, Not(HasSubstr("receipt")));
  match.cluster.edges[0]
      .feed.match(simulated_cluster::match)
      .info.set_replay_of(simulated_cluster::match + 1);
  for (segment_number into = 0; into < ad_segments; ++into) {
    EXPECT_THAT(match.get(0, first + into, "").viewer_box,
                ::testing::AllOf(HasSubstr("receipt"), Not(HasSubstr("ads"))));
  }
}

TEST(ad_subtitles, a_new_edge_first_reads_the_ad_servers_choice) {
  match_with_ads match(1);
  match.put_plan(R"({"ads":[],"vast":{"url":"http://ads/vast","requests_per_s":100}})");
  for (simulated_edge& edge : match.cluster.edges) {
    model::cue& cue = *edge.feed.in_each_seal.add_subtitles()->add_cues();
    cue.set_end_ms(3'600'000);
    cue.set_text("What a save!");
  }
  for (int index = 0; index < 3; ++index) {
    match.watch(0);
  }
  match.begin_break();
  ASSERT_EQ(match.watch(0), "a");
  EXPECT_THAT(match.get_subtitles(2, match.next),
              ::testing::AllOf(HasSubstr("WEBVTT"), Not(HasSubstr("What"))));
}

TEST(ad_subtitles, none_lies_over_an_ad_whatever_the_edge_has_sent_or_fetched) {
  match_with_ads match(1, 1);
  for (simulated_edge& edge : match.cluster.edges) {
    model::cue& cue = *edge.feed.in_each_seal.add_subtitles()->add_cues();
    cue.set_end_ms(3'600'000);
    cue.set_text("What a save!");
    edge.feed.watch([&edge](const feed::match& now) {
      edge.feed.in_each_seal.set_media_time(now.next() * segment_period_ms);
    });
  }
  for (int index = 0; index < 3; ++index) {
    match.watch(0);
  }
  match.begin_break();
  const segment_number first = match.next;
  for (int index = 0; index <= ad_segments; ++index) {
    match.watch(0);
  }
  const auto time_of = [](segment_number number) { return fmt::format("00:{:02}.000", 2 * number); };
  for (const node_id at : {0, 1, 2}) {  // the second lacks the ad, and the third has sent it no video
    EXPECT_THAT(match.get_subtitles(at, first - 2), HasSubstr(time_of(first) + "\nWhat"));
    EXPECT_THAT(match.get_subtitles(at, first + 3),
                ::testing::AllOf(HasSubstr("WEBVTT"), Not(HasSubstr("What"))));
    EXPECT_THAT(match.get_subtitles(at, first + ad_segments),
                HasSubstr(time_of(first + ad_segments) + " -->"));
  }
}

TEST(ad_subtitles, a_cdns_viewer_gets_its_ad_from_there_and_no_edge_puts_subtitles_over_it) {
  ads_beside_a_cdn match;
  for (simulated_edge& edge : match.cluster.edges) {
    model::cue& cue = *edge.feed.in_each_seal.add_subtitles()->add_cues();
    cue.set_end_ms(3'600'000);
    cue.set_text("What a save!");
  }
  match.cluster.edges[0].core.context().cdn.set_working(true);
  match.begin_break();
  const auto got = match.get(0, match.next++, "cdn=1");
  EXPECT_THAT(got.headers, ::testing::ContainsRegex("Touchline-Video: .*/a0-2/"));
  EXPECT_THAT(got.viewer_box, ::testing::AllOf(HasSubstr("receipt"), HasSubstr("house")));
  match.cluster.world.run_for(2 * segment_period_ms);
  for (const node_id at : {0, 1, 2}) {
    EXPECT_THAT(match.get_subtitles(at, match.next - 1), Not(HasSubstr("What"))) << at;
  }
}

/// The segments that were due within 3 s of its join are left to the session that it replaced.
TEST(replacing_sessions, one_earns_a_segment_that_an_encoders_stall_has_put_off) {
  for (const bool stalls : {false, true}) {
    match_with_ads match(1);
    const segment_number due = match.cluster.published() + 2;
    match.join(due + 2);
    match.cluster.stall(stalls ? 8000 : 0);
    const segment_number next = match.cluster.published();
    ASSERT_LT(next, due + 2);
    EXPECT_EQ(match.get(0, next, "wait=9500").viewer_box.find("receipt") != std::string::npos, stalls);
  }
}

TEST(replacing_sessions, known_issue_it_does_not_at_an_edge_that_it_has_only_just_come_to) {
  match_with_ads match(1);
  match.join(match.cluster.published() + 4);
  match.cluster.stall(8000);
  match.cluster.world.run_for(7000);
  const std::string box = match.get(0, match.cluster.published(), "").viewer_box;
  ASSERT_THAT(box, HasSubstr("segment"));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(box, HasSubstr("receipt")), "");
}

TEST(slates, a_slate_whose_base_cannot_be_had_is_no_refusal) {
  for (const bool has_base : {false, true}) {
    match_with_ads match(1);
    auto& feed = match.cluster.edges[0].feed;
    feed.match(simulated_cluster::match).info.mutable_choices()->mutable_rights()->add_countries("US");
    feed.base = nullptr;
    feed.blobs = [has_base](std::string_view hash) {
      return has_base || hash == "init" ? share(std::string("no format that has a slate")) : nullptr;
    };
    EXPECT_EQ(match.get_track(0, {{'U', 'S'}}).status, has_base ? 403 : 503);
  }
}

TEST(ad_plans, a_new_server_decides_the_next_break_and_a_later_plan_leaves_that_alone) {
  match_with_ads match(1);
  match.watch(0);
  match.watch(0);
  match.put_plan(R"({"vast":{"url":"http://new/vast","requests_per_s":100}})");
  match.watch(0);
  match.begin_break();
  match.put_plan(R"({"ads":[{"creative":"house"}]})");
  EXPECT_EQ(watch_break(match, 0), "b");
  EXPECT_THAT(match.beacons, ElementsAre("http://new/vast/b"));
}

TEST(ad_plans, a_replacement_takes_the_place_of_the_creative_that_was_chosen) {
  match_with_ads match(1);
  match.watch(0);
  match.watch(0);
  match.replace_creative("a");
  match.watch(0);
  match.begin_break();
  EXPECT_EQ(watch_break(match, 0), "a");
  EXPECT_THAT(match.beacons, ElementsAre("http://ads/vast/a"));
}

TEST(ad_plans, a_creative_that_cannot_be_fetched_holds_up_no_other) {
  match_with_ads match(1);
  match.replace_creative("b", "lost");
  match.replace_creative("a");
  for (int index = 0; index < 4; ++index) {
    match.watch(0);
  }
  match.begin_break();
  EXPECT_EQ(match.watch(0), "a");
}

TEST(ad_plans, a_busy_server_is_asked_again_but_not_for_ever) {
  for (const int refusals : {5, 6}) {
    match_with_ads match(1);
    match.refusals = refusals;
    for (int index = 0; index < 100; ++index) {
      match.watch(0);
    }
    match.begin_break();
    EXPECT_EQ(match.watch(0), refusals == 5 ? "a" : "house");
  }
}

TEST(ad_failover, an_edge_that_lacks_the_ad_ends_anothers_segment_with_a_slate) {
  match_with_ads match(1, 1);
  match.begin_break_in_two_parts();
  const double before = slates_sent();
  EXPECT_THAT(match.get(0, match.next, "part=0").viewer_box, HasSubstr("ads"));
  EXPECT_THAT(match.get(2, match.next, "part=1").viewer_box, HasSubstr("ads"));
  EXPECT_THAT(match.get(1, match.next, "part=1").headers, Not(HasSubstr("Blackout")));
  EXPECT_EQ(slates_sent(), before + 1);
  for (const char* query : {"part=0", "part=1"}) {
    EXPECT_EQ(match.get(1, match.next + 1, query).status, 200);
  }
  EXPECT_EQ(slates_sent(), before + 1) << "it sent all of that segment itself";
}

TEST(ad_streams, the_last_box_names_the_ad_too) {
  match_with_ads match(1);
  match.begin_break_in_two_parts();
  simulated_edge& at = match.cluster.edges[0];
  at.feed.in_each_seal.set_planned_parts(2);
  match.watch(0);
  streaming_client client(at.host);
  const session_claims session = match.session();
  at.core.segments().get({{.query = "stream=1"}, client.reply(), session, at.feed.match(session.match)},
                         match.next);
  match.cluster.world.run_until([&] { return client.whole; }, 10'000);
  ASSERT_THAT(client.headers, HasSubstr("Touchline-Stream"));
  EXPECT_NE(match_with_ads::ad_in(client.last_box), "");
}

TEST(ad_failover, a_segment_that_began_with_the_match_ends_with_it) {
  match_with_ads match(1);
  match.begin_break_in_two_parts();
  const double before = slates_sent();
  match.cluster.world.network.delay_ms = 800;
  EXPECT_THAT(match.get(1, match.next, "part=0").viewer_box, Not(HasSubstr("ads")));
  match.cluster.world.network.delay_ms = 1;
  for (int tries = 0; tries < 2; ++tries) {
    match.cluster.world.run_for(3000);
    EXPECT_THAT(match.get(1, match.next, "part=1").viewer_box, Not(HasSubstr("ads")));
  }
  EXPECT_EQ(slates_sent(), before);
}

/// The second edge cannot know that the first part showed the match.
TEST(ad_failover, an_ads_part_has_a_lead_in_unless_its_edge_sent_the_earlier_ones) {
  match_with_ads match(1, 1);
  match.begin_break_in_two_parts();
  const auto frames_in_second_part = [&match] {
    const simulated_connection::answer got = match.get(0, match.next, "part=1");
    EXPECT_THAT(got.viewer_box, HasSubstr("ads"));
    return media::samples_of(*got.video, 1).size();
  };
  EXPECT_THAT(match.get(1, match.next, "part=0").viewer_box, Not(HasSubstr("ads")));
  EXPECT_EQ(frames_in_second_part(), 2);
  EXPECT_EQ(frames_in_second_part(), 2) << "the first copy may not have arrived";
  match.get(0, match.next, "part=0");
  EXPECT_EQ(frames_in_second_part(), 1);
}

TEST(ad_failover, the_parts_after_a_lead_in_need_none) {
  const ad_window ad{.count = 1};
  edge::parts_sent sent;
  for (const std::uint16_t part : {2, 3, 5, 6}) {
    EXPECT_EQ(sent.has_bands_of({7, part, {}, ad}), part % 3 == 0) << part;
    sent.add({}, {7, part, {}, ad});
  }
}

/// The player never got the second part, and took the match in its place from an edge that lacks the ad.
TEST(ad_failover, known_issue_a_lost_lead_in_is_not_made_good_in_the_next_part) {
  const ad_window ad{.count = 1};
  edge::parts_sent sent;
  sent.add({}, {7, 2, {}, ad});
  const bool gets_a_lead_in = !sent.has_bands_of({7, 3, {}, ad});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(gets_a_lead_in), "");
}

}  // namespace
}  // namespace touchline::testing
