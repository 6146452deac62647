// etcd's members after restored disks and replaced machines, and an etcd that is full.
#include <absl/strings/escaping.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <csignal>
#include <ranges>
#include <thread>

#include "cluster/witness.h"
#include "faults/disks.h"
#include "origin/etcd/checksum.h"
#include "origin/etcd/etcd_membership.h"
#include "origin/etcd/member_disk.h"
#include "support/outside_etcd.h"
#include "support/program.h"
#include "util/bytes.h"

namespace touchline::testing {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;

class etcd_recovery : public ::testing::Test {
 protected:
  explicit etcd_recovery(std::uint32_t origins = 3, std::uint32_t edges = 1)
      : cluster({.sites = 1, .machines = edges, .capacity = 100, .origins = origins}) {
    cluster.create_match("final");
    cluster.publish_segment("final", 0, "first", kickoff_ms);
  }

  [[nodiscard]] std::string disk(const std::string& member) const {
    return cluster.file().node(member).data_dir;
  }
  void kill(std::initializer_list<const char*> names) {
    std::ranges::for_each(names, [this](const char* name) { cluster.kill(name); });
  }
  void start(std::initializer_list<const char*> names) {
    std::ranges::for_each(names, [this](const char* name) { cluster.restart(name); });
  }
  void replace_machine(const std::string& member) {
    cluster.kill(member);
    ASSERT_EQ(faults::wipe_disk(disk(member)), "");
    fs::remove(disk(member) + ".enrolled");
  }
  /// Leaves segment 1 in the log of etcd1 alone, with etcd0 rolled back and etcd2 behind. Nothing runs.
  void lose_all_but_one_copy() {
    cluster.signal("etcd0", SIGSTOP);
    ASSERT_EQ(faults::remember_disk(disk("etcd0")), "");
    cluster.signal("etcd0", SIGCONT);
    cluster.kill("etcd2");
    cluster.publish_segment("final", 1, "second", kickoff_ms + 1);
    kill({"etcd0", "etcd1", "origin0", "origin1", "origin2"});
    ASSERT_EQ(faults::roll_disk_back(disk("etcd0")), "");
  }
  [[nodiscard]] bool asks_for(const std::string& member, std::string_view advice) const {
    return eventually(
        [&] { return util::read_file(cluster.log_file(member)).find(advice) != std::string::npos; });
  }
  [[nodiscard]] answer publish(segment_number number, std::string_view bytes) const {
    return cluster.ask_origins("PUT", fmt::format("/v1/matches/final/segments/{}", number),
                               cluster.file().publisher_token, bytes,
                               fmt::format("Touchline-Time: {}\r\n", kickoff_ms + number));
  }
  [[nodiscard]] int put(segment_number number, std::string_view bytes) const {
    return publish(number, bytes).status;
  }
  /// A try that got 503 while etcd came back may have been stored, and only then may its repeat get 200.
  void expect_stored(segment_number number, std::string_view bytes) const {
    const answer got = publish(number, bytes);
    EXPECT_THAT(got.status, ::testing::AnyOf(201, got.repeated ? 200 : 201)) << number;
    EXPECT_EQ(put(number, "other bytes"), 409) << number;
  }
  void await_listening(const std::string& origin) const {
    eventually([&] { return http("GET", cluster.url(origin) + "/healthz").status != 0; });
  }
  [[nodiscard]] int put_once() const {
    await_listening("origin0");
    return http("PUT", cluster.url("origin0") + "/v1/matches/final/segments/1",
                cluster.file().publisher_token, "rival",
                fmt::format("Touchline-Time: {}\r\n", kickoff_ms + 1))
        .status;
  }
  [[nodiscard]] http::http_client_options etcd_client() const {
    const auto access = cluster::load_node_settings(cluster.file().settings_file, "etcd0").etcd;
    return {http::make_tls_client(access.ca_file, access.certificate_file, access.key_file)};
  }
  void await_members(std::initializer_list<const char*> names) const {
    for (const char* name : names) {
      EXPECT_TRUE(eventually([&] {
        return !call_etcd(cluster.url(name), "/v3/kv/range", {{"key", "AA=="}}, etcd_client()).is_null();
      })) << name;
    }
  }
  void replace_every_origin_machine() {
    for (const char* name : {"origin0", "origin1", "origin2", "etcd0", "etcd1", "etcd2"}) {
      replace_machine(name);
    }
    start({"etcd0", "etcd1", "etcd2", "origin0", "origin1", "origin2"});
  }
  void expect_no_new_store() const {
    for (const char* origin : {"origin0", "origin1", "origin2"}) {
      EXPECT_TRUE(asks_for(origin, "recover empty " + disk(origin)));
    }
    EXPECT_EQ(put_once(), 503);
    EXPECT_THAT(http("GET", cluster.url("origin1") + "/healthz").body, HasSubstr("has run before"));
    EXPECT_FALSE(fs::exists(disk("s0-m0") + "/set-aside"));
  }
  /// What that node has on its disk.
  [[nodiscard]] cluster::testimony seen_by(const std::string& node) const {
    cluster::testimony seen;
    if (const fs::path file = disk(node) + "/witness"; fs::exists(file)) {
      seen.ParseFromString(util::read_file(file).substr(32));
    }
    return seen;
  }
  /// Copies etcd0's disk, and confirms segment 1 without etcd2. Once `witness` knows of that, the power
  /// fails, and etcd0 is restored. Machine 1 stays away.
  void restore_etcd0_after_a_power_loss(const std::string& witness) {
    await_members({"etcd0", "etcd1", "etcd2"});
    kill({"origin0", "etcd2"});
    cluster.signal("etcd0", SIGSTOP);
    ASSERT_EQ(faults::remember_disk(disk("etcd0")), "");
    cluster.signal("etcd0", SIGCONT);
    cluster.publish_segment("final", 1, "second", kickoff_ms + 1);
    const std::uint64_t written = origin::summarise_log(origin::log_folder(disk("etcd0"))).last.index;
    const std::int64_t revision =
        std::stoll(call_etcd(cluster.url("etcd1"), "/v3/kv/range", {{"key", "AA=="}}, etcd_client())
                       .at("header")
                       .at("revision")
                       .get<std::string>());
    ASSERT_TRUE(eventually([&] {
      cluster::testimony seen = seen_by(witness);
      return (*seen.mutable_log_ends())["etcd0"] >= written && seen.history().revision() >= revision;
    }));
    kill({"etcd0", "etcd1", "origin1", "origin2"});
    fs::remove(disk("origin2") + "/witness");  // it ran only to hold the segment's second copy
    ASSERT_EQ(faults::roll_disk_back(disk("etcd0")), "");
    for (const char* member : {"etcd0", "etcd1", "etcd2"}) {
      util::write_file(disk(member) + ".enrolled", "the fingerprint of an earlier boot");
    }
  }
  [[nodiscard]] std::string status() const {
    return cluster.ask_origins("GET", "/v1/status", cluster.file().operator_token).body;
  }
  void expect_loss_in_status() const {
    EXPECT_TRUE(eventually([&] { return status().find("etcd has lost writes") != std::string::npos; }))
        << status();
  }
  /// Of the store, as etcd's JSON routes take it.
  [[nodiscard]] std::string key(const std::string& name) const {
    const auto settings = cluster::load_node_settings(cluster.file().settings_file, "origin0");
    return absl::Base64Escape(settings.etcd.prefix + settings.owner.cluster_id + "/" + name);
  }
  void restart_members_with(const char* variable, const char* value) {
    kill({"etcd0", "etcd1", "etcd2"});
    ::setenv(variable, value, 1);  // NOLINT(concurrency-mt-unsafe)
    start({"etcd0", "etcd1", "etcd2"});
    ::unsetenv(variable);  // NOLINT(concurrency-mt-unsafe)
    await_members({"etcd0", "etcd1", "etcd2"});
  }

  running_cluster cluster;
  millis kickoff_ms = wall_ms();
};

TEST_F(etcd_recovery, a_restored_disk_and_a_stale_one_do_not_outvote_the_newest_log) {
  lose_all_but_one_copy();
  start({"etcd0", "etcd2", "origin0", "origin1", "origin2"});
  EXPECT_TRUE(asks_for("etcd0", "recover trust-disk"));
  EXPECT_EQ(put_once(), 503);
  start({"etcd1"});
  EXPECT_EQ(put(1, "rival"), 409);
  expect_stored(2, "third");
  await_members({"etcd0", "etcd1", "etcd2"});
}

TEST_F(etcd_recovery, after_every_host_has_rebooted_the_newest_log_wins) {
  lose_all_but_one_copy();
  for (const char* member : {"etcd1", "etcd2"}) {
    util::write_file(disk(member) + ".enrolled", "the fingerprint of an earlier boot");
  }
  start({"etcd0", "etcd2", "origin0", "origin1", "origin2"});
  EXPECT_EQ(put_once(), 503);
  start({"etcd1"});
  EXPECT_EQ(put(1, "rival"), 409);
  await_members({"etcd0", "etcd1", "etcd2"});
}

TEST_F(etcd_recovery, two_untouched_disks_go_on_without_the_third_and_a_doubtful_one_when_trusted) {
  kill({"etcd0", "etcd1", "etcd2"});
  start({"etcd0", "etcd2"});
  expect_stored(1, "second");
  kill({"etcd0"});
  util::write_file(disk("etcd0") + ".enrolled", "the fingerprint of an earlier boot");
  start({"etcd0"});
  ASSERT_EQ(run_program({"recover", "trust-disk", disk("etcd0")}).status, 0);
  expect_stored(2, "third");
  EXPECT_THAT(run_program({"recover", "trust-disk", disk("etcd0")}).output, HasSubstr("nothing to recover"));
  EXPECT_FALSE(fs::exists(disk("etcd0") + "/recover-trust-disk"));
}

TEST_F(etcd_recovery, two_replaced_machines_found_nothing_and_the_survivor_keeps_its_log) {
  await_members({"etcd2"});
  kill({"etcd2", "origin0", "origin1", "origin2"});
  replace_machine("etcd0");
  replace_machine("etcd1");
  start({"etcd0", "etcd1", "origin0", "origin1", "origin2"});
  EXPECT_TRUE(asks_for("etcd0", "waits for the others"));
  EXPECT_EQ(put_once(), 503);
  start({"etcd2"});
  EXPECT_TRUE(asks_for("etcd0", "recover follow-survivor"));
  EXPECT_THAT(run_program({"recover", "empty", disk("etcd2")}).output, HasSubstr("holds a log"));
  ASSERT_EQ(run_program({"recover", "follow-survivor", disk("etcd0")}).status, 0);
  await_members({"etcd0", "etcd1", "etcd2"});
  EXPECT_EQ(put(0, "rival"), 409);
  expect_stored(1, "second");
}

/// As when a region is lost between the two writes that move a vote from one of its origins to the other.
TEST_F(etcd_recovery, half_of_the_voters_go_on_when_asked_but_a_quorum_is_left_alone) {
  const auto follow_survivor = [&](const char* member) {
    EXPECT_EQ(run_program({"recover", "follow-survivor", disk(member)}).status, 0);
  };
  await_members({"etcd0", "etcd1", "etcd2"});
  follow_survivor("etcd1");
  EXPECT_TRUE(eventually([&] { return !fs::exists(disk("etcd1") + "/recover-follow-survivor"); }));
  await_members({"etcd1"});

  const std::string absent = fmt::format("https://{}:1", cluster.file().node("etcd0").host);
  ASSERT_FALSE(call_etcd(cluster.url("etcd1"), "/v3/cluster/member/add",
                         {{"peerURLs", util::json::array({absent})}}, etcd_client())
                   .is_null());
  expect_stored(1, "second");
  kill({"etcd0", "origin0"});
  std::ranges::for_each(std::array{"etcd1", "etcd2"}, follow_survivor);
  ASSERT_TRUE(
      eventually([&] { return !origin::is_in_use(disk("etcd1")) && !origin::is_in_use(disk("etcd2")); }));
  kill({"etcd1", "etcd2"});
  start({"etcd1", "etcd2"});
  await_members({"etcd1", "etcd2"});
  EXPECT_EQ(put(1, "rival"), 409);
  expect_stored(2, "third");
  start({"etcd0"});
  await_members({"etcd0"});
}

TEST_F(etcd_recovery, three_replaced_machines_found_no_store_until_they_are_asked_to) {
  cluster.kill("s0-m0");
  replace_every_origin_machine();
  EXPECT_TRUE(asks_for("origin0", "only the edges can say"));
  start({"s0-m0"});
  expect_no_new_store();

  ASSERT_EQ(run_program({"recover", "empty", disk("origin1")}).status, 0);
  EXPECT_TRUE(eventually([&] { return fs::exists(disk("s0-m0") + "/set-aside"); }));
  cluster.create_match("next");
  EXPECT_FALSE(fs::exists(disk("origin1") + "/recover-empty"));
}

TEST_F(etcd_recovery, three_replaced_machines_found_no_store_beside_an_edge_that_keeps_running) {
  replace_every_origin_machine();
  expect_no_new_store();
}

TEST_F(etcd_recovery, recover_empty_at_each_member_is_enough_when_every_origins_disk_is_emptied_too) {
  kill({"origin0", "origin1", "origin2", "etcd0", "etcd1", "etcd2"});
  for (const char* name : {"origin0", "origin1", "origin2", "etcd0", "etcd1", "etcd2"}) {
    ASSERT_EQ(faults::wipe_disk(disk(name)), "");
    cluster.restart(name);
  }
  for (const char* member : {"etcd0", "etcd1", "etcd2"}) {
    ASSERT_EQ(run_program({"recover", "empty", disk(member)}).status, 0);
  }
  EXPECT_TRUE(eventually([&] { return fs::exists(disk("s0-m0") + "/set-aside"); }));
}

TEST_F(etcd_recovery, a_log_of_an_earlier_founding_is_kept_when_its_member_joins_the_new_one) {
  kill({"etcd0", "etcd1", "etcd2"});
  ASSERT_EQ(faults::remember_disk(disk("etcd2")), "");
  for (const char* member : {"etcd0", "etcd1", "etcd2"}) {
    ASSERT_EQ(faults::wipe_disk(disk(member)), "");
    cluster.restart(member);
  }
  EXPECT_TRUE(asks_for("etcd0", "recover empty"));
  for (const char* member : {"etcd0", "etcd1", "etcd2"}) {
    ASSERT_EQ(run_program({"recover", "empty", disk(member)}).status, 0);
  }
  await_members({"etcd0", "etcd1", "etcd2"});
  kill({"etcd2"});
  ASSERT_EQ(faults::roll_disk_back(disk("etcd2")), "");
  start({"etcd2"});
  await_members({"etcd2"});
  EXPECT_TRUE(std::ranges::any_of(fs::directory_iterator(disk("etcd2")), [](const auto& entry) {
    return entry.path().filename().string().starts_with("set-aside.") && fs::exists(entry.path() / "wal");
  }));
}

TEST_F(etcd_recovery, a_restarted_origin_machine_is_not_healthy_until_its_member_has_joined) {
  answer health;
  const auto health_becomes = [&](std::string_view text) {
    return eventually([&] {
      return (health = http("GET", cluster.url("origin1") + "/healthz")).body.find(text) != std::string::npos;
    });
  };
  cluster.signal("etcd1", SIGSTOP);  // as one that waits for a name server
  kill({"origin1"});
  start({"origin1"});
  EXPECT_TRUE(health_becomes("has yet to join")) << health.body;
  EXPECT_EQ(health.status, 503);
  cluster.signal("etcd1", SIGCONT);
  EXPECT_TRUE(health_becomes(R"("healthy":true)")) << health.body;

  kill({"etcd1", "origin1"});
  start({"origin1"});
  EXPECT_TRUE(health_becomes(R"("healthy":true)")) << "a member that does not run is not waited for";
}

/// The same disks could follow a plain power loss, and no edge or origin that is left has seen the event.
TEST_F(etcd_recovery, two_rebooted_machines_wait_for_the_third_which_alone_may_hold_a_confirmed_event) {
  const auto post = [&](std::string_view text) {
    return fmt::format(R"({{"seq":1,"time":{},"type":"note","text":"{}"}})", kickoff_ms, text);
  };
  const auto post_anywhere = [&](std::string_view text) {
    return cluster.ask_origins("POST", "/v1/matches/final/events", cluster.file().publisher_token, post(text))
        .status;
  };
  await_members({"etcd0", "etcd1", "etcd2"});
  kill({"s0-m0", "origin0", "origin2", "etcd2"});
  cluster.signal("etcd0", SIGSTOP);
  ASSERT_EQ(faults::remember_disk(disk("etcd0")), "");
  cluster.signal("etcd0", SIGCONT);
  ASSERT_EQ(post_anywhere("confirmed"), 200);
  kill({"etcd0", "etcd1", "origin1"});
  ASSERT_EQ(faults::roll_disk_back(disk("etcd0")), "");
  for (const char* member : {"etcd0", "etcd1", "etcd2"}) {
    util::write_file(disk(member) + ".enrolled", "the fingerprint of an earlier boot");
  }
  start({"etcd0", "etcd2", "origin0", "origin2", "s0-m0"});
  EXPECT_TRUE(asks_for("etcd0", "recover trust-disk"));
  await_listening("origin0");
  EXPECT_EQ(http("POST", cluster.url("origin0") + "/v1/matches/final/events", cluster.file().publisher_token,
                 post("rival"))
                .status,
            503);
  start({"etcd1", "origin1"});
  EXPECT_EQ(post_anywhere("rival"), 409);
}

TEST_F(etcd_recovery, a_restored_disk_is_not_trusted_if_an_edge_has_seen_its_log_go_further) {
  ASSERT_NO_FATAL_FAILURE(restore_etcd0_after_a_power_loss("s0-m0"));
  kill({"s0-m0"});
  start({"etcd0", "etcd2", "origin0", "origin2", "s0-m0"});
  ASSERT_TRUE(
      eventually([&] { return origin::is_in_use(disk("etcd0")) && origin::is_in_use(disk("etcd2")); }));
  EXPECT_EQ(run_program({"recover", "trust-disk", disk("etcd2")}).status, 0);
  ASSERT_THAT(run_program({"recover", "trust-disk", disk("etcd0")}).output, HasSubstr("gone back in time"));
  start({"etcd1", "origin1"});
  EXPECT_EQ(put(1, "rival"), 409);
  expect_stored(2, "third");
  EXPECT_THAT(status(), ::testing::Not(HasSubstr("etcd has lost writes")));
}

/// KNOWN ISSUE: nothing that is left can tell this from a plain power loss. The loss must still be reported.
TEST_F(etcd_recovery, a_restored_disk_that_only_the_absent_machine_could_expose_is_found_out_on_its_return) {
  kill({"s0-m0"});
  ASSERT_NO_FATAL_FAILURE(restore_etcd0_after_a_power_loss("origin1"));
  for (const char* member : {"etcd0", "etcd2"}) {
    ASSERT_EQ(run_program({"recover", "trust-disk", disk(member)}).status, 0);
  }
  start({"etcd0", "etcd2", "origin0", "origin2", "s0-m0"});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(put(1, "rival"), 409), "201");
  for (segment_number number = 2; number < 10; ++number) {
    ASSERT_EQ(put(number, "later"), 201);
  }
  start({"etcd1", "origin1"});
  expect_loss_in_status();
}

TEST_F(etcd_recovery, what_the_origins_write_is_valid_only_under_its_own_key) {
  segment_number next = 1;
  EXPECT_TRUE(eventually([&] {
    cluster.publish_segment("final", next, "more", kickoff_ms + next);
    ++next;
    const util::json found = call_etcd(cluster.url("etcd0"), "/v3/kv/range",
                                       {{"key", key("feed/")}, {"range_end", key("feed0")}}, etcd_client());
    return found.contains("kvs") && std::ranges::any_of(found["kvs"], [](const util::json& entry) {
             std::string stored;
             return absl::Base64Unescape(entry.value("value", ""), &stored) &&
                    !origin::without_checksum(stored, "another key");
           });
  }));
}

/// The edge is away for so many starts that the origins announce none that it has seen.
class late_edge : public etcd_recovery {
 protected:
  void SetUp() override {
    ASSERT_TRUE(eventually([&] { return seen_by("s0-m0").history().starts_size() >= 3; }));
    kill({"s0-m0"});
    for (int start = 0; start < 32; ++start) {
      const util::json put{{"key", key(fmt::format("starts/{}", start))}};
      ASSERT_TRUE(eventually(
          [&] { return !call_etcd(cluster.url("etcd0"), "/v3/kv/put", put, etcd_client()).is_null(); }));
    }
    for (const char* origin : {"origin0", "origin1", "origin2"}) {
      ASSERT_TRUE(eventually([&] { return cluster::is_late(left_at(), seen_by(origin).history()); }));
    }
  }
  [[nodiscard]] cluster::store_history left_at() const { return seen_by("s0-m0").history(); }
};

TEST_F(late_edge, goes_on_once_an_origin_has_looked_up_its_last_start) {
  const std::int64_t left = left_at().revision();
  start({"s0-m0"});
  EXPECT_TRUE(eventually([&] { return seen_by("s0-m0").history().revision() > left; }));
  EXPECT_FALSE(seen_by("s0-m0").saw_loss());
}

TEST_F(late_edge, reports_a_loss_if_etcd_has_never_had_that_start) {
  cluster::testimony seen = seen_by("s0-m0");
  seen.mutable_history()->mutable_starts()->rbegin()->set_id(1);
  const std::string body = seen.SerializeAsString();
  util::write_file(disk("s0-m0") + "/witness", util::sha256(body) + body);
  start({"s0-m0"});
  expect_loss_in_status();
}

TEST_F(etcd_recovery, an_origin_that_runs_through_an_outage_writes_a_new_start) {
  const auto starts = [&] { return seen_by("s0-m0").history().starts_size(); };
  ASSERT_TRUE(eventually([&] { return starts() >= 3; }));
  const int before = starts();
  kill({"origin1", "origin2"});
  cluster.signal("origin0", SIGSTOP);
  std::this_thread::sleep_for(std::chrono::milliseconds(cluster::origin_timings().etcd_timeout_ms + 100));
  cluster.signal("origin0", SIGCONT);
  EXPECT_TRUE(eventually([&] { return starts() > before; }));
}

TEST_F(etcd_recovery, a_member_that_restarts_still_waits_for_one_that_may_have_gone_on_alone) {
  await_members({"etcd0", "etcd1", "etcd2"});
  kill({"etcd0"});
  cluster.publish_segment("final", 1, "second", kickoff_ms + 1);
  kill({"etcd1", "etcd2"});
  util::write_file(disk("etcd0") + ".enrolled", "the fingerprint of an earlier boot");
  ASSERT_EQ(run_program({"recover", "follow-survivor", disk("etcd2")}).status, 0);
  util::write_file(disk("etcd2") + "/member/snap/db", std::string(65536, 'x'));  // etcd ends as it starts
  start({"etcd0", "etcd2"});
  ASSERT_TRUE(asks_for("etcd2", "has the newest log"));
  kill({"etcd0", "etcd2"});
  start({"etcd0"});
  EXPECT_TRUE(asks_for("etcd0", "etcd2 may have gone on already"));
}

class etcd_recovery_of_five : public etcd_recovery {
 protected:
  etcd_recovery_of_five() : etcd_recovery(5) {}
};

TEST_F(etcd_recovery_of_five, three_empty_members_that_are_all_asked_follow_the_newer_of_two_logs) {
  await_members({"etcd0", "etcd1", "etcd2", "etcd3", "etcd4"});
  kill({"etcd0"});
  cluster.publish_segment("final", 1, "second", kickoff_ms + 1);
  kill({"etcd1", "etcd2", "etcd3", "etcd4"});
  start({"etcd0", "etcd1"});
  for (const char* member : {"etcd2", "etcd3", "etcd4"}) {
    ASSERT_EQ(faults::wipe_disk(disk(member)), "");
    cluster.restart(member);
  }
  for (const char* member : {"etcd0", "etcd1"}) {
    const std::string peer_url =
        origin::etcd_membership(cluster::load_node_settings(cluster.file().settings_file, member))
            .self()
            .peer_url;
    ASSERT_TRUE(eventually(
        [&] { return http::fetch(peer_url, {.target = "/members"}, etcd_client()).status == 200; }));
  }
  const std::array empty{"etcd2", "etcd3", "etcd4"};
  std::ranges::for_each(empty, [&](const char* member) { cluster.signal(member, SIGSTOP); });
  for (const char* member : empty) {
    ASSERT_EQ(run_program({"recover", "follow-survivor", disk(member)}).status, 0);
  }
  std::ranges::for_each(empty, [&](const char* member) { cluster.signal(member, SIGCONT); });
  await_members({"etcd0", "etcd1", "etcd2", "etcd3", "etcd4"});
  EXPECT_EQ(put(1, "rival"), 409);
}

class etcd_recovery_with_two_edges : public etcd_recovery {
 protected:
  etcd_recovery_with_two_edges() : etcd_recovery(3, 2) {}
};

TEST_F(etcd_recovery_with_two_edges,
       a_store_that_was_taken_for_the_first_is_reported_when_an_edge_returns_with_its_data) {
  kill({"s0-m1"});
  replace_machine("s0-m0");
  replace_every_origin_machine();
  start({"s0-m0"});
  ASSERT_TRUE(eventually([&] { return seen_by("s0-m0").history().first_store(); }));
  EXPECT_THAT(status(), ::testing::Not(HasSubstr("etcd has lost writes")));
  start({"s0-m1"});
  expect_loss_in_status();
}

TEST_F(etcd_recovery, an_edges_disk_that_goes_back_during_a_power_loss_is_reported) {
  const auto edge = cluster::load_node_settings(cluster.file().settings_file, "s0-m0").self;
  const auto stamp = [&] {
    return std::ranges::min(std::array{"origin0", "origin1", "origin2"} |
                            std::views::transform([&](const char* name) {
                              return (*seen_by(name).mutable_ledger_stamps())[edge];
                            }));
  };
  const std::string session = cluster.join("s0-m0", "final").at("urls").at(0);
  ASSERT_TRUE(eventually([&] { return stamp() > 0; }));
  cluster.signal("s0-m0", SIGSTOP);
  ASSERT_EQ(faults::remember_disk(disk("s0-m0")), "");
  cluster.signal("s0-m0", SIGCONT);
  const std::uint64_t copied = stamp();
  ASSERT_TRUE(eventually(
      [&] { return put_preferences(session, usual_choice).status == 200 && stamp() > copied + 20; }));
  kill({"s0-m0", "origin0", "origin1", "origin2"});
  ASSERT_EQ(faults::roll_disk_back(disk("s0-m0")), "");
  start({"s0-m0", "origin0", "origin1", "origin2"});
  EXPECT_TRUE(asks_for("origin0", "a shard has lost most of its disks"));
}

TEST_F(etcd_recovery, the_members_compact_their_own_history) {
  await_members({"etcd0"});
  EXPECT_THAT(util::read_file(fmt::format("/proc/{}/environ", cluster.file().node("etcd0").pid)),
              HasSubstr("ETCD_AUTO_COMPACTION_RETENTION=30s"));
  restart_members_with("ETCD_AUTO_COMPACTION_RETENTION", "1s");
  const std::string first_write = R"({"key":"AA==","revision":2})";
  EXPECT_TRUE(eventually([&] {
    return http::fetch(cluster.url("etcd0"), {"POST", "/v3/kv/range", "", first_write}, etcd_client())
               .body.find("has been compacted") != std::string::npos;
  }));
}

TEST_F(etcd_recovery, the_origins_free_their_own_etcd_when_it_is_full) {
  restart_members_with("ETCD_QUOTA_BACKEND_BYTES", "2000000");
  const util::json history = etcd_put("overwritten", std::string(200'000, 'x'));
  ASSERT_TRUE(eventually(
      [&] { return call_etcd(cluster.url("etcd0"), "/v3/kv/put", history, etcd_client()).is_null(); }));
  EXPECT_EQ(put(1, "second"), 201);
  cluster.wait_until_healthy();
}

TEST(outside_etcd_space, health_says_that_it_is_full_and_the_origins_leave_its_history_alone) {
  const outside_etcd outside;
  const running_cluster cluster({.sites = 1, .machines = 1, .etcd = outside.settings()});
  const util::json member = outside.call("/v3/kv/put", etcd_put("theirs", "second"))["header"]["member_id"];
  const auto alarm = [&](const char* action) {
    outside.call("/v3/maintenance/alarm", {{"action", action}, {"memberID", member}, {"alarm", "NOSPACE"}});
  };
  answer health;
  const auto health_becomes = [&](int status) {
    return eventually(
        [&] { return (health = http("GET", cluster.url("origin1") + "/healthz")).status == status; });
  };
  alarm("ACTIVATE");
  EXPECT_TRUE(health_becomes(503));
  EXPECT_THAT(health.body, HasSubstr("etcd is full"));
  alarm("DEACTIVATE");
  EXPECT_TRUE(health_becomes(200));
  EXPECT_TRUE(
      outside.call("/v3/kv/range", {{"key", absl::Base64Escape("theirs")}, {"revision", 2}}).contains("kvs"));
}

}  // namespace
}  // namespace touchline::testing
