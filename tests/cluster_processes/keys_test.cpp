// What each host is given, and replacing every secret while viewers watch.
#include <gmock/gmock.h>

#include <list>

#include "cluster/config/certificates.h"
#include "ctl/operator_client.h"
#include "local/balancer.h"
#include "support/live_match.h"
#include "support/program.h"

namespace touchline::testing {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::UnorderedElementsAre;

outcome rotate(const fs::path& dir, const std::string& secret, const std::string& step) {
  return run_program({"rotate", "--cluster", dir, secret, step});
}

std::vector<std::string> files_in(const fs::path& folder) {
  std::vector<std::string> names;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    names.push_back(entry.path().filename());
  }
  return names;
}

TEST(Keys, EveryTokenAndKeyRotatesWithNoRefusedViewer) {
  running_cluster cluster(3, 1);
  live_match match(cluster);
  match.place_viewers({"s0-m0", "s1-m0"});
  const ctl::cluster_file before = cluster.file();
  const std::vector<std::string> secrets{"mesh_key",       "session_key",   "member_secret",
                                         "operator_token", "monitor_token", "publisher_token"};
  EXPECT_THAT(rotate(cluster.dir(), "mesh_key", "finish").output, HasSubstr("the next step"));
  const fs::path wrapped = cluster.dir() / "wrapped-token";
  util::write_file(wrapped, std::string(64, 'a') + "\nbbbb==\n");
  EXPECT_THAT(
      run_program({"rotate", "--cluster", cluster.dir(), "publisher_token", "start", "--value-file", wrapped})
          .output,
      HasSubstr("one line"));
  for (const char* step : {"start", "switch"}) {
    for (const std::string& secret : secrets) {
      const outcome result = rotate(cluster.dir(), secret, step);
      ASSERT_EQ(result.status, 0) << result.output;
    }
    ASSERT_TRUE(match.play(1));
  }
  const ctl::cluster_file after = ctl::read_cluster_file(cluster.dir());
  const auto statuses = [&](const ctl::cluster_file& tokens) {
    const std::string& origin = cluster.url("origin1");
    return std::vector{http("POST", cluster.url("s2-m0") + "/v1/matches/final/sessions",
                            ctl::mint_member_token(tokens.member_secret, "ana"), usual_choice)
                           .status,
                       http("GET", origin + "/metrics", tokens.operator_token).status,
                       http("GET", origin + "/metrics", tokens.monitor_token).status,
                       http("POST", origin + "/v1/matches/none/end", tokens.publisher_token).status};
  };
  const std::vector accepted{201, 200, 200, 404};
  EXPECT_EQ(statuses(before), accepted);
  EXPECT_EQ(statuses(after), accepted);

  EXPECT_THAT(rotate(cluster.dir(), "session_key", "finish").output, HasSubstr("viewers of 'final'"));
  ASSERT_EQ(rotate(cluster.dir(), "mesh_key", "finish").status, 0);
  ASSERT_TRUE(match.play(8));  // long enough for every link to be made again
  EXPECT_EQ(match.total(&loyal_viewer::failures), 0);
  EXPECT_EQ(match.total(&loyal_viewer::plain), 0);

  const std::string old_url = match.viewers.front().url();
  match.viewers.clear();
  for (const char* secret : {"member_secret", "operator_token", "monitor_token", "publisher_token"}) {
    ASSERT_EQ(rotate(cluster.dir(), secret, "finish").status, 0);
  }
  ASSERT_EQ(run_program({"rotate", "--cluster", cluster.dir(), "session_key", "finish", "--force"}).status,
            0);
  EXPECT_TRUE(eventually([&] { return statuses(before) == std::vector(4, 401); }));
  EXPECT_TRUE(eventually([&] { return http("GET", old_url + "/preferences").status == 401; }));
  EXPECT_EQ(statuses(after), accepted);
}

TEST(Keys, EtcdsAuthorityRotatesOneOriginMachineAtATime) {
  running_cluster cluster(1, 1);
  const std::string old_authority = util::read_file(cluster.dir() / "keys/etcd-ca.pem");
  for (const std::string step : {"start", "switch", "finish"}) {
    const outcome result = rotate(cluster.dir(), "etcd", step);
    ASSERT_EQ(result.status, 0) << result.output;
    if (step == "start") {
      EXPECT_THAT(rotate(cluster.dir(), "etcd", "switch").output, HasSubstr("restart them"));
    }
    for (std::size_t machine = 0; machine < 3; ++machine) {
      for (const std::string& name : cluster.file().origin_machine(machine)) {
        cluster.restart(name);
      }
      cluster.wait_until_healthy();
      cluster.create_match(fmt::format("{}-{}", step, machine));
    }
  }
  EXPECT_THAT(util::read_file(cluster.dir() / "keys/etcd-ca.pem"), Not(HasSubstr(old_authority)));
}

TEST(Keys, EtcdsAuthorityRotatesWithTheMembersPortsClosedToTheOperator) {
  running_cluster cluster(1, 1);
  const auto restart = [&](const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      cluster.restart(name);
    }
    cluster.wait_until_healthy();
  };
  const auto rotate_behind_firewall = [&](const std::string& step) {
    ctl::cluster_file file = ctl::read_cluster_file(cluster.dir());
    for (ctl::node_record& node : file.nodes) {
      if (node.role == ctl::process_role::etcd) {
        node.url = fmt::format("https://{}:1", node.host);
      }
    }
    ctl::write_cluster_file(cluster.dir() / "cluster.json", file);
    return rotate(cluster.dir(), "etcd", step);
  };
  ASSERT_EQ(rotate_behind_firewall("start").status, 0);
  restart(cluster.file().origin_machine(0));
  restart(cluster.file().origin_machine(1));
  restart({"origin2"});
  EXPECT_THAT(rotate_behind_firewall("switch").output, HasSubstr("etcd2); copy their keys and restart them"));
  restart(cluster.file().origin_machine(2));
  const outcome result = rotate_behind_firewall("switch");
  EXPECT_EQ(result.status, 0) << result.output;
}

TEST(Keys, AnOriginThatHearsNoNodeLearnsFromEtcdThatItsTokensAreRetired) {
  running_cluster cluster(1, 1);
  const ctl::cluster_file before = cluster.file();
  const scratch_folder old;
  fs::copy(cluster.dir() / "keys", old.path() / "keys");
  fs::copy(before.settings_file, old.path());
  cluster.kill("origin2");
  for (const char* step : {"start", "switch", "finish"}) {
    for (const char* secret : {"mesh_key", "operator_token"}) {
      ASSERT_EQ(run_program({"rotate", "--cluster", cluster.dir(), secret, step, "--force"}).status, 0);
    }
  }
  ASSERT_TRUE(eventually([&] {
    return std::ranges::all_of(std::array{"origin0", "origin1", "s0-m0"}, [&](const char* node) {
      return http("GET", cluster.url(node) + "/metrics", before.operator_token).status == 401;
    });
  }));
  const ctl::child_process returned(
      {program_with({"node", "--settings", old.path() / "touchline.toml", "--name", "origin2", "--data-dir",
                     fs::path(before.node("origin2").data_dir).parent_path()}),
       old.path() / "origin2.log"});
  answer got;
  EXPECT_TRUE(eventually([&] {
    got = http("GET", cluster.url("origin2") + "/v1/cluster", before.operator_token);
    return got.body.find("missed a rotation") != std::string::npos;
  })) << "it answers "
      << got.status;
}

TEST(Keys, AnEdgeThatHearsNoOriginStopsGivingOutItsLedger) {
  running_cluster cluster(1, 1);
  const std::string url = cluster.url("s0-m0") + "/v1/backup";
  const std::string token = cluster.file().operator_token;
  answer got;
  ASSERT_TRUE(eventually([&] { return (got = http("POST", url, token)).status == 201; }));
  const std::string piece = url + "/" + got.json()["copy"].get<std::string>() + "/0";
  ASSERT_EQ(http("GET", piece, token).status, 200);
  for (const std::string& origin : cluster.file().names(ctl::process_role::origin)) {
    cluster.kill(origin);
  }
  EXPECT_TRUE(eventually(
      [&] {
        std::this_thread::sleep_for(std::chrono::seconds(1));
        got = http("GET", piece, token);  // which keeps the copy from expiring
        return got.body.find("hears no origin") != std::string::npos;
      },
      60'000))
      << "it answers " << got.status;
  EXPECT_NE(http("POST", url, token).body.find("hears no origin"), std::string::npos);
}

TEST(Keys, WithNoOriginEdgesTellEachOtherWhichTokensAreRetired) {
  running_cluster cluster(3, 1);
  const ctl::cluster_file before = cluster.file();
  const scratch_folder old;
  fs::copy(cluster.dir() / "keys", old.path() / "keys");
  fs::copy(before.settings_file, old.path());
  for (const char* node : {"s0-m0", "s1-m0", "s2-m0", "origin0", "origin1", "origin2"}) {
    cluster.kill(node);
  }
  for (const char* step : {"start", "switch", "finish"}) {
    ASSERT_EQ(run_program({"rotate", "--cluster", cluster.dir(), "monitor_token", step, "--force"}).status,
              0);
  }
  const ctl::child_process passed_over(
      {program_with({"node", "--settings", old.path() / "touchline.toml", "--name", "s0-m0", "--data-dir",
                     fs::path(before.node("s0-m0").data_dir).parent_path()}),
       old.path() / "s0-m0.log"});
  const auto refuses_with = [&](std::string_view words) {
    const answer got = http("GET", cluster.url("s0-m0") + "/metrics", before.monitor_token);
    EXPECT_NE(got.status, 200);
    return got.status == 200 || got.body.find(words) != std::string::npos;
  };
  EXPECT_TRUE(eventually([&] { return refuses_with("hears no origin"); }));
  for (const std::string& token : {before.monitor_token, std::string()}) {
    const std::string health = http("GET", cluster.url("s0-m0") + "/healthz/metrics", token).body;
    EXPECT_NE(health.find("\ntouchline_feed_current 0"), std::string::npos);
    EXPECT_EQ(health.find("touchline_capacity"), std::string::npos);
  }
  cluster.restart("s1-m0");
  cluster.restart("s2-m0");
  EXPECT_TRUE(eventually([&] { return refuses_with("missed a rotation"); }));
  const std::string token = ctl::read_cluster_file(cluster.dir()).monitor_token;
  EXPECT_TRUE(
      eventually([&] { return http("GET", cluster.url("s1-m0") + "/metrics", token).status == 200; }));
}

TEST(Keys, ARemovedMachinesHostIsGivenNoNewSecret) {
  const running_cluster cluster(3, 1);
  ASSERT_EQ(run_program({"keys", "--dir", cluster.dir()}).status, 0);
  const auto secrets_of = [&](const std::string& node) {
    return util::read_file(cluster.dir() / "hosts" / cluster.file().node(node).host / "keys/secrets.json");
  };
  const std::string kept = secrets_of("s1-m0");
  const std::string removed = secrets_of("s2-m0");
  ASSERT_EQ(run_program({"remove", "--cluster", cluster.dir(), "s2"}).status, 0);
  EXPECT_TRUE(fs::remove(cluster.dir() / "removed-nodes")) << "as if that had been run elsewhere";
  ASSERT_EQ(rotate(cluster.dir(), "member_secret", "start").status, 0);
  ASSERT_EQ(run_program({"keys", "--dir", cluster.dir()}).status, 0);
  EXPECT_NE(secrets_of("s1-m0"), kept);
  EXPECT_EQ(secrets_of("s2-m0"), removed);
}

TEST(Keys, TheHttpsAuthorityRotatesWithoutARestart) {
  const running_cluster cluster({.sites = 1, .machines = 1, .https = true});
  const std::string old_authority = util::read_file(cluster.file().ca_file);
  for (const char* step : {"start", "switch", "finish"}) {
    const outcome result = rotate(cluster.dir(), "https", step);
    ASSERT_EQ(result.status, 0) << result.output;
    EXPECT_EQ(run_program({"status", "--cluster", cluster.dir()}).status, 0);
  }
  EXPECT_THAT(util::read_file(cluster.file().ca_file), Not(HasSubstr(old_authority)));
}

TEST(Keys, TheLocalBalancerFollowsARotationOfTheAuthority) {
  const running_cluster cluster({.sites = 1, .machines = 1, .https = true, .own_balancer = true});
  const cluster::settings_file settings = cluster::read_settings_file(cluster.file().settings_file);
  const local::balancer balancer(settings);
  for (const char* step : {"start", "switch", "finish"}) {
    ASSERT_EQ(rotate(cluster.dir(), "https", step).status, 0);
  }
  EXPECT_TRUE(eventually([&] {
    return http::fetch(settings.shared_url, {.target = "/healthz"}, ctl::client_options_for(cluster.file()))
               .status == 200;
  }));
}

TEST(Keys, TheHttpsAuthorityRotatesThoughAnEdgeIsUnderAnother) {
  running_cluster cluster({.sites = 1, .machines = 1, .https = true});
  cluster::settings_file settings = cluster::read_settings_file(cluster.file().settings_file);
  cluster::node_section& edge = settings.nodes.at(0);
  const cluster::certified_key authority = cluster::make_authority();
  const cluster::certified_key issued = cluster::issue_certificate(authority, {edge.host});
  util::write_file(settings.ca_file = cluster.dir() / "other-ca.pem", authority.certificate);
  util::write_file(edge.certificate_file = cluster.dir() / "edge.pem", issued.certificate);
  util::write_file(edge.key_file = cluster.dir() / "edge.key", issued.key);
  util::write_file(settings.path, to_toml(settings));
  cluster.restart("s0-m0");
  ASSERT_EQ(run_program({"keys", "--dir", cluster.dir()}).status, 0);
  for (const char* step : {"start", "switch", "finish"}) {
    ASSERT_EQ(run_program({"undrain", "--cluster", cluster.dir(), "s0-m0"}).status, 0)
        << "it asks the origins and the edge";
    const outcome result = rotate(cluster.dir(), "https", step);
    ASSERT_EQ(result.status, 0) << result.output;
  }
}

TEST(Keys, AHostsCertificateComesToNameANewPublicUrl) {
  const scratch_folder live;
  ASSERT_EQ(
      run_program({"init", "--dir", live.path(), "--origins", "o1,o2,o3", "--site", "london=a1"}).status, 0);
  cluster::settings_file settings = cluster::read_settings_file(live.path() / "touchline.toml");
  std::ranges::find(settings.nodes, "a1", &cluster::node_section::host)->public_url =
      "https://london.example.com";
  util::write_file(settings.path, to_toml(settings));
  ASSERT_EQ(run_program({"keys", "--dir", live.path()}).status, 0);
  for (const char* name : {"a1", "london.example.com"}) {
    EXPECT_TRUE(cluster::names_host(util::read_file(live.path() / "hosts/a1/keys/https-a1.pem"), name))
        << name;
  }
}

TEST(Keys, ARunningFeedComesToTrustTheNewAuthority) {
  running_cluster cluster({.sites = 1, .machines = 1, .https = true});
  const ctl::child_process feed(
      {program_with({"feed", "--cluster", cluster.dir()}), cluster.dir() / "feed.log"});
  const auto segments = [&] {
    try {
      const util::json listed = ctl::request_cluster(ctl::origins_of(cluster.file()), "GET", "/v1/matches");
      return listed.value("/matches/0/segments"_json_pointer, 0);
    } catch (const std::runtime_error&) {
      return 0;
    }
  };
  ASSERT_TRUE(eventually([&] { return segments() > 0; }));
  for (const char* step : {"start", "switch", "finish"}) {
    ASSERT_EQ(rotate(cluster.dir(), "https", step).status, 0);
  }
  for (const char* origin : {"origin0", "origin1", "origin2"}) {  // so that the feed needs a new handshake
    cluster.restart(origin);
  }
  int before = 0;
  ASSERT_TRUE(eventually([&] { return (before = segments()) > 0; }));
  EXPECT_TRUE(eventually([&] { return segments() > before + 1; }));
}

TEST(Keys, EachHostRunsOnWhatItsRoleNeedsAndARotationWaitsForIt) {
  const scratch_folder folder;
  const fs::path live = folder.path() / "live";
  const std::string network =
      fmt::format("127.{}.{}.", 1 + util::random_u64() % 199, util::random_u64() % 250);
  const std::string origin_host = network + "1";
  const std::string edge_host = network + "2";
  ASSERT_EQ(run_program({"init", "--dir", live, "--port", "17400", "--origins",
                         fmt::format("{0},{0},{0}", origin_host), "--site", "london=" + edge_host})
                .status,
            0);
  const auto keys_of = [&](const std::string& host) { return live / "hosts" / host / "keys"; };
  EXPECT_THAT(files_in(keys_of(edge_host)), UnorderedElementsAre("secrets.json"));
  EXPECT_THAT(files_in(keys_of(origin_host)),
              UnorderedElementsAre("secrets.json", "etcd-ca.pem", "etcd.pem", "etcd-key.pem"));
  const util::json all = util::json::parse(util::read_file(live / "keys/secrets.json"));
  const auto holds = [&](const std::string& host, const char* secret) {
    return util::read_file(keys_of(host) / "secrets.json").find(all.at(secret).get<std::string>()) !=
           std::string::npos;
  };
  for (const char* secret : {"publisher_token", "operator_token", "monitor_token", "mesh_key"}) {
    EXPECT_FALSE(holds(edge_host, secret) || holds(origin_host, secret)) << secret;
  }
  EXPECT_FALSE(holds(origin_host, "session_key"));

  const auto copy_keys = [&](const std::string& host) {
    fs::create_directories(folder.path() / host);
    fs::copy(keys_of(host), folder.path() / host / "keys",
             fs::copy_options::recursive | fs::copy_options::overwrite_existing);
  };
  std::list<ctl::child_process> hosts;
  for (const std::string& host : {origin_host, edge_host}) {
    const fs::path settings = folder.path() / host / "touchline.toml";
    copy_keys(host);
    fs::copy(live / "touchline.toml", settings);
    hosts.emplace_back(ctl::child_options{program_with({"start", "--settings", settings, "--host", host}),
                                          folder.path() / (host + ".log")});
  }
  ASSERT_TRUE(eventually([&] { return run_program({"status", "--cluster", live}).status == 0; }, 120000));

  ASSERT_EQ(rotate(live, "mesh_key", "start").status, 0);
  copy_keys(origin_host);
  EXPECT_THAT(rotate(live, "mesh_key", "switch").output, HasSubstr("(london-m0)"));
  copy_keys(edge_host);
  EXPECT_EQ(rotate(live, "mesh_key", "switch").status, 0);

  // The edge signs URLs with the old key until its keys are copied, and so for a match made after the switch.
  for (const char* step : {"start", "switch"}) {
    copy_keys(origin_host);
    copy_keys(edge_host);
    ASSERT_EQ(rotate(live, "session_key", step).status, 0);
  }
  const ctl::cluster_file file = ctl::read_cluster_file(live);
  const auto create = [&](const std::string& match) {
    return http("PUT", file.node("origin0").url + "/v1/matches/" + match, file.operator_token,
                small_catalogue)
                   .status /
               100 ==
           2;
  };
  ASSERT_TRUE(eventually([&] { return create("meanwhile"); }));
  copy_keys(origin_host);
  copy_keys(edge_host);
  EXPECT_TRUE(eventually([&] {
    const outcome result = rotate(live, "session_key", "finish");
    return result.output.find("viewers of 'meanwhile'") != std::string::npos;
  }));
  ASSERT_TRUE(eventually([&] { return create("later"); }));
  const std::string meanwhile = file.node("origin0").url + "/v1/matches/meanwhile";
  ASSERT_TRUE(
      eventually([&] { return http("POST", meanwhile + "/end", file.publisher_token).status == 200; }));
  ASSERT_TRUE(eventually(
      [&] { return http("DELETE", meanwhile + "?force=true", file.operator_token).status == 204; }));
  EXPECT_TRUE(eventually([&] { return rotate(live, "session_key", "finish").status == 0; }));

  // The edge's host misses only a `finish`.
  const std::string edge = file.node("london-m0").url;
  for (const char* step : {"start", "switch", "finish"}) {
    copy_keys(origin_host);
    copy_keys(edge_host);
    ASSERT_EQ(rotate(live, "monitor_token", step).status, 0);
  }
  EXPECT_EQ(http("GET", edge + "/metrics", file.monitor_token).status, 200);
  copy_keys(origin_host);
  EXPECT_TRUE(eventually([&] { return http("GET", edge + "/metrics", file.monitor_token).status == 401; }));
  EXPECT_EQ(http("GET", edge + "/metrics", ctl::read_cluster_file(live).monitor_token).status, 200);

  // The edge's host misses a whole rotation.
  for (const char* step : {"start", "switch", "finish"}) {
    ASSERT_EQ(run_program({"rotate", "--cluster", live, "operator_token", step, "--force"}).status, 0);
  }
  copy_keys(origin_host);
  ASSERT_TRUE(eventually(
      [&] { return http("GET", edge + "/healthz").body.find("missed a rotation") != std::string::npos; }));
  EXPECT_EQ(http("GET", edge + "/v1/status", file.operator_token).status, 503) << "the token is retired";
  EXPECT_EQ(http("GET", edge + "/v1/s/signed-with-a-newer-key/1.m4s").status, 503);
  EXPECT_TRUE(eventually([&] {
    return run_program({"undrain", "--cluster", live, "london-m0"})
               .output.find("london-m0 has missed a rotation") != std::string::npos;
  }));
  copy_keys(edge_host);
  EXPECT_TRUE(
      eventually([&] { return run_program({"undrain", "--cluster", live, "london-m0"}).status == 0; }));
}

}  // namespace
}  // namespace touchline::testing
