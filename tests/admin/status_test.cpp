#include "admin/status.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "admin/origin_status.h"
#include "cluster/stored_map.h"
#include "overlay/input/event_register.h"
#include "overlay/state.pb.h"
#include "support/fake_world.h"
#include "util/bytes.h"
#include "util/json.h"

namespace touchline::admin {
namespace {

using ::testing::HasSubstr;
using util::json;

/// Both ends of the gossip between edge 0 and an origin.
struct wire : cluster::gossip, cluster::broadcaster {
  void tell_site(cluster::topic, std::string) override {}
  void on_site_message(cluster::topic, cluster::gossip_handler) override {}
  void tell_origins(cluster::topic, std::string bytes) override {
    last_report = bytes;
    if (connected) {
      to_origin(0, bytes);
    }
  }
  void on_broadcast(cluster::topic about, cluster::gossip_handler handler) override {
    to_edge[about] = std::move(handler);
  }
  [[nodiscard]] bool alive(node_id) const override { return true; }
  void on_report(cluster::topic, cluster::gossip_handler handler) override { to_origin = std::move(handler); }
  void announce(cluster::topic about, std::string bytes) override {
    announcements += about == cluster::topic::status ? 1 : 0;
    if (connected && to_edge.contains(about)) {
      to_edge.at(about)(2, bytes);
    }
  }

  cluster::gossip_handler to_origin;
  std::map<cluster::topic, cluster::gossip_handler> to_edge;
  std::string last_report;
  bool connected = true;
  int announcements = 0;  // of the snapshot
};

/// Edge 0 in site a, edge 1 in site b, and origins 2 and 3.
cluster::cluster_map two_sites() {
  cluster::cluster_map map;
  for (const char* name : {"a", "b"}) {
    map.add_nodes()->set_site(map.sites_size());
    map.add_sites()->set_name(name);
  }
  map.mutable_nodes(0)->set_name("a-m0");
  map.add_nodes()->set_role(cluster::origin);
  map.add_nodes()->set_role(cluster::origin);
  return map;
}

class Status : public ::testing::Test {
 protected:
  Status() { time.set(world[2].wall_ms()); }

  [[nodiscard]] json snapshot() const { return origin.snapshot(); }
  /// Runs with edge 1 and origin 3 reporting as well.
  void run_with_all(int seconds) {
    for (; seconds > 0; --seconds) {
      world.run_for(1000);
      for (const auto& [node, report] : others) {
        link.to_origin(node, report.SerializeAsString());
      }
    }
  }
  void change_state(node_id node, cluster::node_state state) {
    cluster::cluster_map next = view.map();
    next.set_epoch(next.epoch() + 1);
    next.mutable_nodes(static_cast<int>(node))->set_state(state);
    view.adopt(next);
  }
  [[nodiscard]] bool edge_takes(std::string_view token) const {
    return edge.required().doubt_about(token).empty() && edge_keys.operator_token.accepts(token);
  }
  static status_report with_room() {
    status_report report;
    report.set_capacity(100);
    report.set_current(true);
    return report;
  }

  testing::fake_world world{1};
  wire link;
  cluster::map_view view{2, two_sites()};
  edge_figures figures{.viewers = 70, .capacity = 100, .guests = {{1, 20}}, .current = true};
  std::map<node_id, status_report> others{{1, with_room()}, {3, {}}};
  bool origin_is_current = true;
  std::vector<match_figures> matches;
  std::optional<millis> heard_elsewhere_ms;
  cluster::cluster_clock time{world[2]};
  cluster::keys origin_keys;
  cluster::keys edge_keys;
  bool origin_disk_failing = false;
  millis origins_apart_ms = 0;
  rpc::peer_protocols foreign;
  std::vector<etcd_member> members;
  std::function<void(const std::string&)> to_other_origin = [](const std::string&) {};
  origin_status origin{world[2],
                       time,
                       view,
                       link,
                       {.keys = origin_keys,
                        .problem = [] { return ""; },
                        .disk_failing = [this] { return origin_disk_failing; },
                        .etcd_members = members,
                        .current = [this] { return origin_is_current; },
                        .matches = [this] { return matches; },
                        .last_heard_ms = [this](node_id) { return heard_elsewhere_ms; },
                        .report_to_origins = [this](const std::string& bytes) { to_other_origin(bytes); },
                        .round_trip_ms = [this] { return origins_apart_ms; },
                        .foreign_peers = [this] { return foreign; }}};
  cluster::map_view edge_view{0, two_sites()};
  edge_status edge{world[0], link, edge_view, edge_keys, [this] { return figures; }};
};

TEST_F(Status, SaysWhenTheOriginsAreFurtherApartThanTheSettingsSay) {
  const auto says_so = [this] {
    return origin.snapshot().at("problems").dump().find("ms apart") != std::string::npos;
  };
  origins_apart_ms = 20;
  EXPECT_FALSE(says_so());
  origins_apart_ms = 80;
  EXPECT_TRUE(says_so());
}

TEST_F(Status, NamesANodeOfAnotherProtocol) {
  foreign = {{0, 1}};
  EXPECT_THAT(snapshot().at("problems").dump(), HasSubstr("a-m0 speaks protocol 1 and is refused"));
  EXPECT_EQ(snapshot().at("protocol"), rpc::protocol_number);
}

TEST(StoredMap, OpensThoseOfEarlierProtocolsAndNotOfLaterOnes) {
  cluster::cluster_map map;
  map.set_requirements(0x1fff);  // as release 0.7.0 left it
  ASSERT_TRUE(cluster::parse_stored('\0' + map.SerializeAsString(), map));
  EXPECT_FALSE(cluster::has_own_protocol(map));
  cluster::set_own_protocol(map);
  EXPECT_EQ(map.requirements(),
            cluster::requirement_of(rpc::protocol_number) | cluster::wrapping_keys_required);
  EXPECT_TRUE(cluster::parse_stored(map.SerializeAsString(), map));
  map.set_requirements(cluster::requirement_of(rpc::protocol_number + 1));
  EXPECT_FALSE(cluster::parse_stored(map.SerializeAsString(), map));
}

class WrappingKeys : public Status {
 protected:
  WrappingKeys() {
    origin_keys.wrapping_keys = edge_keys.wrapping_keys = {"key"};
    for (auto& [id, report] : others) {
      report.set_has_wrapping_keys(true);
    }
  }

  void govern(int seconds) {
    run_with_all(seconds);
    cluster::cluster_map next = view.map();
    next.set_epoch(next.epoch() + 1);
    if (origin.record_wrapping_keys(next)) {
      view.adopt(next);
    }
  }
  [[nodiscard]] touchline::refusal refusal() const { return origin.check_wrapping_keys(); }
};

TEST_F(WrappingKeys, ProtectionIsRefusedUntilEveryNodeHasReportedThem) {
  govern(0);
  EXPECT_EQ(refusal().status, 503);
  others[3].set_has_wrapping_keys(false);
  govern(2);
  EXPECT_EQ(refusal().status, 409);
  others[3].set_has_wrapping_keys(true);
  run_with_all(1);
  EXPECT_EQ(refusal().status, 503) << "until the map records it";
  govern(1);
  EXPECT_FALSE(refusal()) << refusal().text;

  edge_keys.wrapping_keys.clear();
  govern(2);
  EXPECT_THAT(refusal().text, HasSubstr(view.node(0).name() + " has not"));
  change_state(0, cluster::dead);
  EXPECT_TRUE(refusal()) << "it may only be frozen";
  change_state(0, cluster::removed);
  EXPECT_FALSE(refusal());
  EXPECT_EQ(view.map().requirements(), cluster::wrapping_keys_required);
}

TEST_F(WrappingKeys, AnOriginThatHasHeardNobodyGoesByTheMap) {
  cluster::cluster_map stored = view.map();
  stored.set_epoch(1);
  stored.set_requirements(cluster::wrapping_keys_required);
  view.adopt(stored);
  EXPECT_FALSE(refusal()) << refusal().text;
}

TEST_F(WrappingKeys, AreRecordedWithoutADeadEdgeOrASilentOrigin) {
  others.clear();
  govern(25);
  EXPECT_TRUE(refusal());
  change_state(1, cluster::dead);
  govern(1);
  EXPECT_FALSE(refusal()) << refusal().text;
}

TEST_F(WrappingKeys, AreNotRecordedWhileMostEdgesAreAway) {
  link.connected = false;
  others.erase(1);
  change_state(0, cluster::dead);
  change_state(1, cluster::dead);
  govern(25);
  EXPECT_EQ(view.map().requirements(), 0U);
}

TEST_F(Status, ShowsLoadSpillAndWaitsOfTheLastFourSeconds) {
  world.run_for(5500);
  figures.segments_sent = 200;
  figures.plain_sent = 50;
  for (int viewer = 0; viewer < 200; ++viewer) {
    figures.waits.record(viewer < 195 ? 9 : 280);
  }
  world.run_for(1000);
  const json site = snapshot()["sites"][0];
  EXPECT_EQ(site["state"], "plain");
  EXPECT_EQ(site["viewers"], 70);
  EXPECT_EQ(site["guests"], json({{"b", 20}}));
  EXPECT_EQ(site["wait_p50_ms"], 10);
  EXPECT_EQ(site["wait_p99_ms"], 300);
  EXPECT_EQ(site["segments_per_s"], 50);
  EXPECT_EQ(site["plain_share"], 0.25);
  EXPECT_EQ(snapshot()["network"]["state"], "degraded");

  world.run_for(4000);
  EXPECT_EQ(snapshot()["sites"][0]["state"], "ok");
  EXPECT_EQ(snapshot()["sites"][0]["wait_p99_ms"], nullptr);
  EXPECT_EQ(link.announcements, 0) << "nobody asked an edge";
}

TEST_F(Status, LongWaitsAreNotOkHoweverFewTheViewers) {
  figures.viewers = 3;
  run_with_all(5);
  for (int viewer = 0; viewer < 3; ++viewer) {
    figures.waits.record(600);
  }
  run_with_all(1);
  EXPECT_EQ(snapshot()["sites"][0]["state"], "slow");
  EXPECT_EQ(snapshot()["network"]["state"], "slow");
}

TEST_F(Status, OnePlainSegmentIsNoTrouble) {
  run_with_all(5);
  figures.segments_sent = 200;
  figures.plain_sent = 1;
  run_with_all(1);
  EXPECT_EQ(snapshot()["sites"][0]["state"], "ok");
}

TEST_F(Status, ASiteHasItsRealLimitAndSaysWhatIsShort) {
  const auto shown = [&] {
    const json site = snapshot()["sites"][0];
    return json{site["state"], site["limit"], site["delay_ms"], site["short_of"]};
  };
  figures.delay_ms = 40;
  run_with_all(5);
  EXPECT_EQ(shown(), json({"ok", 100, 40, nullptr}));
  const std::size_t bytes_when_well = link.last_report.size();

  figures.limit = 80;
  figures.delay_ms = 700;
  figures.short_of = shortage::network;
  run_with_all(1);
  EXPECT_EQ(shown(), json({"slow", 80, 700, "network"}));
  EXPECT_EQ(snapshot()["network"]["limit"], 180);
  EXPECT_LE(link.last_report.size(), bytes_when_well + 8);
  figures.limit = 0;
  run_with_all(1);
  EXPECT_EQ(shown(), json({"full", 0, 700, "network"}));

  figures = {.viewers = 70, .capacity = 100, .delay_ms = 40, .current = true};
  run_with_all(2);
  EXPECT_EQ(shown(), json({"slow", 100, 700, "network"})) << "one quick burst is not a recovery";
  run_with_all(3);
  EXPECT_EQ(shown(), json({"ok", 100, 40, nullptr}));
}

TEST_F(Status, TheNetworkIsShortOfWhatMostViewersLack) {
  figures.delay_ms = 400;
  figures.short_of = shortage::compositing;
  others[1].set_viewers(5);
  others[1].set_delay_ms(900);
  others[1].set_short_of(static_cast<std::uint32_t>(shortage::processor));
  run_with_all(5);
  EXPECT_EQ(snapshot()["sites"][1]["short_of"], "processor");
  EXPECT_EQ(snapshot()["network"]["short_of"], "compositing");
  EXPECT_EQ(snapshot()["network"]["delay_ms"], 900);
}

TEST_F(Status, ASilentMachinesFiguresAreDroppedNotRepeated) {
  world.run_for(1500);
  link.connected = false;
  world.run_for(3000);
  const json site = snapshot()["sites"][0];
  EXPECT_EQ(site["state"], "down");
  EXPECT_EQ(site["viewers"], 0);
  EXPECT_EQ(site["silent"], json::array({"a-m0"}));
}

TEST_F(Status, AFreshOriginDoesNotCallTheUnheardDown) {
  world.run_for(2000);
  EXPECT_FALSE(origin.ready());
  EXPECT_EQ(snapshot()["sites"][1]["state"], "unknown");
  EXPECT_EQ(snapshot()["origins"][1]["state"], "unknown");
  run_with_all(1);
  EXPECT_TRUE(origin.ready());
  EXPECT_EQ(snapshot()["network"]["state"], "ok");
}

TEST_F(Status, AMachineThatAnotherOriginHearsIsNotDown) {
  world.run_for(5000);
  EXPECT_EQ(snapshot()["sites"][1]["state"], "down");
  heard_elsewhere_ms = world[2].now_ms() - 1000;
  EXPECT_EQ(snapshot()["sites"][1]["state"], "unknown");
}

TEST_F(Status, AnOriginThatIsCutFromAnEdgeHasItsReportsFromAnotherAndBothListTheCut) {
  wire other_link;
  const cluster::map_view other_view{3, two_sites()};
  const origin_status other{
      world[3],
      time,
      other_view,
      other_link,
      {.keys = origin_keys,
       .problem = [] { return ""; },
       .disk_failing = [] { return false; },
       .etcd_members = members,
       .current = [] { return true; },
       .matches = [this] { return matches; },
       .last_heard_ms = [](node_id) { return std::nullopt; },
       .report_to_origins = [this](const std::string& bytes) { link.to_origin(3, bytes); }}};
  to_other_origin = [&](const std::string& bytes) { other_link.to_origin(2, bytes); };
  const auto run_for_s = [&](int seconds) {
    for (; seconds > 0; --seconds) {
      world.run_for(999);  // as by an edge whose clock is a little fast
      link.to_origin(1, with_room().SerializeAsString());
      other_link.to_origin(1, with_room().SerializeAsString());
      other_link.to_origin(0, link.last_report);
    }
  };
  run_for_s(20);
  EXPECT_EQ(snapshot()["problems"], json::array());

  link.connected = false;
  figures.disk_failing = true;
  run_for_s(4);
  for (int second = 0; second < 12; ++second, run_for_s(1)) {
    EXPECT_FALSE(snapshot()["problems"].empty()) << second;
    EXPECT_EQ(snapshot()["sites"][0]["viewers"], 70);
    EXPECT_EQ(snapshot()["sites"][0]["unhealthy"].size(), 1);
  }
  EXPECT_THAT(snapshot()["problems"].dump(), HasSubstr("only through other origins, such as a-m0"));
  EXPECT_EQ(other.snapshot()["problems"], snapshot()["problems"]);

  link.connected = true;
  run_for_s(3);
  EXPECT_EQ(snapshot()["problems"], json::array());
  EXPECT_EQ(other.snapshot()["problems"], json::array());
}

TEST_F(Status, AnOriginsTroubleIsItsOwnAndTheNetworksButNoSites) {
  figures.current = false;
  others[3].set_problem("Its clock is wrong.");
  run_with_all(5);
  EXPECT_EQ(snapshot()["origins"][1]["problem"], "Its clock is wrong.");
  EXPECT_EQ(snapshot()["network"]["state"], "degraded");
  others.erase(3);
  run_with_all(4);
  EXPECT_EQ(snapshot()["origins"][1]["state"], "down");
  EXPECT_EQ(snapshot()["network"]["state"], "degraded");
  EXPECT_EQ(snapshot()["sites"][0]["state"], "ok");
  figures.cut_off = true;
  run_with_all(2);
  EXPECT_EQ(snapshot()["sites"][0]["state"], "degraded");
}

TEST_F(Status, AnOriginWithoutEtcdSpeaksOnlyIfNoOtherHasIt) {
  others[1].set_snapshot_wanted(true);
  origin_is_current = false;
  run_with_all(5);
  EXPECT_EQ(link.announcements, 0);
  figures.current = false;
  others[1].set_current(false);
  run_with_all(3);
  EXPECT_GT(link.announcements, 0);
}

TEST_F(Status, AnEdgesOwnTroubleDegradesItsSiteAndIsNamed) {
  const auto shown_with = [&](auto edge_figures::* field, auto value) {
    const auto before = std::exchange(figures.*field, value);
    run_with_all(5);
    figures.*field = before;
    const json site = snapshot()["sites"][0];
    EXPECT_EQ(site["state"], "degraded");
    EXPECT_EQ(snapshot()["network"]["state"], "degraded");
    return site["unhealthy"].dump();
  };
  EXPECT_THAT(shown_with(&edge_figures::store_ready, false), HasSubstr(R"("a-m0","problem":"Its shards)"));
  EXPECT_THAT(shown_with(&edge_figures::disk_failing, true), HasSubstr("Its disk"));
  EXPECT_THAT(shown_with(&edge_figures::feed_lag_ms, 37'398), HasSubstr("37.4 s"));
  run_with_all(2);
  EXPECT_EQ(snapshot()["network"]["state"], "ok");
}

TEST_F(Status, AStarvedMachineIsNamedThoughItHasNoDelayAndItsSiteIsFull) {
  figures.viewers = figures.limit = 0;
  figures.slowdown = 6.25;
  figures.judged_slow = true;
  run_with_all(5);
  const json site = snapshot()["sites"][0];
  EXPECT_EQ(site["state"], "slow");
  EXPECT_EQ(site["short_of"], "processor");
  EXPECT_THAT(site["slow"].dump(), HasSubstr(R"("a-m0","problem":"Its work takes 6.2 times)"));
  EXPECT_EQ(snapshot()["sites"][1]["slow"], json::array());
}

TEST_F(Status, TheListOfMachinesHasTheLateOneFirst) {
  others[1].set_delay_ms(900);
  run_with_all(5);
  EXPECT_THAT(snapshot()["sites"][1]["slow"].dump(), HasSubstr("900 ms"));
  const json rows = origin.machines().at("machines");
  ASSERT_EQ(rows.size(), 2U);
  EXPECT_EQ(rows[0]["name"], view.node(1).name());
  EXPECT_EQ(rows[0]["state"], "slow");
  EXPECT_EQ(rows[1]["state"], "ok");
  EXPECT_EQ(rows[1]["viewers"], 70);
}

TEST_F(Status, AFeedThatNoEdgeHasDegradesTheNetworkThoughTheOriginsAreWell) {
  figures.current = false;
  others[1].set_current(false);
  run_with_all(5);
  EXPECT_EQ(snapshot()["sites"][0]["state"], "ok");
  EXPECT_EQ(snapshot()["network"]["state"], "degraded");
  EXPECT_EQ(snapshot()["problems"], json::array({"2 machines lack the feed"}));
}

TEST_F(Status, AnOriginWhoseDiskFailsIsUnhealthy) {
  origin_disk_failing = true;
  run_with_all(5);
  EXPECT_EQ(snapshot()["origins"][0]["state"], "unhealthy");
}

TEST_F(Status, AnEtcdMemberThatStopsAnsweringDegradesTheNetwork) {
  members = {{.name = "etcd0"}};
  EXPECT_EQ(snapshot()["etcd"][0]["state"], "unknown");
  run_with_all(5);
  members[0].answered_ms = world[2].running_ms();
  EXPECT_EQ(snapshot()["network"]["state"], "ok");
  run_with_all(5);
  EXPECT_EQ(snapshot()["etcd"][0]["state"], "down");
  EXPECT_EQ(snapshot()["network"]["state"], "degraded");
}

TEST_F(Status, OneMatchsStaleTotalsAreAProblem) {
  matches = {{.id = 1, .name = "cup"}, {.id = 2, .name = "final"}, {.id = 3, .totals_final = true}};
  run_with_all(15);
  EXPECT_EQ(snapshot()["network"]["state"], "ok") << "they are not due yet";
  run_with_all(10);
  matches[0].totals_as_of_ms = world[2].wall_ms() - 3000;
  EXPECT_EQ(snapshot()["problems"], json::array({"the totals of final are over 20 s old"}));
  EXPECT_EQ(snapshot()["network"]["state"], "degraded");
}

TEST_F(Status, ManyMatchesStaleTotalsAreOneProblem) {
  matches = {{.id = 1, .name = "cup"}, {.id = 2, .name = "semi"}, {.id = 3, .name = "final"}};
  run_with_all(25);
  EXPECT_EQ(snapshot()["problems"],
            json::array({"the totals of 3 matches, such as final, are over 20 s old"}));
}

TEST_F(Status, AnAudienceThatNeedsEverySiteIsAProblem) {
  others[1].set_viewers(30);
  run_with_all(5);
  EXPECT_EQ(snapshot()["problems"], json::array());
  others[1].set_viewers(31);
  run_with_all(1);
  EXPECT_THAT(snapshot()["problems"].dump(), HasSubstr("would not fit"));
}

TEST_F(Status, AnAudienceMustFitTheLinksAndProcessorsThatWouldRemain) {
  others[1].set_viewers(30);
  others[1].set_limit_with_reserve(29);
  run_with_all(5);
  EXPECT_THAT(snapshot()["problems"].dump(), HasSubstr("would not fit"));
}

TEST_F(Status, AnEdgeStandsDownOnlyForKeysThatTheOriginsRequire) {
  origin_keys = {.generation = 4, .required_generation = 1};
  edge_keys.generation = 1;
  run_with_all(5);
  EXPECT_FALSE(edge.missed_a_rotation());
  EXPECT_THAT(snapshot()["sites"][0]["unhealthy"].dump(), HasSubstr("lacks the last step"));
  origin_keys = {.generation = 5, .required_generation = 4};
  run_with_all(2);
  EXPECT_TRUE(edge.missed_a_rotation());
  edge_keys.generation = 5;
  run_with_all(2);
  EXPECT_FALSE(edge.missed_a_rotation());
  EXPECT_EQ(snapshot()["network"]["state"], "ok");

  others[3].set_required_keys_generation(6);
  run_with_all(1);
  EXPECT_TRUE(origin.missed_a_rotation());
}

TEST_F(Status, NodesAreWorthAskingAgainOnlyWhileTheyAreUnreadyOrNewKeysAreSpreading) {
  const auto unready_after = [&](int seconds) {
    run_with_all(seconds);
    return snapshot()["unready"].size();
  };
  figures.disk_failing = true;
  EXPECT_EQ(unready_after(5), 0);
  figures.healthy = false;
  EXPECT_EQ(unready_after(1), 1);
  figures.healthy = true;
  origin_keys.generation = 1;
  EXPECT_EQ(unready_after(1), 3);
  EXPECT_EQ(unready_after(4), 0);
}

TEST_F(Status, AnOriginSeesThatItLacksTheLastStepItself) {
  origin_keys.generation = edge_keys.generation = 2;
  others[3].set_keys_generation(3);
  run_with_all(5);
  EXPECT_THAT(snapshot()["origins"][0].dump(), HasSubstr("lacks the last step"));
  EXPECT_THAT(snapshot()["sites"][0]["unhealthy"].dump(), HasSubstr("lacks the last step"));
  EXPECT_EQ(snapshot()["origins"][1]["state"], "ok");
  EXPECT_EQ(snapshot()["network"]["keys_generation"], 3);
}

TEST_F(Status, AnEdgeThatLacksOnlyAFinishRetiresThatSecretsOldValueAndServes) {
  edge_keys = {.generation = 3, .member_secrets = {"new", "old"}, .session_keys = {"new", "old"}};
  origin_keys = {.generation = 3, .required_generation = 2, .finished_secret = "session_key"};
  run_with_all(2);
  EXPECT_EQ(edge_keys.session_keys.size(), 2) << "a later rotation of the same secret has begun";
  origin_keys = {.generation = 4, .required_generation = 3, .finished_secret = "member_secret"};
  run_with_all(2);
  EXPECT_THAT(edge_keys.member_secrets, ::testing::ElementsAre("new"));
  EXPECT_EQ(edge_keys.session_keys.size(), 2);
  EXPECT_FALSE(edge.missed_a_rotation());
}

TEST_F(Status, AnEdgeThatHearsNoOriginRefusesARetiredToken) {
  edge_keys = {.generation = 2, .operator_token = {{util::sha256("new"), util::sha256("old")}, true}};
  origin_keys = {.generation = 1};
  EXPECT_FALSE(edge_takes("old")) << "it has only just started";
  run_with_all(2);
  EXPECT_TRUE(edge_takes("old")) << "though the origins lack the switch";
  link.connected = false;
  origin_keys = {.generation = 3, .required_generation = 2, .finished_secret = "operator_token"};
  for (const bool connected : {false, true}) {
    link.connected = connected;
    run_with_all(5);
    EXPECT_FALSE(edge_takes("old"));
    EXPECT_TRUE(edge_takes("new"));
  }
}

TEST_F(Status, AnEdgeThatHearsNoOriginRefusesATokenThatWasRetiredByForce) {
  edge_keys = {.operator_token = {{util::sha256("old")}}};
  EXPECT_FALSE(edge_takes("old")) << "it has the feed, but no word of the keys yet";
  run_with_all(2);
  EXPECT_TRUE(edge_takes("old"));
  link.connected = false;
  origin_keys = {.generation = 3, .required_generation = 2, .finished_secret = "operator_token"};
  for (const int seconds : {10, 600}) {
    run_with_all(seconds);
    EXPECT_FALSE(edge_takes("old"));
  }
  link.connected = true;
  run_with_all(2);
  EXPECT_FALSE(edge_takes("old"));
}

TEST_F(Status, WordOfTheKeysThatLayUnreadInAFrozenEdgeRenewsNothing) {
  edge_keys = {.operator_token = {{util::sha256("old")}}};
  status_report said;
  said.set_sent_ms(1'000'000);
  figures.cluster_ms = 1'060'000;
  link.to_edge.at(cluster::topic::keys)(2, said.SerializeAsString());
  EXPECT_FALSE(edge_takes("old"));
}

TEST_F(Status, EdgesThatAreCutOffTogetherDoNotVouchForEachOthersKeys) {
  edge_keys = {.operator_token = {{util::sha256("token")}}};
  for (const bool cut_off : {true, false}) {
    figures.cut_off = cut_off;
    link.to_edge.at(cluster::topic::keys)(1, edge.keys_note());
    EXPECT_EQ(edge_takes("token"), !cut_off);
  }
}

TEST_F(Status, AnOriginThatIsLeftAloneTakesTokensWhileMostEdgesHaveNoNewerKeys) {
  origin_keys = {.operator_token = {{util::sha256("token")}}};
  others.erase(3);
  run_with_all(60);
  EXPECT_EQ(origin.required().doubt_about("token"), "");
  others[1].set_keys_generation(3);
  run_with_all(12);
  EXPECT_NE(origin.required().doubt_about("token"), "");
}

TEST_F(Status, AnOriginThatIsLeftAloneTakesTokensWhileItHearsOneEdge) {
  origin_keys = {.operator_token = {{util::sha256("token")}}};
  others.clear();
  run_with_all(60);
  EXPECT_EQ(origin.required().doubt_about("token"), "");
  link.connected = false;
  run_with_all(15);
  EXPECT_EQ(origin.required().doubt_about("token"), unconfirmed_keys_problem);
}

TEST_F(Status, ADrainedSiteThatIsStoppedIsNoFault) {
  change_state(0, cluster::draining);
  link.connected = false;
  run_with_all(5);
  const json site = snapshot()["sites"][0];
  EXPECT_EQ(site["state"], "draining");
  EXPECT_EQ(site["drained"], json::array({"a-m0"}));
  EXPECT_EQ(site["silent"], json::array());
  EXPECT_EQ(snapshot()["network"]["state"], "ok");
}

TEST_F(Status, AMachineIsDrainedOnlyOnceItHasNoShardAndNobodyUsesIt) {
  const auto lists = [&] {
    run_with_all(2);
    return json{snapshot()["sites"][0]["draining"], snapshot()["sites"][0]["drained"]};
  };
  const auto draining = [](int shards, const json& viewers) {
    return json{json::array({{{"name", "a-m0"}, {"shards", shards}, {"viewers", viewers}}}), json::array()};
  };
  cluster::cluster_map next = view.map();
  next.set_epoch(2);
  next.mutable_nodes(0)->set_state(cluster::draining);
  next.mutable_nodes(0)->set_command_epoch(2);
  next.add_shards()->add_replicas(0);
  view.adopt(next);
  figures = {.epoch = 2};
  EXPECT_EQ(lists(), draining(1, 0));

  next.set_epoch(3);
  next.mutable_shards(0)->set_replicas(0, 1);
  view.adopt(next);
  figures = {.viewers = 2, .lingering = 1, .epoch = 3};
  EXPECT_EQ(lists(), draining(0, 3));
  figures = {.epoch = 3, .holds_deliveries = true};
  json holding = draining(0, 0);
  holding[0][0]["holds_deliveries"] = true;
  EXPECT_EQ(lists(), holding);
  figures = {.epoch = 1};
  EXPECT_EQ(lists(), draining(0, nullptr)) << "it has not heard of the drain";
  figures = {.epoch = 3};
  EXPECT_EQ(lists(), json({json::array(), json::array({"a-m0"})}));
}

TEST_F(Status, ASilentMachineIsNotCalledDrainedWhileItMayHoldDeliveries) {
  const auto drained = [&] {
    link.connected = false;
    run_with_all(5);
    return !snapshot()["sites"][0]["drained"].empty();
  };
  run_with_all(2);
  change_state(0, cluster::draining);
  matches = {{.id = 1, .name = "final", .segments = 1, .ended = true}};
  EXPECT_TRUE(drained());
  matches[0].counts_deliveries = true;
  EXPECT_FALSE(drained());
  EXPECT_EQ(snapshot()["sites"][0]["draining"][0]["silent"], true);

  figures = {.epoch = view.map().epoch()};
  link.connected = true;
  run_with_all(2);
  EXPECT_TRUE(drained()) << "it had stored all before it fell silent";
}

TEST_F(Status, AViewerWithTwoPlacesIsCountedWhereItIsWatching) {
  figures.census.emplace().set_unnamed(68);
  figures.census->add_quiet(1);
  figures.census->add_quiet(2);
  others[1].set_viewers(1);
  others[1].mutable_census()->add_present(2);
  run_with_all(2);
  EXPECT_EQ(snapshot()["sites"][0]["viewers"], 69);
  EXPECT_EQ(snapshot()["sites"][1]["viewers"], 1);
  EXPECT_EQ(snapshot()["network"]["viewers"], 70);
}

TEST_F(Status, NewcomersCountAtOnceOnlyInPlaceOfViewersWhomNobodyCanName) {
  figures.census.emplace().set_unnamed(70);
  others[1].mutable_census()->set_arriving(100);
  run_with_all(3);
  EXPECT_EQ(snapshot()["network"]["viewers"], 70);
  figures.census->set_unnamed(60);
  run_with_all(2);
  EXPECT_EQ(snapshot()["network"]["viewers"], 60);
  link.connected = false;
  run_with_all(4);
  EXPECT_EQ(snapshot()["sites"][1]["viewers"], 70);
  run_with_all(11);
  EXPECT_EQ(snapshot()["network"]["viewers"], 0);
}

TEST_F(Status, LostImpressionsAreListedByTheirMatchsName) {
  matches = {{.id = 1, .name = "cup"}, {.id = 2, .name = "final"}};
  cluster::cluster_map next = view.map();
  next.set_epoch(1);
  auto& loss = *next.add_losses();
  loss.set_match(2);
  loss.set_shard(5);
  loss.set_impressions(70);
  view.adopt(next);
  EXPECT_EQ(snapshot()["lost"], json::parse(R"([{"match": "final", "shard": 5, "impressions": 70}])"));
}

TEST_F(Status, AnEventFeedIsSilentByItsOwnPaceAndOnlyInPlay) {
  match_figures& match = matches.emplace_back();
  match.name = "cup";
  match.totals_final = true;
  const millis heard_ms = world[2].wall_ms();
  match.event_feeds = {{"cameras", 6000, heard_ms - 600'000, heard_ms, overlay::on_tracking},
                       {"goals", 12, heard_ms - 3'600'000, heard_ms}};
  const auto problems_in = [&](overlay::period_state::kind period) {
    overlay::match_state shown;
    shown.mutable_period()->set_name(period);
    model::seal sealed;
    sealed.set_figures(shown.SerializeAsString());
    match.newest = std::make_shared<model::seal>(sealed);
    return snapshot()["problems"].dump();
  };
  run_with_all(19);
  EXPECT_EQ(problems_in(overlay::period_state::first_half), "[]");
  run_with_all(3);
  EXPECT_EQ(problems_in(overlay::period_state::first_half),
            R"(["the supplier \"cameras\" has sent cup no event for 22 s, so its score may be wrong"])");
  EXPECT_EQ(snapshot()["matches"][0]["silent_suppliers"], 1);
  EXPECT_EQ(problems_in(overlay::period_state::half_time), "[]");

  match.event_feeds.push_back({"other cameras", 220, heard_ms, world[2].wall_ms(), overlay::on_tracking});
  EXPECT_EQ(problems_in(overlay::period_state::first_half), "[]");
}

TEST(SilentSuppliers, OnlyOneThatTookOverAllOfTheWorkHidesAnother) {
  constexpr millis stopped_ms = 1'000'000;
  constexpr millis now_ms = 1'600'000;
  constexpr std::uint32_t both = overlay::on_play | overlay::on_tracking;
  const auto silent_beside = [&](const event_feed& next,
                                 std::uint32_t subjects = overlay::on_play | overlay::on_tracking) {
    const match_figures match{.newest = std::make_shared<model::seal>(),
                              .event_feeds = {{"old", 1000, 0, stopped_ms, subjects}, next}};
    return match.silent_feeds(now_ms).size();
  };
  EXPECT_EQ(silent_beside({"successor", 500, stopped_ms + 60'000, now_ms, both}), 0U);
  EXPECT_EQ(silent_beside({"with an overlap", 500, stopped_ms - 10'000, now_ms, both}), 0U);
  EXPECT_EQ(silent_beside({"there all along", 1600, 0, now_ms, both}), 1U);
  EXPECT_EQ(silent_beside({"cameras", 6000, stopped_ms, now_ms, overlay::on_tracking}), 1U);
  EXPECT_EQ(silent_beside({"cameras", 6000, stopped_ms, now_ms, overlay::on_tracking}, 0), 1U);
  EXPECT_EQ(silent_beside({"desk", 12, stopped_ms, now_ms, overlay::on_play}, overlay::on_play), 1U);
  EXPECT_EQ(silent_beside({"one batch", 1, now_ms, now_ms, both}), 1U);
  EXPECT_EQ(silent_beside({"stopped too", 100, stopped_ms, stopped_ms + 100'000, both}), 2U);
}

TEST_F(Status, AMatchWaitsGoesLiveLagsStallsAndEnds) {
  const auto states = [&] { return json{snapshot()["matches"][0]["state"], snapshot()["network"]["state"]}; };
  match_figures& match = matches.emplace_back();
  match.totals_final = true;
  run_with_all(20);
  EXPECT_EQ(states(), json::array({"waiting", "ok"}));
  model::seal sealed;
  sealed.set_sealed_ms(world[2].wall_ms());
  match.newest = std::make_shared<model::seal>(sealed);
  world[2].wall_offset_ms += 3'600'000;
  run_with_all(9);
  EXPECT_EQ(states(), json::array({"live", "ok"}));
  match.lag_ms = 3200;
  EXPECT_EQ(states(), json::array({"lagging", "degraded"}));
  EXPECT_EQ(snapshot()["matches"][0]["lag_ms"], 3200);
  run_with_all(2);
  EXPECT_EQ(states(), json::array({"stalled", "degraded"}));
  match.ended = true;
  EXPECT_EQ(states(), json::array({"ended", "ok"}));
}

}  // namespace
}  // namespace touchline::admin
