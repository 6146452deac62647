// What ads count for, and when their beacons go, with real edges and replicas.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "ads/pod.h"
#include "ads/tracking.h"
#include "edge/match_with_ads.h"
#include "sessions/loop_sessions.h"
#include "support/seeds.h"

namespace touchline::testing {
namespace {

using ad_counts = std::map<std::string, std::uint64_t>;  // by "creative event". None is 0.
using segment_set = std::set<segment_number>;

ad_counts named_counts(const model::advertising& all, const std::vector<std::uint64_t>& by_counter) {
  ad_counts named;
  const util::json shown = ads::counts_json(all, by_counter);
  for (const auto& [creative, events] : shown.items()) {
    for (const auto& [event, count] : events.items()) {
      if (count > 0) {
        named[fmt::format("{} {}", creative, event)] = count;
      }
    }
  }
  return named;
}

/// A viewer of one break, which remembers what it was sent and what it has had confirmed.
struct ad_watcher : match_with_ads {
  using match_with_ads::match_with_ads;

  void open_break() {
    begin_break();
    first = next;
  }

  /// With no receipt for the ledger unless it `acknowledges`.
  void play(node_id at, segment_number into, bool acknowledges = true) {
    const simulated_connection::answer got = get(at, first + into, "wait=20000");
    if (const auto receipt = receipt_in(at, got.viewer_box); receipt && !ad_in(got.viewer_box).empty()) {
      delivered.insert(into);
      if (acknowledges) {
        unposted.push_back(*receipt);
      }
    }
  }
  void play_all(node_id at, std::initializer_list<segment_number> segments, bool acknowledges = true) {
    for (const segment_number into : segments) {
      play(at, into, acknowledges);
      post(at);
    }
  }

  /// Those that are not confirmed are kept for the next time.
  void post(node_id at) {
    std::optional<sessions::receipts_result> result;
    cluster.edges[at].core.context().sessions.record(session(), unposted,
                                                     [&result](const auto& given) { result = given; });
    cluster.world.run_until([&] { return result.has_value(); }, 10'000);
    for (const impression& each : result.value().confirmed) {
      acknowledged.insert(each.segment - first);
      unposted.clear();
    }
  }

  ad_counts totals() {
    cluster.world.run_for(storing_ms);
    return named_counts(advertising(), cluster.totals().value().by_sponsor);
  }
  ad_counts deliveries(node_id at) {
    std::optional<sessions::delivery_totals> found;
    cluster.edges[at].real_sessions().impressions().deliveries_of(
        simulated_cluster::match, {}, [&found](auto given) { found = std::move(given); });
    cluster.world.run_until([&] { return found.has_value(); }, 10'000);
    return named_counts(advertising(), found.value().by_sponsor);
  }

  std::optional<impression> receipt_in(node_id at, const std::string& box) {
    constexpr std::string_view key = R"("receipt":")";
    const std::size_t found = box.find(key);
    const std::string rest = found == std::string::npos ? "" : box.substr(found + key.size());
    return cluster.edges[at].core.context().signer.read_receipt(session().session,
                                                                rest.substr(0, rest.find('"')));
  }

  segment_number first = 0;
  segment_set delivered;  // these two are counted from `first`
  segment_set acknowledged;
  std::vector<impression> unposted;
};

/// The plain model. It lays the pod out second by second, with two seconds to a segment, and for each event
/// looks at every second of the ad up to it.
ad_counts modelled(const model::advertising& all, const ads::pod& pod, const segment_set& held) {
  ad_counts earned;
  std::uint32_t start = 0;
  for (const creative_id creative : pod) {
    const std::uint32_t seconds = all.creatives(creative).slots();
    for (std::uint32_t quarters = 0; quarters <= 4; ++quarters) {
      // An event is at that many whole segments from the first that begins in the ad. One that would be in
      // the last two seconds or so is at its end.
      const std::uint32_t segments_in = quarters * seconds / 4 / 2;
      const std::uint32_t at =
          segments_in + 1 >= seconds / 2 ? start + seconds - 1 : start + (start % 2) + (2 * segments_in);
      bool whole = true;
      for (std::uint32_t second = start; second <= at; ++second) {
        whole = whole && held.contains(second / 2);
      }
      if (whole) {
        earned[fmt::format("{} {}", all.creatives(creative).name(), ad_events.at(quarters))] = 1;
      }
    }
    start += seconds;
  }
  return earned;
}

class ad_counting : public ::testing::TestWithParam<std::uint64_t> {};

/// The viewer joins before the break or in it. It skips, goes back, pauses, loses receipts, sends others late
/// and changes edge at random, and up to two of its edges die.
TEST_P(ad_counting, totals_and_deliveries_are_what_a_plain_model_says) {
  ad_watcher viewer(GetParam());
  fake_world& world = viewer.cluster.world;
  const auto one_in = [&world](millis many) { return world.between(1, many) == 1; };
  for (creative_id creative = 0; creative < 3; ++creative) {
    viewer.set_slots(creative, static_cast<std::uint32_t>(world.between(2, creative == 0 ? 16 : 7)));
  }
  viewer.put_plan(R"({"ads":[{"creative":"a"},{"creative":"b"},{"creative":"house"}]})");
  viewer.open_break();
  auto into = static_cast<segment_number>(one_in(3) ? world.between(1, 3) : 0);
  if (into > 0) {
    world.run_for(into * segment_period_ms);
    viewer.join(0, 300);
  }
  std::vector<node_id> alive{0, 1, 2, 3, 4, 5};
  node_id at = 0;
  bool deliveries_lost = false;
  for (; into < ad_segments; ++into) {
    into = one_in(10)
               ? static_cast<segment_number>(world.between(0, std::min<millis>(into + 2, ad_segments - 1)))
               : into;
    viewer.play(at, into, !one_in(12));
    if (!one_in(3)) {
      viewer.post(at);
    }
    world.run_for(std::array<millis, 4>{0, 200, 2000, storing_ms}.at(world.between(0, 3)));
    if (alive.size() > ad_edges - 2 && one_in(10)) {
      const bool stores_first = one_in(2);
      world.run_for(stores_first ? storing_ms : 0);
      deliveries_lost |= !stores_first;
      viewer.cluster.silence(at);
      std::erase(alive, at);
    }
    if (std::ranges::count(alive, at) == 0 || one_in(3)) {
      at = alive.at(world.between(0, std::ssize(alive) - 1));
    }
  }
  viewer.post(at);
  ASSERT_THAT(viewer.unposted, ::testing::IsEmpty());

  const model::advertising& all = viewer.advertising();
  const ads::pod pod = ads::planned_pod(all, all.latest_break(), viewer.session());
  const ad_counts billed = modelled(all, pod, viewer.acknowledged);
  world.run_for(20'000);  // for another replica to take over the totals
  EXPECT_EQ(viewer.totals(), billed);
  ad_counts only_delivered = modelled(all, pod, viewer.delivered);
  std::erase_if(only_delivered, [&](const auto& each) { return billed.contains(each.first); });
  if (deliveries_lost) {
    EXPECT_THAT(viewer.deliveries(at), ::testing::IsSubsetOf(only_delivered));
  } else {
    EXPECT_EQ(viewer.deliveries(at), only_delivered);
  }
}

INSTANTIATE_TEST_SUITE_P(seeds, ad_counting, ::testing::ValuesIn(seeds(30)));

struct house_break : ::testing::Test, ad_watcher {
  house_break() : ad_watcher(1, 5) {
    put_plan(R"({"ads":[{"creative":"house"}]})");
    open_break();
  }

  const ad_counts whole_ad{{"house start", 1},
                           {"house first_quartile", 1},
                           {"house midpoint", 1},
                           {"house third_quartile", 1},
                           {"house complete", 1}};
};

TEST_F(house_break, a_tail_is_shown_and_counts_only_once_the_viewer_has_gone_back) {
  play_all(0, {1, 2, 3, 4, 5, 6, 7});
  EXPECT_EQ(delivered.size(), 7);
  EXPECT_EQ(totals(), ad_counts());
  EXPECT_EQ(deliveries(0), ad_counts());
  play_all(1, {0});
  EXPECT_EQ(totals(), whole_ad);
}

TEST_F(house_break, one_unacknowledged_segment_moves_the_later_events_to_the_deliveries) {
  play_all(0, {0, 1, 2});
  play_all(0, {3}, false);
  play_all(0, {4, 5, 6, 7});
  EXPECT_EQ(totals(), (ad_counts{{"house start", 1}, {"house first_quartile", 1}}));
  EXPECT_EQ(deliveries(0),
            (ad_counts{{"house midpoint", 1}, {"house third_quartile", 1}, {"house complete", 1}}));
}

TEST_F(house_break, a_slate_or_the_match_leaves_a_hole_that_any_edge_can_fill) {
  model::catalogue& choices = *cluster.edges[0].feed.match(simulated_cluster::match).info.mutable_choices();
  choices.mutable_rights()->add_countries("US");
  ASSERT_THAT(get_track(0, {{'U', 'S'}}).headers, ::testing::HasSubstr("Blackout"));
  choices.clear_rights();
  play_all(5, {1});  // it lacks the ad
  play_all(0, {2, 3, 4, 5, 6, 7});
  EXPECT_THAT(delivered, ::testing::ElementsAre(2, 3, 4, 5, 6, 7));
  EXPECT_EQ(totals(), ad_counts());
  play_all(1, {0});
  play_all(0, {1});
  EXPECT_EQ(totals(), whole_ad);
}

TEST_F(house_break, a_head_request_delivers_nothing) {
  for (int into = 0; into < ad_segments; ++into, ++next) {
    ASSERT_EQ(get_track(0, {}, true).status, 200);
  }
  EXPECT_EQ(totals(), ad_counts());
  EXPECT_EQ(deliveries(0), ad_counts());
}

/// Such a receipt names its event, and its edge had decided that it counts.
TEST_F(house_break, an_earlier_releases_receipt_counts_as_it_did_and_never_twice) {
  const auto old_receipt = [this](segment_number into, int event) {
    return impression{first + into, static_cast<std::uint16_t>(first_ad_counter + (2 * 5) + event)};
  };
  cluster.world.run_for(ad_segments * segment_period_ms);
  unposted = {old_receipt(4, 2)};
  post(0);
  play_all(0, {4, 6});
  EXPECT_EQ(totals(), (ad_counts{{"house midpoint", 1}}));
  play_all(0, {0, 1, 2, 3, 5, 7});
  unposted = {old_receipt(0, 0), old_receipt(7, 4)};
  post(0);
  EXPECT_EQ(totals(), whole_ad);
}

struct tracked_viewer : ad_watcher {
  explicit tracked_viewer(std::uint64_t seed = 1) : ad_watcher(seed) {
    tracked = {"start", "firstQuartile", "midpoint", "thirdQuartile", "complete"};
    watch(0);
    watch(0);
    open_break();
  }

  /// Since it was last asked.
  std::multiset<std::string> events_reported() {
    cluster.world.run_for(storing_ms);
    std::multiset<std::string> events;
    for (const std::string& url : std::exchange(beacons, {})) {
      events.insert(url.substr(url.rfind('/') + 1));
    }
    return events;
  }
  [[nodiscard]] std::multiset<std::string> every_event() const { return {tracked.begin(), tracked.end()}; }
};

struct served_break : ::testing::Test, tracked_viewer {};

TEST_F(served_break, beacons_wait_for_the_hole_and_go_once_from_whichever_edge_fills_it) {
  play_all(0, {0, 1, 2, 4, 5, 6, 7}, false);
  EXPECT_THAT(events_reported(), ::testing::UnorderedElementsAre("start", "firstQuartile"));
  play_all(1, {3}, false);
  EXPECT_THAT(events_reported(), ::testing::UnorderedElementsAre("midpoint", "thirdQuartile", "complete"));
  play_all(2, {0, 1, 2, 3, 4, 5, 6, 7});
  EXPECT_THAT(events_reported(), ::testing::IsEmpty());
}

TEST_F(served_break, each_goes_once_for_a_player_behind_a_balancer) {
  for (segment_number into = 0; into < ad_segments; ++into) {
    play(into % 3, into, false);
  }
  EXPECT_EQ(events_reported(), every_event());
}

TEST_F(served_break, the_next_edge_sends_those_that_a_dead_one_had_yet_to) {
  cluster.world.run_for(ad_segments * segment_period_ms);
  play_all(0, {0, 1, 2});
  ASSERT_THAT(beacons, ::testing::IsEmpty());
  cluster.silence(0);
  play_all(1, {3, 4, 5, 6, 7});
  EXPECT_EQ(events_reported(), every_event());
}

TEST_F(served_break, one_that_is_ended_early_has_no_beacons_for_the_next_breaks_ads) {
  play_all(0, {0});
  const segment_number cut_short = first;
  end_break();
  put_plan(R"({"ads":[{"creative":"a"}]})");  // the server's choice too
  open_break();
  play_all(0, {0, 1, 2, 3, 4, 5, 6, 7});
  get(0, cut_short, "");
  EXPECT_THAT(events_reported(), ::testing::ElementsAre("start"));
  EXPECT_EQ(totals(), (ad_counts{{"a start", 2},
                                 {"a first_quartile", 1},
                                 {"a midpoint", 1},
                                 {"a third_quartile", 1},
                                 {"a complete", 1}}));
}

TEST_F(served_break, an_edge_that_is_told_to_stop_leaves_no_beacon_unsent_and_no_hole) {
  const auto hurry = [this](node_id at) {
    return dynamic_cast<sessions::loop_sessions&>(cluster.edges[at].core.context().sessions)
        .hurry_deliveries();
  };
  cluster.world.run_for(ad_segments * segment_period_ms);
  play_all(0, {0, 1, 2}, false);
  EXPECT_FALSE(hurry(2));
  EXPECT_TRUE(hurry(0));
  cluster.world.run_for(500);
  EXPECT_EQ(beacons.size(), 2);
  play_all(0, {3}, false);  // it serves until it stops
  cluster.world.run_for(500);
  cluster.silence(0);
  play_all(1, {4, 5, 6, 7}, false);
  EXPECT_EQ(events_reported(), every_event());
}

TEST_F(served_break, an_edge_that_fails_between_two_segments_voids_nothing_of_a_stock_players_ad) {
  play_all(0, {0, 1, 2}, false);
  cluster.silence(0);
  play_all(1, {3, 4, 5, 6, 7}, false);
  EXPECT_EQ(events_reported(), every_event());
}

TEST_F(served_break, known_issue_one_that_fails_just_after_a_segment_voids_the_rest) {
  play_all(0, {0, 1}, false);
  play(0, 2, false);
  cluster.silence(0);
  play_all(1, {3, 4, 5, 6, 7}, false);
  const std::multiset<std::string> events = events_reported();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(events, every_event()), "");
}

struct break_in_parts : ::testing::Test, tracked_viewer {
  /// The first part of each segment comes from edge 0, and the second from edge 0 too but in segment 3.
  void play_parts(std::optional<node_id> second_part_of_3_from) {
    for (segment_number into = 0; into < ad_segments; ++into) {
      get(0, first + into, "wait=20000&part=0");
      if (const std::optional<node_id> at = into == 3 ? second_part_of_3_from : 0) {
        ASSERT_EQ(ad_in(get(*at, first + into, "wait=20000&part=1").viewer_box), "a");
      }
    }
  }

  break_in_parts() { split_segments_in_two(); }
};

TEST_F(break_in_parts, a_change_of_edge_within_a_segment_leaves_no_hole) {
  play_parts(1);
  EXPECT_EQ(events_reported(), every_event());
  EXPECT_EQ(deliveries(0).size(), ad_events.size());
}

TEST_F(break_in_parts, a_segment_without_its_last_part_is_a_hole) {
  play_parts(std::nullopt);
  EXPECT_THAT(events_reported(), ::testing::UnorderedElementsAre("start", "firstQuartile"));
  EXPECT_EQ(deliveries(0), (ad_counts{{"a start", 1}, {"a first_quartile", 1}}));
}

/// Of those seeds, the number in which two edges that deliver an ad's start at one moment both report it.
int seeds_with_a_repeated_start(std::uint64_t first_seed, std::uint64_t last_seed) {
  int repeated = 0;
  for (std::uint64_t seed = first_seed; seed <= last_seed; ++seed) {
    tracked_viewer viewer(seed);
    viewer.cluster.world.run_for(segment_period_ms);
    viewer.cluster.world.network.delay_ms = 50;
    viewer.play_all(1, {1}, false);  // so that both know the pod
    viewer.play_all(0, {1}, false);
    EXPECT_THAT(viewer.events_reported(), ::testing::IsEmpty());
    viewer.cluster.world.run_for(storing_ms);
    for (const node_id at : {0, 1}) {
      viewer.hedge(at).reports_delivery = true;
    }
    viewer.cluster.world.run_for(segment_period_ms);
    const std::size_t starts = viewer.events_reported().count("start");
    EXPECT_GE(starts, 1);
    repeated += starts > 1 ? 1 : 0;
  }
  return repeated;
}

TEST(two_edges_of_a_viewer, that_store_one_segment_together_send_its_beacon_once) {
  EXPECT_EQ(seeds_with_a_repeated_start(1, 60), 0);
}

/// The break has room for one ad, and begins about 6 s after the answer.
TEST(ad_servers, are_told_why_each_ad_was_not_played) {
  const auto ad = [](std::string_view id, std::string_view attributes, int expires_s = 3600) {
    return fmt::format(
        "<Ad id='{0}' {1}><InLine><Expires>{2}</Expires><Error>http://ads/{0}/[ERRORCODE]</Error>"
        "<Impression>http://ads/{0}/seen</Impression><Creatives><Creative><Linear><TrackingEvents>"
        "<Tracking event='notUsed'>http://ads/{0}/unused</Tracking>"
        "</TrackingEvents></Linear></Creative></Creatives></InLine></Ad>",
        id, attributes, expires_s);
  };
  for (const bool expires : {false, true}) {
    ad_watcher viewer(1);
    viewer.vast = "<VAST>" + ad("lost", "sequence='1'") + ad("a", "sequence='2'", expires ? 2 : 3600) +
                  ad("b", "sequence='3'") + ad("house", "") + "</VAST>";
    for (int index = 0; index < 4; ++index) {
      viewer.watch(0);
    }
    viewer.open_break();
    viewer.play_all(1, {0, 1});
    viewer.cluster.world.run_for(storing_ms);
    viewer.play_all(2, {0, 1});
    viewer.cluster.world.run_for(storing_ms);
    EXPECT_THAT(viewer.beacons,
                ::testing::UnorderedElementsAre(
                    "http://ads/lost/401", expires ? "http://ads/a/304" : "http://ads/a/seen",
                    expires ? "http://ads/b/seen" : "http://ads/b/202", "http://ads/house/unused"));
  }
}

}  // namespace
}  // namespace touchline::testing
