// Which ads a viewer gets as it changes edge, with the real replicas.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "ads/breaks.h"
#include "ads/plan.h"
#include "edge/routes/join_handler.h"
#include "edge/routes/subtitle_routes.h"
#include "edge/simulated_cluster.h"
#include "edge/simulated_network.h"
#include "edge/streaming_client.h"
#include "media/segment_template.h"
#include "model/tunables.h"
#include "sessions/client/batches.h"
#include "support/ffmpeg.h"
#include "support/recorded_reply.h"

namespace touchline::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Not;

constexpr node_id edge_count = 6;
constexpr int ad_segments = 8;

/// Its second segment is one frame, in the middle of a second.
const hls_output& video() {
  static const hls_output encoded =
      encode_hls_every(2.5, "-f lavfi -i color=s=64x64:r=2:d=3 -c:v libx264 -bf 0");
  return encoded;
}

double slates_sent() {
  return util::counter("touchline_slates_sent_total",
                       "Segments sent as slates, to viewers who are blacked out.")
      .Value();
}

/// Each of its three creatives fills a break. The ad server names "a" and "b" in turn.
class match_with_ads {
 public:
  explicit match_with_ads(std::uint64_t seed, std::optional<node_id> without_creatives = std::nullopt,
                          bool has_cdn = false)
      : cluster({.sites = edge_count, .seed = seed, .video_by_cdn = has_cdn}) {
    all_.set_slots_per_segment(2);
    all_.set_slot_s(1);
    for (const char* name : {"a", "b", "house"}) {
      model::creative& added = *all_.add_creatives();
      added.set_name(name);
      added.set_slots(2 * ad_segments);
      added.add_init_hashes("init");
      added.add_page_hashes("page");
    }
    all_.set_planned(true);
    all_.add_plan()->set_name("house");
    all_.mutable_plan(0)->set_weight(1);
    all_.mutable_server()->set_url("http://ads/vast");
    all_.mutable_server()->add_hosts("ads");
    all_.mutable_server()->set_requests_per_s(100);
    for (simulated_edge& edge : cluster.edges) {
      equip(edge, edge.view.self() != without_creatives);
    }
    announce();
    join();
    next = cluster.published();
  }

  void join(segment_number first_receipt = 0, millis then_ms = 5000) {
    cluster.edges[0].core.context().placement.join(
        simulated_cluster::match, nth(joins_++), [=, this](const auto& place) {
          session_claims joined = place.value().session;
          joined.first_receipt = first_receipt;
          token_ = cluster.edges[0].core.context().signer.token_for(joined);
        });
    cluster.world.run_for(then_ms);
  }

  /// From now on it is a session of which no replica has heard, as after they have all restarted.
  void be_forgotten() {
    session_claims other = session();
    ++other.session.random;
    token_ = cluster.edges[0].core.context().signer.token_for(other);
  }

  [[nodiscard]] session_claims session() const {
    return cluster.edges[0].core.context().signer.read_token(token_).value();
  }

  void begin_break() {
    next = cluster.published();
    ads::begin_break(all_, {next, ad_segments * segment_period_ms, cluster.edges[0].host.wall_ms()});
    announce();
  }

  void put_plan(std::string_view plan) {
    model::catalogue choices;
    *choices.mutable_advertising() = all_;
    ASSERT_EQ(ads::put_plan(choices, plan), "");
    all_ = choices.advertising();
    announce();
  }

  void shorten_house_ad(int segments) { all_.mutable_creatives(2)->set_slots(2 * segments); }

  void replace_creative(const std::string& name, const std::string& page_hash = "page") {
    const creative_id old = ads::find_creative(all_, name).value();
    all_.mutable_creatives()->Add(model::creative(all_.creatives(old)));
    all_.mutable_creatives()->rbegin()->set_page_hashes(0, page_hash);
    ads::withdraw(all_, old);
    announce();
  }

  /// As an edge of 0.6.0 left it with every replica: under a date, and with its beacons in it.
  void store_old_decision(creative_id creative, const std::string& beacon, std::uint32_t break_number = 1) {
    ads::decided_ads listed;
    listed.add_ads()->set_creative(creative);
    listed.mutable_ads(0)->add_beacons()->set_url(beacon);
    const session_id session = cluster.edges[0].core.context().signer.read_token(token_).value().session;
    const millis now_ms = cluster.edges[0].host.wall_ms();
    sessions::wire::envelope sent;
    sessions::wire::request& request = *sent.add_requests();
    request.set_shard(session.shard);
    *request.mutable_entry() = cluster.edges[0].view.map().shards(static_cast<int>(session.shard));
    *request.mutable_merge() = sessions::batch_of(
        simulated_cluster::match, session,
        {.control =
             sessions::control_ref({.ads = {now_ms, break_number, now_ms, listed.SerializeAsString()}})});
    for (const node_id replica : request.entry().replicas()) {
      cluster.edges[0].host.send_message(replica, rpc::channel::sessions, sent);
    }
    cluster.world.run_for(segment_period_ms);
  }

  [[nodiscard]] std::uint64_t bytes_between_edges() const {
    std::uint64_t sum = 0;
    for (const simulated_edge& edge : cluster.edges) {
      sum += edge.host.bytes_sent;
    }
    return sum;
  }

  void separate_the_sound() {
    for (simulated_edge& edge : cluster.edges) {
      for (const model::track_kind kind : {model::video_track, model::audio_track}) {
        model::track& added = *edge.feed.in_each_seal.add_tracks();
        added.set_kind(kind);
        added.mutable_media()->set_init_hash("init");
        added.mutable_media()->add_hashes("media");
      }
    }
  }

  /// Of the next segment.
  simulated_connection::answer get_track(track_id track, country_code country = {}, bool head_only = false,
                                         node_id edge = 0) {
    simulated_edge& at = cluster.edges[edge];
    simulated_connection& line = connections_.emplace_back();
    const session_claims session = this->session();
    at.core.segments().get({{.head_only = head_only, .query = "hops=2"},
                            line.open(at, at.host.now_ms()),
                            session,
                            at.feed.match(session.match),
                            track,
                            country},
                           next);
    cluster.world.run_until([&] { return line.last.has_value(); }, 10'000);
    return line.last.value();
  }

  std::string get_subtitles(node_id at, segment_number number) {
    simulated_edge& edge = cluster.edges[at];
    recorded_reply reply;
    const session_claims session = this->session();
    edge::serve_subtitles(edge.core.context(), edge.core.segments(),
                          {{}, {reply, 0}, session, edge.feed.match(session.match)}, 0, number,
                          edge::subtitle_format::text);
    cluster.world.run_until([&] { return reply.status != 0; }, 10'000);
    return reply.body;
  }

  /// Nobody waits for the answer.
  const simulated_connection& hedge(node_id at) {
    simulated_connection& line = connections_.emplace_back();
    line.get(cluster.world, cluster.edges[at], token_, next, "hops=2");
    return line;
  }

  void begin_break_in_two_parts() {
    for (simulated_edge& edge : cluster.edges) {
      edge.feed.in_each_seal.add_parts()->set_size(video().segments[0].size());
      edge.feed.in_each_seal.add_parts()->set_size(video().segments[1].size());
      edge.feed.blobs = [others = edge.feed.blobs](std::string_view hash) {
        return hash.empty() ? share(video().segments[0] + video().segments[1]) : others(hash);
      };
    }
    watch(0);
    begin_break();
  }

  simulated_connection::answer get(node_id at, segment_number number, const std::string& query,
                                   int hops = 2) {
    simulated_connection& line = connections_.emplace_back();
    line.reports_delivery = true;
    line.get(cluster.world, cluster.edges[at], token_, number, fmt::format("hops={}&{}", hops, query));
    cluster.world.run_until([&] { return line.last.has_value(); }, 10'000);
    return line.last.value();
  }

  /// The ad in the next segment, or nothing for the match.
  std::string watch(node_id at) { return ad_in(get(at, next++, "").viewer_box); }

  /// Until the edge of the join has forgotten the viewer.
  void settle_at(node_id at) {
    for (int index = 0; index < 25; ++index) {
      watch(at);
    }
  }

  static std::string ad_in(const std::string& box) {
    constexpr std::string_view key = R"("ads":[")";
    const std::size_t found = box.find(key);
    const std::string rest = found == std::string::npos ? "" : box.substr(found + key.size());
    return rest.substr(0, rest.find('"'));
  }

  const hls_output& encoded = video();  // before the cluster seeds the names of scratch folders
  simulated_cluster cluster;
  segment_number next = 0;
  millis server_takes_ms = 50;
  int refusals = 0;               // that the server has yet to give
  std::size_t padding_bytes = 0;  // of each beacon
  int answers = 0;
  std::vector<std::string> beacons;
  std::function<void(node_id)> before_answer = [](node_id /*asker*/) {};

 private:
  void equip(simulated_edge& edge, bool has_creatives) {
    ads::clip clip;
    clip.set_init_hash("init");
    clip.set_track_id(1);
    clip.set_frames_per_slot(2);
    while (clip.samples_size() < 2 * ((2 * ad_segments) + 1)) {
      clip.add_samples(std::string(media::samples_of(video().segments[0], 1).front()));
    }
    edge.feed.base = has_creatives ? share(clip.SerializeAsString()) : nullptr;  // all that is fetched
    edge.feed.blobs = [](std::string_view hash) {
      return share(std::string(hash == "init" ? video().init : video().segments[0]));
    };
    edge.feed.in_each_seal.set_init_hash("init");
    edge.core.segments().decisions().reach_servers_by(
        [this, &edge](const std::string& url, auto&, const ads::web_callback& done) {
          edge.host.after(server_takes_ms, [this, &edge, url, done] { done(serve(edge.view.self(), url)); });
        });
  }

  ads::web_answer serve(node_id asker, const std::string& url) {
    if (!url.ends_with("/vast")) {
      beacons.push_back(url.substr(0, url.find('?')));
      return {204};
    }
    if (refusals-- > 0) {
      return {503};
    }
    before_answer(asker);
    return {200, fmt::format(R"(<VAST><Ad id="{0}"><InLine><Creatives><Creative><Linear><TrackingEvents>)"
                             R"(<Tracking event="complete">{1}/{0}?{2}</Tracking>)"
                             "</TrackingEvents></Linear></Creative></Creatives></InLine></Ad></VAST>",
                             ++answers % 2 == 1 ? "a" : "b", url, std::string(padding_bytes, 'x'))};
  }

  void announce() {
    for (simulated_edge& edge : cluster.edges) {
      *edge.feed.match(simulated_cluster::match).info.mutable_choices()->mutable_advertising() = all_;
      *edge.feed.in_each_seal.mutable_ad_break() = all_.latest_break();
    }
  }

  model::advertising all_;
  int joins_ = 0;
  std::string token_;
  std::deque<simulated_connection> connections_;
};

TEST(ad_failover, slow_replicas_change_no_ad) {
  match_with_ads match(1);
  match.watch(0);
  match.watch(0);
  match.begin_break();
  match.cluster.world.network.delay_ms = 160;
  match.cluster.world.run_for(2 * segment_period_ms);  // so each request finds its segment there
  for (node_id at = 0; at < edge_count; ++at) {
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
      for (node_id other = 1; asker == 0 && other < edge_count; ++other) {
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
      seen.insert(match.watch(static_cast<node_id>(world.between(index > heals_at ? 0 : 1, edge_count - 1))));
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
    hedges.push_back(&match.hedge(static_cast<node_id>(world.between(home, edge_count - 1))));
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
    simulated_cluster cluster({.sites = edge_count});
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
  match.cluster.world.run_for(10'000);
  return first;
}

TEST(ad_failover, long_beacons_outlive_the_edge_that_asked) {
  for (node_id at = 1; at < edge_count; ++at) {  // one of these is no replica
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

TEST(ad_failover, known_issue_a_beacon_is_repeated_if_two_edges_deliver_its_segment_within_a_round) {
  match_with_ads match(1);
  match.watch(0);
  match.watch(0);
  match.begin_break();
  for (int index = 0; index < ad_segments; ++index) {
    ASSERT_EQ(match.watch(0), "a");
  }
  match.get(1, match.next - 1, "");
  match.cluster.world.run_for(10'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(match.beacons.size(), 1), "");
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
  for (node_id at = 1; at < edge_count; ++at) {  // one of these is no replica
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

TEST(ad_failover, an_ad_whose_start_was_missed_is_neither_shown_nor_counted) {
  match_with_ads match(1);
  match.server_takes_ms = 100'000;
  match.watch(1);  // so the first edge must ask the replicas
  match.cluster.world.network.delay_ms = 800;
  match.begin_break();
  EXPECT_EQ(match.watch(0), "");
  match.cluster.world.network.delay_ms = 1;
  for (int index = 1; index < ad_segments; ++index) {
    EXPECT_THAT(match.get(0, match.next++, "").viewer_box,
                Not(::testing::AnyOf(HasSubstr("ads"), HasSubstr("receipt"))));
  }
}

TEST(ad_failover, a_segments_sound_and_picture_are_both_the_ads_or_both_the_matchs) {
  for (const bool sound_misses_it : {false, true}) {
    match_with_ads match(1);
    match.separate_the_sound();
    match.server_takes_ms = 100'000;
    match.watch(1);  // so the first edge must ask the replicas
    match.cluster.world.network.delay_ms = sound_misses_it ? 800 : 1;
    match.begin_break();
    ASSERT_EQ(match.get_track(1).status, 200);
    match.cluster.world.network.delay_ms = 1;
    match.cluster.world.run_for(4000);
    ++match.next;
    match.hedge(0);  // so the decision comes
    --match.next;
    match.cluster.world.run_for(4000);
    EXPECT_EQ(match.watch(0), sound_misses_it ? "" : "house");
  }
}

/// Of the rest of the break, up to its last segment.
int receipts_in_tail(match_with_ads& match, node_id at, segment_number first) {
  int receipts = 0;
  while (match.next < first + ad_segments) {
    receipts += match.get(at, match.next++, "").viewer_box.find("receipt") != std::string::npos ? 1 : 0;
  }
  return receipts;
}

TEST(ad_failover, an_ad_that_was_missed_or_sought_into_earns_nothing_at_the_next_edge) {
  for (node_id at = 0; at < edge_count; ++at) {
    for (const bool sought : {false, true}) {
      const node_id before = (at + 1) % edge_count;
      match_with_ads match(1, sought ? std::nullopt : std::optional(before));
      match.settle_at(before);
      match.begin_break();
      const segment_number first = match.next;
      match.next += sought ? 3 : 0;
      match.cluster.world.run_for(sought ? 3 * segment_period_ms : 0);
      ASSERT_EQ(match.watch(before).empty(), !sought);
      match.cluster.world.run_for(100);
      match.cluster.silence(before);
      EXPECT_EQ(receipts_in_tail(match, at, first), 0) << at << " " << sought;
    }
  }
}

/// A viewer who has long been at the first edge, just before a break. It uses the CDN when it says that it
/// can.
struct ads_beside_a_cdn : match_with_ads {
  explicit ads_beside_a_cdn(int house_segments = 2) : match_with_ads(1, std::nullopt, true) {
    shorten_house_ad(house_segments);
    put_plan(R"({"ads":[{"creative":"house"}]})");
    cluster.edges[0].feed.in_each_seal.set_sealed_ms(cluster.edges[0].host.wall_ms() +
                                                     1'000'000);  // no URL expires
    settle_at(0);
  }
  void watch_by_cdn() {
    cluster.edges[0].core.context().cdn.set_working(true);
    ASSERT_THAT(get(0, next++, "cdn=1").headers, HasSubstr("Touchline-Video"));
  }
  /// The first edge dies, and another sends the next segment. That has the match if it has heard of a miss.
  bool earns_after_a_failover(std::string_view shown = "house") {
    cluster.silence(0);
    const std::string box = get(1, next++, "").viewer_box;
    EXPECT_EQ(ad_in(box), shown);
    return box.find("receipt") != std::string::npos;
  }
};

TEST(ad_failover, an_ad_whose_start_came_from_the_cdn_earns_nothing_at_the_next_edge) {
  for (const int earlier_by_cdn : {0, 1, 3}) {
    ads_beside_a_cdn match;
    for (int index = 0; index < earlier_by_cdn; ++index) {
      match.watch_by_cdn();
    }
    match.begin_break();
    match.watch_by_cdn();
    match.cluster.world.run_for(earlier_by_cdn < 3 ? 10 : 0);  // to withdraw a claim
    EXPECT_FALSE(match.earns_after_a_failover(earlier_by_cdn < 3 ? "" : "house")) << earlier_by_cdn;
  }
}

TEST(ad_failover, nor_does_it_under_the_claim_of_an_edge_that_died_earlier) {
  ads_beside_a_cdn match;
  match.watch(2);
  match.cluster.silence(2);
  for (int index = 0; index < 4; ++index) {
    match.watch_by_cdn();
  }
  match.begin_break();
  match.watch_by_cdn();
  match.cluster.world.run_for(10);
  EXPECT_FALSE(match.earns_after_a_failover(""));
}

TEST(ad_failover, one_that_was_begun_on_the_way_back_from_the_cdn_earns_there) {
  ads_beside_a_cdn match;
  for (int index = 0; index < 3; ++index) {
    match.watch_by_cdn();
  }
  match.begin_break();
  ASSERT_EQ(match_with_ads::ad_in(match.get(0, match.next++, "wait=4000").viewer_box), "house");
  EXPECT_TRUE(match.earns_after_a_failover());
}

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

/// The edge dies before it can tell of the ad's first segment, unless the blackout ends while it holds that
/// request.
TEST(ad_failover, an_ad_that_was_due_in_a_blackout_earns_at_the_next_edge_only_if_it_was_begun) {
  for (const bool lifted : {false, true}) {
    ads_beside_a_cdn match;
    model::catalogue& choices =
        *match.cluster.edges[0].feed.match(simulated_cluster::match).info.mutable_choices();
    choices.mutable_rights()->add_countries("US");
    for (int index = 0; index < 3; ++index, ++match.next) {
      ASSERT_THAT(match.get_track(0, {{'U', 'S'}}).headers, HasSubstr("Blackout"));
    }
    match.begin_break();
    if (lifted) {
      match.cluster.edges[0].host.after(100, [&choices] { choices.clear_rights(); });
    }
    ASSERT_EQ(match_with_ads::ad_in(match.get_track(0, {{'U', 'S'}}).viewer_box), lifted ? "house" : "");
    ++match.next;
    match.cluster.world.run_for(lifted ? 10 : 0);
    EXPECT_EQ(match.earns_after_a_failover(), lifted);
  }
}

TEST(ad_failover, nor_do_the_quartiles_of_a_longer_ad_whose_start_was_a_slate_or_came_from_the_cdn) {
  for (const bool by_cdn : {false, true}) {
    ads_beside_a_cdn match(5);
    model::catalogue& choices =
        *match.cluster.edges[0].feed.match(simulated_cluster::match).info.mutable_choices();
    const auto watch_without_ads = [&] {
      if (by_cdn) {
        match.watch_by_cdn();
        return;
      }
      choices.mutable_rights()->add_countries("US");
      EXPECT_THAT(match.get_track(0, {{'U', 'S'}}).headers, HasSubstr("Blackout"));
      ++match.next;
    };
    for (int index = 0; index < 3; ++index) {
      watch_without_ads();
    }
    match.begin_break();
    watch_without_ads();
    match.cluster.world.run_for(10);
    match.cluster.silence(0);
    for (int index = 1; index < 5; ++index) {
      EXPECT_THAT(match.get(1, match.next++, "").viewer_box, Not(HasSubstr("receipt"))) << by_cdn << index;
    }
  }
}

TEST(ad_failover, one_who_joins_in_mid_ad_as_the_match_begins_earns_nothing_at_another_edge) {
  match_with_ads match(1);
  match.begin_break();
  const segment_number first = match.next;
  ASSERT_LE(first, edge::max_receipts_before_join);
  match.join();
  match.next = first + 3;
  EXPECT_EQ(receipts_in_tail(match, 1, first), 0);
}

TEST(ad_failover, a_short_skip_or_one_after_a_pause_earns_nothing_unless_another_edge_may_have_filled_it) {
  for (const segment_number skipped : {1, 2, 5}) {
    for (const bool roams : {false, true}) {
      match_with_ads match(1);
      match.settle_at(0);
      match.begin_break();
      const segment_number first = match.next;
      while (match.next < first + skipped) {
        roams ? static_cast<void>(match.watch(1)) : static_cast<void>(++match.next);
      }
      match.cluster.world.run_until([&] { return match.cluster.published() > match.next; }, 20'000);
      std::vector<segment_number> earned;
      for (; match.next < first + ad_segments; ++match.next) {
        if (match.get(0, match.next, "").viewer_box.find("receipt") != std::string::npos) {
          earned.push_back(match.next - first);
        }
      }
      std::vector<segment_number> due =
          roams ? std::vector<segment_number>{2, 4, 6, 7} : std::vector<segment_number>{};
      std::erase_if(due, [&](segment_number into) { return into < skipped; });
      if (!roams && skipped <= 2) {  // a known issue: the third segment may have overtaken the first
        EXPECT_NONFATAL_FAILURE(EXPECT_EQ(earned, due), "");
        due = {2};
      }
      EXPECT_EQ(earned, due) << skipped << " " << roams;
    }
  }
}

TEST(ad_failover, a_jump_into_an_ad_at_a_new_edge_earns_nothing) {
  match_with_ads match(1);
  match.settle_at(1);
  match.begin_break();
  const segment_number first = std::exchange(match.next, match.next + 5);
  match.cluster.world.run_for(6 * segment_period_ms);
  EXPECT_EQ(receipts_in_tail(match, 0, first), 0);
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
    for (site_id site = 1; site < edge_count - 1; ++site) {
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

TEST(ad_failover, the_tail_of_an_ad_earns_nothing_after_a_join_or_a_seek) {
  for (const std::optional<int> seeks_from : {std::optional<int>(), {-1}, {ad_segments + 4}}) {
    match_with_ads match(1);
    match.begin_break();
    match.cluster.world.run_for((seeks_from ? 14 : 7) * segment_period_ms);
    if (seeks_from) {
      match.get(0, match.next + *seeks_from, "");
    } else {
      match.join();
    }
    for (const segment_number into : {5, 6, 7}) {
      EXPECT_THAT(match.get(0, match.next + into, "").viewer_box,
                  ::testing::AllOf(HasSubstr("house"), Not(HasSubstr("receipt"))))
          << seeks_from.value_or(0);
    }
    for (int index = 1; index < ad_segments; ++index) {
      match.watch(0);
    }
    EXPECT_THAT(match.get(0, match.next, "").viewer_box, HasSubstr("receipt")) << "it went back to the start";
  }
}

/// As the player module does after a change of preferences.
TEST(ad_failover, an_ad_that_was_begun_earns_while_its_player_fetches_a_later_break_in_between) {
  match_with_ads match(1);
  match.watch(0);
  std::vector<segment_number> firsts;
  for (int breaks = 0; breaks < 2; ++breaks) {
    match.put_plan(R"({"ads":[{"creative":"house"}]})");
    match.begin_break();
    firsts.push_back(match.next);
    for (int index = 0; index < ad_segments; ++index) {
      match.watch(0);
    }
  }
  for (const segment_number into : {2, 4, 6, 7}) {
    for (const segment_number first : firsts) {
      EXPECT_THAT(match.get(0, first + into, "").viewer_box, HasSubstr("receipt")) << first << " " << into;
    }
  }
}

/// A break that is over, and a viewer who has long been at one edge.
struct past_break : ::testing::Test {
  past_break() {
    match.put_plan(R"({"ads":[{"creative":"house"}]})");
    match.begin_break();
    first = std::exchange(match.next, match.next + ad_segments + 1);
    match.cluster.world.run_for((ad_segments + 1) * segment_period_ms);
    match.settle_at(0);
  }
  /// Whether the last of them earns.
  bool play(node_id at, std::initializer_list<int> segments) {
    bool earns = false;
    for (const int into : segments) {
      earns = match.get(at, first + into, "").viewer_box.find("receipt") != std::string::npos;
      match.cluster.world.run_for(200);
    }
    return earns;
  }

  match_with_ads match{1};
  segment_number first = 0;
};

TEST_F(past_break, an_ad_that_is_watched_again_from_its_start_earns_through_a_failover) {
  ASSERT_FALSE(play(0, {5, 6}));
  play(0, {-1, 0, 1, 2});
  EXPECT_TRUE(play(1, {3, 4, 5, 6, 7}));
}

TEST_F(past_break, a_request_that_overtakes_the_ads_first_earns) {
  play(0, {-1});
  match.next = first + 2;
  const simulated_connection& ahead = match.hedge(0);
  match.cluster.world.run_for(100);
  for (match.next = first; match.next < first + 2; ++match.next) {
    match.hedge(0);
  }
  match.cluster.world.run_for(1000);
  EXPECT_THAT(ahead.last.value().viewer_box, HasSubstr("receipt"));
}

TEST_F(past_break, it_does_even_if_the_first_is_asked_for_only_after_its_answer) {
  EXPECT_TRUE(play(0, {-1, 2}));
  EXPECT_TRUE(play(0, {0, 1, 3, 4}));
}

TEST_F(past_break, and_after_a_seek_to_the_ads_start) {
  EXPECT_TRUE(play(0, {2}));
}

TEST_F(past_break, known_issue_so_does_a_skip_of_one_or_two_segments_onto_an_event) {
  const bool earns = play(0, {-1, 2});
  EXPECT_FALSE(play(0, {3, 4}));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(earns), "");
}

TEST_F(past_break, a_pause_of_any_length_after_a_change_of_edge_loses_nothing) {
  play(0, {-1, 0});
  play(1, {1});
  match.cluster.world.run_for(16'000);
  EXPECT_TRUE(play(0, {2}));
  match.cluster.world.run_for(60'000);  // it loses its place
  EXPECT_FALSE(play(0, {7}));
  EXPECT_TRUE(play(0, {3, 4}));
}

TEST_F(past_break, a_buffer_that_is_filled_at_several_edges_earns) {
  play(0, {-1, 0});
  play(1, {1, 2, 3, 4, 5});
  EXPECT_TRUE(play(0, {6}));
  match.cluster.silence(0);
  EXPECT_TRUE(play(2, {7}));
}

TEST_F(past_break, what_a_dead_edge_might_have_sent_counts_only_up_to_where_the_viewer_went_on) {
  play(0, {-1, 0});
  match.cluster.silence(0);
  match.cluster.world.run_for(5000);
  play(1, {1, 2, 3});
  EXPECT_FALSE(play(1, {7}));
}

TEST_F(past_break, known_issue_a_skip_just_after_a_failover_looks_like_what_follows_a_retry) {
  play(0, {-1});
  match.cluster.silence(0);
  const bool earns = play(1, {0, 7});
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(earns), "");
}

TEST_F(past_break, a_retry_after_a_failover_does_not_show_how_far_the_viewer_had_got) {
  play(0, {-1});
  match.cluster.world.run_for(sessions::lease_ms);
  fake_world& world = match.cluster.world;
  world.filter = [](node_id from, node_id, rpc::channel on, std::string_view) {
    return from != 0 || on != rpc::channel::sessions;
  };
  play(0, {0, 1, 3});
  match.cluster.silence(0);
  world.run_for(5000);
  EXPECT_TRUE(play(1, {2, 4, 5, 6}));
}

TEST_F(past_break, an_ad_that_the_replicas_know_nothing_of_earns_at_every_edge) {
  match.join();
  match.be_forgotten();
  match.cluster.world.run_for(edge::place_lifetime_ms);
  play(1, {3});
  EXPECT_TRUE(play(2, {4}));
  EXPECT_TRUE(play(3, {5, 6}));
}

TEST(ad_failover, so_does_one_that_ran_at_the_join_if_the_viewer_has_had_time_to_go_back) {
  match_with_ads match(1);
  match.begin_break();
  const segment_number first = match.next;
  match.cluster.world.run_for(7 * segment_period_ms);
  match.join(first + 2);
  match.be_forgotten();
  match.cluster.world.run_for(edge::place_lifetime_ms);
  EXPECT_THAT(match.get(1, first + 4, "").viewer_box, HasSubstr("receipt"));
}

TEST(ad_failover, and_one_that_began_just_after_the_join) {
  match_with_ads match(1);
  match.put_plan(R"({"ads":[{"creative":"house"}]})");
  match.begin_break();
  const segment_number first = match.next;
  match.cluster.world.run_for(4 * segment_period_ms);
  match.join(first);
  match.be_forgotten();
  match.next = first + 4;
  EXPECT_EQ(receipts_in_tail(match, 1, first), 3);
}

TEST(ad_failover, a_session_whose_first_picture_comes_late_earns_no_tail_at_any_edge) {
  for (const millis late_ms : {edge::place_lifetime_ms / 2, 2 * edge::place_lifetime_ms}) {
    for (node_id at = 0; at < edge_count; ++at) {
      match_with_ads match(1);
      match.cluster.world.run_for(late_ms);
      match.begin_break();
      const segment_number first = std::exchange(match.next, match.next + 4);
      match.cluster.world.run_for(4 * segment_period_ms);
      EXPECT_EQ(receipts_in_tail(match, at, first), 0) << late_ms << " " << at;
      match.next = first;
      EXPECT_EQ(receipts_in_tail(match, at, first), 5) << "it went back to the start";
    }
  }
}

TEST_F(past_break, nor_does_one_that_seeks_into_an_ad_at_another_edge_as_soon_as_it_has_joined) {
  match.join(0, 300);
  match.next = first + 4;
  EXPECT_EQ(receipts_in_tail(match, 1, first), 0);
  EXPECT_TRUE(play(1, {0, 1, 2, 3, 4}));
}

/// Its join was told to no replica, since the match had no creative then.
TEST(ad_failover, known_issue_one_that_joined_before_the_first_upload_does) {
  match_with_ads match(1);
  for (simulated_edge& edge : match.cluster.edges) {
    edge.feed.match(simulated_cluster::match).info.mutable_choices()->clear_advertising();
  }
  match.join();
  match.put_plan(R"({"ads":[{"creative":"house"}]})");
  match.begin_break();
  const segment_number first = std::exchange(match.next, match.next + 4);
  match.cluster.world.run_for(4 * segment_period_ms);
  const int receipts = receipts_in_tail(match, 1, first);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(receipts, 0), "");
}

TEST_F(past_break, a_replay_bill_earns_for_its_sponsor_where_the_ad_was) {
  match.replace_creative("house");  // a replay bill's are all withdrawn
  ASSERT_FALSE(play(0, {0}));
  match.cluster.edges[0]
      .feed.match(simulated_cluster::match)
      .info.set_replay_of(simulated_cluster::match + 1);
  for (segment_number into = 0; into < ad_segments; ++into) {
    EXPECT_THAT(match.get(0, first + into, "").viewer_box,
                ::testing::AllOf(HasSubstr("receipt"), Not(HasSubstr("ads"))));
  }
}

/// The first edge has heard the second's claim, and goes on before its own next round.
TEST(slates, an_ad_that_began_with_one_at_another_edge_earns_nothing_in_spite_of_that_edges_claim) {
  for (const bool waits : {false, true}) {
    match_with_ads match(1);
    match.shorten_house_ad(4);
    match.put_plan(R"({"ads":[{"creative":"house"}]})");
    match.begin_break();
    const segment_number first = match.next;
    match.cluster.world.run_for(ad_segments * segment_period_ms);
    match.get(1, first - 2, "");
    match.cluster.world.run_for(200);
    match.get(0, first - 1, "");
    match.cluster.world.run_for(200);
    model::catalogue& choices =
        *match.cluster.edges[1].feed.match(simulated_cluster::match).info.mutable_choices();
    choices.mutable_rights()->add_countries("US");
    ASSERT_THAT(match.get_track(0, {{'U', 'S'}}, false, 1).headers, HasSubstr("Blackout"));
    match.cluster.world.run_for(100);
    for (segment_number into = 1; into < 4; ++into) {
      EXPECT_THAT(match.get(0, first + into, "").viewer_box,
                  ::testing::AllOf(HasSubstr("house"), Not(HasSubstr("receipt"))))
          << into;
      match.cluster.world.run_for(waits ? segment_period_ms : 0);
    }
  }
}

TEST(ad_failover, one_who_had_the_match_for_an_ads_start_keeps_it_at_the_next_edge) {
  for (const bool sound_first : {false, true}) {
    match_with_ads match(1, 1);
    match.separate_the_sound();
    match.settle_at(1);
    match.begin_break();
    for (int index = 0; index < 3; ++index) {
      ASSERT_EQ(match.watch(1), "");
    }
    match.cluster.world.run_for(segment_period_ms);
    if (sound_first) {
      ASSERT_EQ(match.get_track(1).status, 200);
    }
    for (int index = 3; index < ad_segments; ++index) {
      EXPECT_EQ(match.watch(0), "") << index << " " << sound_first;
    }
  }
}

TEST(ad_failover, one_who_goes_back_to_the_start_that_it_missed_gets_the_whole_ad_at_two_edges) {
  match_with_ads match(1, 2);
  match.put_plan(R"({"ads":[{"creative":"house"}]})");
  match.begin_break();
  const segment_number first = match.next;
  for (int index = 0; index <= ad_segments; ++index) {
    ASSERT_EQ(match.watch(2), "");
  }
  std::vector<segment_number> earned;
  for (segment_number into = 0; into < ad_segments; ++into) {
    const std::string box = match.get(into % 2, first + into, "").viewer_box;
    EXPECT_THAT(box, HasSubstr("house")) << into;
    if (box.find("receipt") != std::string::npos) {
      earned.push_back(into);
    }
    match.cluster.world.run_for(50);
  }
  EXPECT_THAT(earned, ElementsAre(0, 2, 4, 6, 7));
}

TEST(ad_failover, the_end_of_a_short_ad_earns_only_if_its_start_is_asked_for_too) {
  for (const bool asks_for_start : {false, true}) {
    match_with_ads match(1);
    match.shorten_house_ad(2);
    match.put_plan(R"({"ads":[{"creative":"house"}]})");
    match.settle_at(0);
    match.begin_break();
    match.cluster.world.run_for(3 * segment_period_ms);
    ++match.next;
    const simulated_connection& end = match.hedge(0);
    match.cluster.world.run_for(100);
    --match.next;
    if (asks_for_start) {
      match.hedge(0);
    }
    match.cluster.world.run_for(1000);
    ASSERT_THAT(end.last.value().viewer_box, HasSubstr("house"));
    EXPECT_EQ(end.last->viewer_box.find("receipt") != std::string::npos, asks_for_start);
  }
}

TEST_F(past_break, a_head_request_is_no_segment) {
  play(0, {-1, 0});
  for (segment_number into = 1; into < 7; ++into) {
    match.next = first + into;
    ASSERT_EQ(match.get_track(0, {}, true).status, 200);
  }
  EXPECT_FALSE(play(0, {7}));
}

TEST_F(past_break, known_issue_a_short_skip_to_another_edge_looks_like_a_failover) {
  play(0, {-1, 0});
  const bool earns = play(1, {7});
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(earns), "");
}

TEST(ad_failover, a_segment_that_had_not_come_when_it_was_asked_for_has_not_been_had) {
  match_with_ads match(1);
  match.settle_at(0);
  match.begin_break();
  const segment_number first = match.next;
  match.watch(0);
  for (; match.next < first + 4; ++match.next) {
    ASSERT_EQ(match.get(0, match.next, "wait=0").status, 204);
  }
  EXPECT_EQ(receipts_in_tail(match, 0, first), 0);
}

/// It hurries, pauses, goes back and changes edge at random, and up to two of its edges die.
TEST(ad_failover, an_ad_that_is_fetched_whole_earns_every_event) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    std::mt19937_64 random(seed);
    match_with_ads match(seed);
    match.put_plan(R"({"ads":[{"creative":"house"}]})");
    match.begin_break();
    const segment_number first = match.next;
    match.cluster.world.run_for((ad_segments + 1) * segment_period_ms);
    std::vector<node_id> alive{0, 1, 2, 3, 4, 5};
    node_id at = 0;
    std::set<segment_number> earned;
    for (segment_number into = 0; into < ad_segments; ++into) {
      if (random() % 8 == 0) {
        match.get(at, first + (random() % (into + 1)), "");
      }
      if (match.get(at, first + into, "").viewer_box.find("receipt") != std::string::npos) {
        earned.insert(into);
      }
      if (alive.size() > edge_count - 2 && random() % 6 == 0) {
        match.cluster.silence(at);
        std::erase(alive, at);
      }
      if (std::ranges::count(alive, at) == 0 || random() % 3 == 0) {
        at = alive[random() % alive.size()];
      }
      match.cluster.world.run_for(std::array{0, 0, 0, 200, 2000, 12'000}.at(random() % 6));
    }
    EXPECT_THAT(earned, ElementsAre(0, 2, 4, 6, 7)) << seed;
  }
}

TEST_F(past_break, a_skip_from_an_ads_start_to_its_end_is_no_completion) {
  ASSERT_TRUE(play(0, {-1, 0}));
  EXPECT_FALSE(play(0, {7}));
}

TEST_F(past_break, nor_is_a_step_back_into_it_after_a_short_skip) {
  EXPECT_FALSE(play(0, {-1, 8, 10, 7}));
}

TEST_F(past_break, the_edge_of_the_join_pays_for_an_ad_that_was_begun_at_another) {
  for (node_id at = 0; at < edge_count; ++at) {  // one of these has the join's place
    match.join();
    play((at + 1) % edge_count, {-1, 0, 1, 2});
    EXPECT_TRUE(play(at, {3, 4, 5, 6, 7})) << at;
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

TEST(ad_failover, a_skip_of_ten_seconds_is_a_seek) {
  match_with_ads match(1);
  match.settle_at(0);
  match.begin_break();
  const segment_number first = std::exchange(match.next, match.next + 3);
  match.cluster.world.run_for(4 * segment_period_ms);
  match.get(0, first - 2, "");
  match.cluster.world.run_for(segment_period_ms);
  EXPECT_EQ(receipts_in_tail(match, 0, first), 0);
}

TEST(ad_failover, a_joiner_who_starts_behind_and_begins_an_ad_earns_it_through_a_failover) {
  match_with_ads match(1);
  match.cluster.world.run_for(10'000);
  match.begin_break();
  match.join(match.next - 3);  // two segments into the ad
  for (int index = 1; index < ad_segments; ++index) {
    match.watch(0);
  }
  EXPECT_THAT(match.get(1, match.next, "").viewer_box, HasSubstr("receipt"));
}

TEST(ad_failover, an_ad_that_was_begun_at_another_edge_earns_to_its_end) {
  for (const node_id last : {0, 2}) {
    match_with_ads match(1);
    match.watch(0);
    match.begin_break();
    for (int index = 1; index < ad_segments; ++index) {
      match.watch(1);
    }
    EXPECT_THAT(match.get(last, match.next, "").viewer_box, HasSubstr("receipt"));
  }
}

TEST(ad_subtitles, none_lies_over_an_ad_and_a_viewer_who_keeps_the_match_has_them_all) {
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
  for (const node_id at : {0, 2}) {  // the second has sent it no video
    EXPECT_THAT(match.get_subtitles(at, first - 2), HasSubstr(time_of(first) + "\nWhat"));
    EXPECT_THAT(match.get_subtitles(at, first + 3),
                ::testing::AllOf(HasSubstr("WEBVTT"), Not(HasSubstr("What"))));
    EXPECT_THAT(match.get_subtitles(at, first + ad_segments),
                HasSubstr(time_of(first + ad_segments) + " -->"));
  }
  EXPECT_THAT(match.get_subtitles(1, first + 3), HasSubstr("00:00.000 --> 01:00:00.000\nWhat"));
}

TEST(slates, the_rest_of_an_ad_follows_a_lifted_blackout_and_earns_nothing) {
  match_with_ads match(1);
  model::catalogue& choices =
      *match.cluster.edges[0].feed.match(simulated_cluster::match).info.mutable_choices();
  match.watch(0);
  match.begin_break();
  const segment_number first = match.next;
  choices.mutable_rights()->add_countries("US");
  ASSERT_THAT(match.get_track(0, {{'U', 'S'}}).headers, HasSubstr("Blackout"));
  ++match.next;
  choices.clear_rights();
  EXPECT_NE(match.watch(0), "");
  EXPECT_EQ(receipts_in_tail(match, 0, first), 0);
}

TEST(slates, known_issue_an_ad_earns_nothing_at_that_edge_though_its_start_is_fetched_again_at_another) {
  ads_beside_a_cdn match;
  model::catalogue& choices =
      *match.cluster.edges[0].feed.match(simulated_cluster::match).info.mutable_choices();
  match.begin_break();
  choices.mutable_rights()->add_countries("US");
  ASSERT_THAT(match.get_track(0, {{'U', 'S'}}).headers, HasSubstr("Blackout"));
  choices.clear_rights();
  ASSERT_EQ(match.watch(1), "house");
  match.cluster.world.run_for(sessions::lease_ms);
  const std::string box = match.get(0, match.next, "").viewer_box;
  ASSERT_THAT(box, HasSubstr("house"));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(box, HasSubstr("receipt")), "");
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
