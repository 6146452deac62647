// Backing up a running cluster, and restoring it onto empty disks or over newer data.
#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <future>
#include <ranges>

#include "build_paths.h"
#include "cluster/saved_revocations.h"
#include "faults/disks.h"
#include "sessions/storage/disk_keys.h"
#include "store/sqlite_file.h"
#include "support/earn_impression.h"
#include "support/program.h"

namespace touchline::testing {
namespace {

using ::testing::HasSubstr;

class backups : public ::testing::Test {
 protected:
  [[nodiscard]] outcome back_up() const {
    return run_program({"backup", "--cluster", cluster.dir(), folder});
  }
  [[nodiscard]] outcome restore(const std::string& attempt = "1") const {
    return run_program({"restore", "--settings", cluster.file().settings_file, "--attempt", attempt, folder});
  }
  [[nodiscard]] outcome restore_with_no_list() const {
    return run_program({"restore", "--settings", cluster.file().settings_file, "--no-revocations", folder});
  }
  void stop_every_node() {
    for (const ctl::node_record& node : std::vector(cluster.file().nodes)) {
      cluster.kill(node.name);
    }
  }
  void start_every_node() {
    for (const ctl::node_record& node : std::vector(cluster.file().nodes)) {
      cluster.restart(node.name);
    }
    cluster.wait_until_healthy();
  }
  [[nodiscard]] bool has_watched(const std::string& member) const {
    const answer joined = http("POST", cluster.url("s0-m0") + "/v1/matches/final/sessions",
                               ctl::mint_member_token(cluster.file().member_secret, member), usual_choice);
    return joined.status == 201 &&
           http("GET", joined.json()["urls"][0].get<std::string>() + "/0.m4s").status == 200;
  }
  [[nodiscard]] bool has_sessions(const std::string& member, bool expected) const {
    return eventually([&] {
      const answer found = http("POST", cluster.url("origin0") + "/v1/matches/final/members/find",
                                cluster.file().operator_token, util::dump({{"sub", member}}));
      return found.status == 200 && found.json()["sessions"].empty() != expected;
    });
  }
  /// As a backup would be if it had never had the file.
  void leave_out(const std::string& name) const {
    util::json manifest = util::json::parse(util::read_file(folder + "/manifest.json"));
    ASSERT_EQ(manifest["files"].erase(name), 1U);
    util::write_file(folder + "/manifest.json", util::dump(manifest));
    std::filesystem::remove(folder + "/" + name);
  }
  /// The settings and keys in another folder, with the origins on other hosts. Gives the settings file.
  [[nodiscard]] std::string move_origins(const std::filesystem::path& to) const {
    std::string settings = util::read_file(cluster.file().settings_file);
    for (const std::string& origin : cluster.file().names(ctl::process_role::origin)) {
      const std::string host = cluster.file().node(origin).host;
      const std::string moved = "127.222" + host.substr(host.find('.', 4));
      absl::StrReplaceAll({{'"' + host + '"', '"' + moved + '"'}}, &settings);
    }
    std::filesystem::copy(cluster.dir() / "keys", to / "keys");
    util::write_file(to / "touchline.toml", settings);
    return to / "touchline.toml";
  }
  static void expect_old_video_in(const std::filesystem::path& dir) {
    local::local_cluster moved({.dir = dir, .program = TOUCHLINE_PROGRAM});
    moved.wait_until_healthy(60'000);
    answer joined;
    ASSERT_TRUE(eventually([&] {
      joined = http("POST", moved.file().node("s0-m0").url + "/v1/matches/final/sessions",
                    ctl::mint_member_token(moved.file().member_secret, "alice"), usual_choice);
      return joined.status == 201;
    }));
    EXPECT_TRUE(
        http("GET", joined.json()["urls"][0].get<std::string>() + "/0.m4s").body.ends_with("old video"));
  }
  void restart_from_backup(bool disks_are_lost, const std::string& attempt = "1") {
    const std::vector<ctl::node_record> nodes = cluster.file().nodes;
    for (const ctl::node_record& node : nodes) {
      cluster.kill(node.name);
      ASSERT_EQ(disks_are_lost ? faults::wipe_disk(node.data_dir) : "", "");
    }
    if (attempt != "1") {
      EXPECT_THAT(restore().output, HasSubstr("add --attempt 2"));
    }
    const outcome restored = disks_are_lost ? restore_with_no_list() : restore(attempt);
    ASSERT_EQ(restored.status, 0) << restored.output;
    start_every_node();
  }

  running_cluster cluster{3, 1};
  std::string folder = cluster.dir() / "a backup";
};

TEST_F(backups, one_taken_with_a_site_down_brings_back_totals_and_video_after_every_disk_is_lost) {
  earn_an_impression(cluster);
  for (segment_number number = 1; number < 140; ++number) {  // more keys than one read of etcd gives
    cluster.publish_segment("final", number, "video " + std::to_string(number));
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  EXPECT_GT(cluster.operate("origin0", "/v1/backup/keys/feed").json().at("keys").size(), 140U)
      << "in one answer";
  cluster.kill("s0-m0");
  const outcome taken = back_up();
  ASSERT_EQ(taken.status, 0) << taken.output;
  EXPECT_THAT(taken.output, HasSubstr("s0-m0"));
  EXPECT_THAT(back_up().output, HasSubstr("not empty"));
  EXPECT_THAT(restore().output, HasSubstr("with it stopped"));

  restart_from_backup(true);
  EXPECT_EQ(settled_total(cluster, "s0-m0", "final"), 1);
  const std::string url = cluster.join("s1-m0", "final").at("urls").at(0);
  EXPECT_TRUE(http("GET", url + "/139.m4s").body.ends_with("video 139"));
  cluster.publish_segment("final", 140, "more");

  util::write_file(folder + "/edges/s1-m0.db", "cut short");
  EXPECT_THAT(restore().output, HasSubstr("s1-m0.db is damaged"));
}

TEST_F(backups, forget_only_the_members_who_were_erased_since_unless_there_is_no_list) {
  earn_an_impression(cluster);
  for (const char* member : {"alice", "bob"}) {
    ASSERT_TRUE(eventually([&] { return has_watched(member); }));
  }
  ASSERT_TRUE(has_sessions("alice", true) && has_sessions("bob", true));
  ASSERT_EQ(back_up().status, 0);
  ASSERT_EQ(run_program({"erase", "--cluster", cluster.dir(), "--member", "alice"}).status, 0);
  stop_every_node();
  ASSERT_EQ(restore().status, 0);
  start_every_node();
  EXPECT_TRUE(has_sessions("bob", true));
  EXPECT_TRUE(has_sessions("alice", false));

  stop_every_node();
  std::filesystem::remove(cluster.dir() / cluster::revocations_file);
  for (const ctl::node_record& node : cluster.file().nodes) {
    ASSERT_EQ(faults::wipe_disk(node.data_dir), "");
  }
  ASSERT_EQ(restore().status, 0);
  start_every_node();
  EXPECT_TRUE(has_sessions("alice", false));
}

TEST_F(backups, a_list_that_is_given_to_a_repeated_restore_takes_erased_members_off_the_disk) {
  earn_an_impression(cluster);
  ASSERT_TRUE(eventually([&] { return has_watched("alice"); }));
  ASSERT_TRUE(has_sessions("alice", true));
  ASSERT_EQ(back_up().status, 0);
  ASSERT_EQ(run_program({"erase", "--cluster", cluster.dir(), "--member", "alice"}).status, 0);
  stop_every_node();
  const std::filesystem::path list = cluster.dir() / "elsewhere";
  std::filesystem::rename(cluster.dir() / cluster::revocations_file, list);
  const auto ledgers_after = [&](std::initializer_list<bool> runs_with_list) {
    for (const ctl::node_record& node : cluster.file().nodes) {
      EXPECT_EQ(faults::wipe_disk(node.data_dir), "");
    }
    for (const bool with_list : runs_with_list) {
      const outcome restored = with_list ? run_program({"restore", "--settings", cluster.file().settings_file,
                                                        "--revocations", list, folder})
                                         : restore();
      EXPECT_EQ(restored.status, 0) << restored.output;
    }
    std::string held;
    for (const std::string& edge : cluster.file().names(ctl::process_role::edge)) {
      store::sqlite_file ledger(cluster.file().node(edge).data_dir + "/ledger.db");
      for (const store::item& each :
           ledger.read(sessions::disk_keys::make(sessions::disk_keys::snapshot), store::fetch::values)) {
        held += each.value;
      }
    }
    return held;
  };
  const std::string without_alice = ledgers_after({true});
  ASSERT_NE(ledgers_after({false}), without_alice);
  EXPECT_EQ(ledgers_after({false, true}), without_alice);
}

TEST_F(backups, a_list_that_was_begun_after_another_stores_loss_is_whole_for_the_store_that_has_filled_it) {
  cluster::write_revocations(cluster.dir() / cluster::revocations_file, {.lost_before_epoch = 900});
  ASSERT_EQ(back_up().status, 0);
  ASSERT_EQ(run_program({"revoke", "--cluster", cluster.dir(), "--member", "bob"}).status, 0);
  stop_every_node();
  for (const ctl::node_record& node : cluster.file().nodes) {
    ASSERT_EQ(faults::wipe_disk(node.data_dir), "");
  }
  EXPECT_THAT(restore().output, HasSubstr("Revocations stay in force"));
}

class later_revocations : public backups {
 protected:
  /// After the backup, alice is revoked and erased, and bob is let back in.
  void SetUp() override {
    earn_an_impression(cluster);
    int tries = 0;  // Each may leave a session.
    ASSERT_TRUE(eventually([&] { return ++tries, join_once("alice") == 201; }));
    ASSERT_EQ(run_program({"revoke", "--cluster", cluster.dir(), "--member", "bob"}).status, 0);
    ASSERT_EQ(back_up().status, 0);
    ASSERT_EQ(run_program({"revoke", "--cluster", cluster.dir(), "--member", "bob", "--undo"}).status, 0);
    ASSERT_EQ(run_program({"revoke", "--cluster", cluster.dir(), "--member", "alice"}).status, 0);
    const std::string erased = erase_alice();
    ASSERT_TRUE(std::ranges::any_of(std::views::iota(1, tries + 1), [&](int sessions) {
      return erased.find(fmt::format("Sessions ended: {}.", sessions)) != std::string::npos;
    })) << erased;
    ASSERT_TRUE(eventually([&] {
      const auto saved =
          cluster::read_revocations(cluster.file().node(survivor).data_dir + "/revocations.list");
      return saved && saved->entries.size() == 4;  // with alice's erasure, from the match and from all
    }));
    stop_every_node();
  }
  [[nodiscard]] std::string erase_alice() const {
    return run_program({"erase", "--cluster", cluster.dir(), "--member", "alice"}).output;
  }
  void wipe_disks(const std::string& except = {}) const {
    for (const ctl::node_record& node : cluster.file().nodes) {
      ASSERT_EQ(node.name == except ? "" : faults::wipe_disk(node.data_dir), "");
    }
  }
  /// `restore` gives every node of its host what any of them has.
  void wipe_saved_lists(const std::string& except) const {
    for (const ctl::node_record& node : cluster.file().nodes) {
      if (node.name != except) {
        std::filesystem::remove(std::filesystem::path(node.data_dir) / cluster::revocations_file);
      }
    }
  }
  [[nodiscard]] int join_once(const std::string& member) const {
    return http("POST", cluster.url("s0-m0") + "/v1/matches/final/sessions",
                ctl::mint_member_token(cluster.file().member_secret, member), usual_choice)
        .status;
  }
  /// The first that is not "try again".
  [[nodiscard]] int join_status(const std::string& member) const {
    int status = 0;
    eventually([&] {
      status = join_once(member);
      return status == 201 || status == 403;
    });
    return status;
  }

  const std::string survivor = "s2-m0";
  const std::filesystem::path operators_list = cluster.dir() / "revocations.list";
};

TEST_F(later_revocations, outlive_a_restore_on_one_edges_disk) {
  std::filesystem::remove(operators_list);
  wipe_disks(survivor);
  EXPECT_THAT(restore().output, HasSubstr("Revocations stay in force"));
  start_every_node();
  EXPECT_EQ(join_status("alice"), 403);
  EXPECT_EQ(join_status("bob"), 201);
}

TEST_F(later_revocations, are_in_force_before_any_join_though_the_one_edge_that_has_them_starts_last) {
  std::filesystem::remove(operators_list);
  wipe_disks(survivor);
  ASSERT_EQ(restore().status, 0);
  for (const ctl::node_record& node : std::vector(cluster.file().nodes)) {
    if (node.name != survivor) {
      cluster.restart(node.name);
    }
  }
  ASSERT_TRUE(eventually([&] {
    const answer map = cluster.operate("origin0", "/v1/cluster");
    return map.status == 200 && std::ranges::count_if(map.json()["nodes"], [](const util::json& node) {
                                  return node["role"] == "edge" && !node["heard_ms_ago"].is_null();
                                }) == 2;
  }));
  std::future<int> alice = std::async(std::launch::async, [&] { return join_status("alice"); });
  std::future<int> bob = std::async(std::launch::async, [&] { return join_status("bob"); });
  alice.wait_for(std::chrono::seconds(3));
  cluster.restart(survivor);
  EXPECT_EQ(alice.get(), 403);
  EXPECT_EQ(bob.get(), 201);
}

TEST_F(later_revocations, outlive_every_disk_in_the_operators_folder_and_an_erasure_needs_no_list) {
  wipe_disks();
  const std::filesystem::path elsewhere = cluster.dir() / "elsewhere";
  std::filesystem::rename(operators_list, elsewhere);
  EXPECT_THAT(restore().output, HasSubstr("has no list of revocations"));
  ASSERT_EQ(
      run_program({"restore", "--settings", cluster.file().settings_file, "--revocations", elsewhere, folder})
          .status,
      0);
  start_every_node();
  EXPECT_EQ(join_status("alice"), 403);
  EXPECT_EQ(join_status("bob"), 201);
  EXPECT_THAT(erase_alice(), HasSubstr("Sessions ended: 0."));
  EXPECT_EQ(settled_total(cluster, "s0-m0", "final"), 1);
}

TEST_F(later_revocations, that_no_list_has_keep_every_member_out_though_a_drill_had_one) {
  wipe_disks();
  ASSERT_EQ(restore().status, 0);
  start_every_node();
  stop_every_node();
  std::filesystem::remove(operators_list);
  EXPECT_THAT(restore("2").output, HasSubstr("no member can join"));
  start_every_node();
  EXPECT_TRUE(eventually([&] {
    return cluster.operate("origin0", "/v1/status").body.find("no member can join") != std::string::npos;
  }));
  EXPECT_EQ(join_once("bob"), 503);
}

TEST_F(later_revocations, come_back_from_the_operators_list_though_it_was_forgotten_and_has_grown_since) {
  wipe_disks();
  const std::filesystem::path elsewhere = cluster.dir() / "elsewhere";
  std::filesystem::rename(operators_list, elsewhere);
  ASSERT_EQ(restore_with_no_list().status, 0);
  std::filesystem::rename(elsewhere, operators_list);
  start_every_node();
  ASSERT_TRUE(eventually(
      [&] { return run_program({"revoke", "--cluster", cluster.dir(), "--member", "dave"}).status == 0; }));
  stop_every_node();
  EXPECT_THAT(restore("2").output, HasSubstr("Revocations stay in force"));
}

TEST_F(later_revocations, of_another_cluster_are_refused) {
  cluster::revocation_backup list = cluster::read_revocations(operators_list).value();
  ASSERT_FALSE(list.cluster_id.empty());
  list.cluster_id += "0";
  cluster::write_revocations(operators_list, list);
  const outcome refused = restore();
  EXPECT_EQ(refused.status, 2);
  EXPECT_THAT(refused.output, HasSubstr("of another cluster"));
}

TEST_F(later_revocations, known_issue_another_clusters_pass_if_the_list_is_from_a_nodes_disk) {
  const auto list = cluster::read_revocations(cluster.file().node(survivor).data_dir + "/revocations.list");
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(list.value().cluster_id, ""), "cluster_id");
}

TEST_F(backups, another_clusters_list_in_the_operators_folder_is_not_taken_over) {
  const std::filesystem::path file = std::filesystem::path(cluster.dir()) / cluster::revocations_file;
  cluster::write_revocations(file, {.cluster_id = "another"});
  const outcome revoked = run_program({"revoke", "--cluster", cluster.dir(), "--member", "bob"});
  EXPECT_THAT(revoked.output, HasSubstr("of another cluster"));
  EXPECT_EQ(cluster::read_revocations(file).value().cluster_id, "another");
}

TEST_F(later_revocations, come_from_one_edges_disk_into_a_new_store) {
  wipe_disks(survivor);
  for (const ctl::node_record& node : cluster.file().nodes) {
    if (node.role == ctl::process_role::etcd) {
      ASSERT_EQ(run_program({"recover", "empty", node.data_dir}).status, 0);
    }
  }
  start_every_node();
  cluster.create_match("final");
  EXPECT_EQ(join_status("alice"), 403);
  EXPECT_EQ(join_status("bob"), 201);
}

TEST_F(later_revocations, by_the_thousand_outlive_a_restore_on_one_edges_disk_and_are_in_the_next_backup) {
  start_every_node();
  std::string subs = "\xEF\xBB\xBF";
  for (int member = 0; member < 32'000; ++member) {
    subs += fmt::format("\"lapsed {}\"\r\n", member);
  }
  const std::string file = cluster.dir() / "lapsed.txt";
  util::write_file(file, subs + "\r\n");
  ASSERT_TRUE(eventually([&] {
    return run_program({"revoke", "--cluster", cluster.dir(), "--members-from", file}).status == 0;
  }));
  ASSERT_TRUE(eventually([&] {
    const auto saved =
        cluster::read_revocations(cluster.file().node(survivor).data_dir + "/revocations.list");
    return saved && saved->entries.empty();
  }));
  const auto expect_all_in_force = [&] {
    start_every_node();
    for (const char* member : {"lapsed 0", "lapsed 31999", "alice"}) {
      EXPECT_EQ(join_status(member), 403) << member;
    }
    EXPECT_EQ(join_status("bob"), 201);
  };
  stop_every_node();
  std::filesystem::remove(operators_list);
  wipe_disks(survivor);
  ASSERT_EQ(restore().status, 0);
  wipe_saved_lists(survivor);
  expect_all_in_force();

  std::filesystem::remove_all(folder);
  ASSERT_TRUE(eventually([&] { return back_up().status == 0; }));
  stop_every_node();
  wipe_disks();
  ASSERT_EQ(restore_with_no_list().status, 0);
  expect_all_in_force();
}

TEST_F(backups, a_session_of_one_restore_is_refused_after_another_on_empty_disks) {
  ASSERT_EQ(back_up().status, 0);
  restart_from_backup(true);
  const std::string session = earn_an_impression(cluster);
  restart_from_backup(true);
  EXPECT_EQ(http("GET", cluster.url("s0-m0") + session + "/preferences").status, 401);
}

TEST_F(backups, nothing_from_after_the_backup_leaks_into_the_restored_store) {
  ASSERT_EQ(back_up().status, 0);
  for (const std::string attempt : {"1", "2"}) {
    const std::string later_session = earn_an_impression(cluster);
    EXPECT_EQ(settled_total(cluster, "origin1", "final"), 1);
    restart_from_backup(false, attempt);
    EXPECT_TRUE(cluster.operate("origin0", "/v1/matches").json()["matches"].empty());
    EXPECT_EQ(http("GET", cluster.url("s0-m0") + later_session + "/preferences").status, 401);
  }
  EXPECT_EQ(http("POST", cluster.url("s0-m0") + "/v1/backup", cluster.file().monitor_token).status, 401);
  EXPECT_EQ(http("GET", cluster.url("origin0") + "/v1/backup/keys/map", cluster.file().monitor_token).status,
            401);
}

TEST_F(backups, none_is_made_while_no_origin_supplies_a_segment_that_the_store_names) {
  earn_an_impression(cluster);
  cluster.kill("origin1");
  cluster.kill("origin2");
  cluster.kill("origin0");
  ASSERT_EQ(faults::wipe_disk(cluster.file().node("origin0").data_dir), "");
  cluster.restart("origin0");
  ASSERT_TRUE(eventually([&] { return cluster.operate("origin0", "/v1/backup/keys/map").status == 200; }));
  const outcome refused = back_up();
  EXPECT_EQ(refused.status, 2);
  EXPECT_THAT(refused.output, HasSubstr("no origin could supply"));

  const outcome partial = run_program({"backup", "--cluster", cluster.dir(), "--partial", folder});
  EXPECT_EQ(partial.status, 1);
  EXPECT_THAT(partial.output, HasSubstr("lacks 1 "));
  std::filesystem::remove_all(folder);

  cluster.restart("origin1");
  cluster.restart("origin2");
  cluster.wait_until_healthy();
  EXPECT_THAT(back_up().output, HasSubstr("is complete"));
  EXPECT_EQ(util::read_file(folder + "/blobs/" + util::to_hex(util::sha256("old video"))), "old video");
}

TEST_F(backups, one_that_lacks_what_its_keys_name_is_not_restored) {
  earn_an_impression(cluster);
  ASSERT_EQ(back_up().status, 0);
  stop_every_node();
  leave_out("blobs/" + util::to_hex(util::sha256("old video")));
  EXPECT_THAT(restore().output, HasSubstr("lacks 1 of the 1 "));
  const std::vector<std::string> partly{"restore", "--settings", cluster.file().settings_file, "--partial",
                                        folder};
  EXPECT_EQ(run_program(partly).status, 0);
  leave_out("edges/s0-m0.db");
  leave_out("edges/s1-m0.db");
  EXPECT_THAT(run_program(partly).output, HasSubstr("lacks most replicas"));
}

TEST_F(backups, a_restore_that_ran_out_of_space_can_be_repeated) {
  earn_an_impression(cluster);
  ASSERT_EQ(back_up().status, 0);
  stop_every_node();
  for (const std::string at_the_limit : {"trap '' XFSZ", "ulimit -c 0"}) {  // a write fails; the process dies
    EXPECT_NE(
        ctl::child_process({{"sh", "-c", at_the_limit + "; ulimit -f 8; exec \"$@\"", "sh", TOUCHLINE_PROGRAM,
                             "restore", "--settings", cluster.file().settings_file, folder},
                            cluster.dir() / "output"})
            .wait(),
        0);
  }
  for (int repeat = 0; repeat < 2; ++repeat) {
    const outcome restored = restore();
    ASSERT_EQ(restored.status, 0) << restored.output;
  }
  start_every_node();
  EXPECT_EQ(settled_total(cluster, "s0-m0", "final"), 1);
}

TEST_F(backups, impressions_are_reported_lost_if_the_edges_were_left_out_of_a_restore) {
  earn_an_impression(cluster);
  ASSERT_EQ(settled_total(cluster, "origin0", "final"), 1);
  ASSERT_TRUE(eventually(
      [&] { return !cluster.operate("origin0", "/v1/backup/keys/totals").json()["keys"].empty(); }));
  ASSERT_EQ(back_up().status, 0);
  stop_every_node();
  for (const std::string& origin : cluster.file().names(ctl::process_role::origin)) {
    ASSERT_EQ(run_program({"restore", "--settings", cluster.file().settings_file, "--host",
                           cluster.file().node(origin).host, folder})
                  .status,
              0);
  }
  start_every_node();
  EXPECT_TRUE(eventually([&] { return !cluster.operate("origin0", "/v1/status").json()["lost"].empty(); }));
  const outcome next = run_program({"backup", "--cluster", cluster.dir(), folder + "-next"});
  EXPECT_EQ(next.status, 1);
  EXPECT_THAT(next.output, HasSubstr("has lost impressions"));
}

TEST_F(backups, one_host_restores_a_cluster_whose_origins_have_new_host_names) {
  earn_an_impression(cluster);
  ASSERT_EQ(back_up().status, 0);
  stop_every_node();
  const scratch_folder elsewhere;
  const outcome restored =
      run_program({"restore", "--settings", move_origins(elsewhere.path()), "--no-revocations", folder});
  ASSERT_EQ(restored.status, 0) << restored.output;
  expect_old_video_in(elsewhere.path());
}

TEST_F(backups, several_hosts_do_so_once_they_have_new_keys) {
  earn_an_impression(cluster);
  ASSERT_EQ(back_up().status, 0);
  stop_every_node();
  const scratch_folder elsewhere;
  const std::string settings = move_origins(elsewhere.path());
  const auto restore_host = [&](const cluster::node_section& node) {
    return run_program({"restore", "--settings", settings, "--host", node.host, "--no-revocations", folder});
  };
  const std::vector<cluster::node_section> nodes = cluster::read_settings_file(settings).nodes;
  EXPECT_THAT(restore_host(nodes.back()).output, HasSubstr("Run 'touchline keys'"));
  EXPECT_THAT(run_program({"keys", "--dir", elsewhere.path()}).output,
              HasSubstr("etcd has a new certificate"));
  for (const cluster::node_section& node : nodes) {
    ASSERT_EQ(restore_host(node).status, 0);
  }
  expect_old_video_in(elsewhere.path());
}

}  // namespace
}  // namespace touchline::testing
