// Who may join, with which token, and what the other tokens open.
#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include <future>
#include <thread>

#include "support/jwt.h"
#include "support/program.h"
#include "support/running_cluster.h"

namespace touchline::testing {
namespace {

using ::testing::HasSubstr;
using util::json;

json claims_with(const json& changes) {
  json claims{{"sub", "ana"}, {"exp", wall_ms() / 1000 + 600}};
  claims.merge_patch(changes);
  return claims;
}

answer join_with(const running_cluster& cluster, const std::string& token,
                 std::string_view choice = usual_choice) {
  return http("POST", cluster.url("s0-m0") + "/v1/matches/final/sessions", token, choice);
}

TEST(SignIn, ATokenLimitsMatchesAndSponsorsAndAMonitorOnlyReads) {
  const running_cluster cluster(1, 1);
  cluster.create_match("final");
  const auto token = [&](const json& changes) {
    return hs256_token(claims_with(changes), cluster.file().member_secret);
  };
  ASSERT_TRUE(eventually([&] { return join_with(cluster, token({{"matches", {"final"}}})).status == 201; }));
  EXPECT_EQ(join_with(cluster, token({{"aud", "shop"}})).status, 401);
  EXPECT_EQ(join_with(cluster, token({{"exp", wall_ms() + 600'000}})).status, 401);
  EXPECT_EQ(join_with(cluster, token({{"matches", {"semi"}}})).status, 403);
  EXPECT_EQ(join_with(cluster, token({{"sponsors", {"kestrel"}}})).status, 403);
  EXPECT_EQ(join_with(cluster, token({{"sponsors", json::array()}})).status, 403);

  const std::string session = join_with(cluster, token({{"sponsors", {"aurora"}}})).json().at("urls").at(0);
  const auto change = [&](std::string_view choice) { return put_preferences(session, choice).status; };
  EXPECT_EQ(change(R"({"language":"es","stats":"none","sponsor":"kestrel"})"), 403);
  EXPECT_EQ(change(R"({"language":"es","stats":"none","sponsor":"aurora"})"), 200);

  const std::string& monitor = cluster.file().monitor_token;
  const std::string& origin = cluster.url("origin0");
  for (const char* path : {"/metrics", "/v1/status", "/v1/cluster", "/v1/matches/final"}) {
    EXPECT_EQ(http("GET", origin + path, monitor).status, 200) << path;
  }
  EXPECT_EQ(http("PUT", origin + "/v1/matches/other", monitor, small_catalogue).status, 401);
  EXPECT_EQ(http("POST", origin + "/v1/matches/final/end", monitor).status, 401);
  EXPECT_EQ(http("POST", origin + "/v1/cluster/machines/s0-m0/undrain", monitor).status, 401);
  EXPECT_EQ(join_with(cluster, monitor).status, 401);
}

TEST(SignIn, AnOperatorRevokesASessionOrAMemberAndWhatWasCountedStays) {
  running_cluster cluster(3, 1);
  cluster.create_match("final");
  cluster.publish_segment("final", 0, "video");
  const std::string token = hs256_token(claims_with({{"sub", "auth0|ana/é"}}), cluster.file().member_secret);
  const json bystander = cluster.join("s0-m0", "final");
  const json first = join_with(cluster, token).json();
  const json second = join_with(cluster, token).json();
  const auto status_of = [](const json& joined, std::size_t url = 0) {
    return http("GET", joined.at("urls").at(url).get<std::string>() + "/0.m4s").status;
  };
  const auto revoke = [&](std::vector<std::string> words) {
    words.insert(words.begin(), {"revoke", "--cluster", cluster.dir()});
    return run_program(words).status;
  };
  const std::string first_url = first.at("urls").at(0);
  const std::string receipts =
      util::dump({{"receipts", {receipt_in(http("GET", first_url + "/0.m4s").body)}}});
  ASSERT_EQ(http("POST", first_url + "/acks", "", receipts).status, 200);

  const std::string id = first.at("session");
  EXPECT_EQ(
      http("DELETE", cluster.url("s1-m0") + "/v1/matches/final/sessions/" + id, cluster.file().monitor_token)
          .status,
      401);
  for (const char* reserved : {"000000000000000000000000", "0badc0de0000000000000003"}) {
    EXPECT_EQ(revoke({"--session", id.substr(0, 8) + reserved}), 2)
        << "the shard's own records have such keys";
  }
  ASSERT_EQ(revoke({"--session", id}), 0);
  EXPECT_TRUE(eventually([&] { return status_of(first) == 403; }));
  EXPECT_EQ(status_of(first, 1), 403);
  EXPECT_EQ(status_of(second), 200);
  EXPECT_EQ(cluster.operate("s1-m0", "/v1/matches/final/impressions/" + id).json().at("runs").size(), 1U);

  ASSERT_EQ(revoke({"--member", "auth0|ana/é"}), 0);
  EXPECT_TRUE(eventually([&] { return status_of(second) == 403 && status_of(second, 2) == 403; }));
  cluster.restart("s0-m0");
  cluster.wait_until_healthy();
  EXPECT_THAT(join_with(cluster, token).body, HasSubstr("revoked"));
  EXPECT_EQ(status_of(bystander), 200);

  ASSERT_EQ(revoke({"--member", "auth0|ana/é", "--undo"}), 0);
  EXPECT_TRUE(eventually([&] { return join_with(cluster, token).status == 201; }));
}

TEST(SignIn, ASessionIsRevokedWhicheverMatchItIsOf) {
  const running_cluster cluster(3, 1);
  for (const char* match : {"final", "derby"}) {
    cluster.create_match(match);
    cluster.publish_segment(match, 0, "video");
  }
  const json joined = cluster.join("s0-m0", "derby");
  const std::string url = joined.at("urls").at(0);
  const std::string receipts = util::dump({{"receipts", {receipt_in(http("GET", url + "/0.m4s").body)}}});
  ASSERT_EQ(http("POST", url + "/acks", "", receipts).status, 200);
  const auto revoke = [&](std::vector<std::string> words) {
    words.insert(words.begin(), {"revoke", "--cluster", cluster.dir(), "--session", joined.at("session")});
    return run_program(words).output;
  };
  EXPECT_THAT(revoke({"--match", "final"}), HasSubstr("check the id and the match"));
  EXPECT_THAT(revoke({}), HasSubstr("The session has ended. It was watching derby."));
  EXPECT_TRUE(eventually([&] { return http("GET", url + "/0.m4s").status == 403; }));
}

TEST(SignIn, RevokeTellsAMistypedIdFromARealOne) {
  const running_cluster cluster(3, 1);
  for (const char* match : {"final", "derby"}) {
    cluster.create_match(match);
  }
  answer joined;
  ASSERT_TRUE(eventually([&] {
    joined = http("POST", cluster.url("s0-m0") + "/v1/matches/derby/sessions",
                  ctl::mint_member_token(cluster.file().member_secret, "ana"), usual_choice);
    return joined.status == 201;
  }));
  const auto revoke = [&](std::vector<std::string> words) {
    words.insert(words.begin(), {"revoke", "--cluster", cluster.dir()});
    const outcome result = run_program(words);
    return fmt::format("{}: {}", result.status, result.output);
  };
  const std::string session = joined.json().at("session");
  for (const std::size_t digit : {7, 15, 31}) {
    std::string mistyped = session;
    mistyped[digit] = mistyped[digit] == '0' ? '1' : '0';
    EXPECT_THAT(revoke({"--session", mistyped}), HasSubstr("1: Nothing was ended"));
  }
  EXPECT_EQ(revoke({"--session", session}), "0: The session has ended. It was watching derby.\n");
  EXPECT_THAT(revoke({"--member", "anna"}), HasSubstr("no session in any open match"));
  EXPECT_THAT(revoke({"--member", "ana"}), HasSubstr("They had joined derby."));
  EXPECT_THAT(revoke({"--member", "Ana", "--undo"}), HasSubstr("was not revoked"));
  EXPECT_EQ(revoke({"--member", "ana", "--undo"}), "0: The member may watch again.\n");
}

TEST(SignIn, RevokeWaitsOnlyOnceForReplicasThatAreDown) {
  running_cluster cluster(1, 1);
  cluster.create_match("final");
  cluster.create_match("derby");
  cluster.kill("s0-m0");
  const outcome result = run_program({"revoke", "--cluster", cluster.dir(), "--member", "ana"});
  EXPECT_EQ(result.status, 0);
  EXPECT_THAT(result.output, HasSubstr("can no longer join"));
  EXPECT_THAT(result.output, ::testing::Not(HasSubstr("no session")));
  const std::string failure = "could not be searched";
  EXPECT_THAT(result.output, HasSubstr(failure));
  EXPECT_EQ(result.output.find(failure), result.output.rfind(failure));
}

TEST(SignIn, ARequestThatIsHeldWhenItsMemberIsRevokedIsRefused) {
  const running_cluster cluster(3, 1);
  cluster.create_match("final");
  cluster.publish_segment("final", 0, "video");
  answer joined;
  ASSERT_TRUE(eventually([&] {
    joined = http("POST", cluster.url("s0-m0") + "/v1/matches/final/sessions",
                  ctl::mint_member_token(cluster.file().member_secret, "ana"), usual_choice);
    return joined.status == 201;
  }));
  const std::string url = joined.json().at("urls").at(0);
  auto held = std::async(std::launch::async, [&] { return http("GET", url + "/1.m4s").status; });
  std::this_thread::sleep_for(std::chrono::milliseconds(200));
  run_program({"revoke", "--cluster", cluster.dir(), "--member", "ana"});
  ASSERT_TRUE(eventually([&] { return http("GET", url + "/0.m4s").status == 403; }));
  cluster.publish_segment("final", 1, "video");
  EXPECT_EQ(held.get(), 403);
}

TEST(SignIn, AStandbyNeedsASession) {
  const running_cluster cluster(3, 1);
  cluster.create_match("final");
  const json urls = cluster.join("s0-m0", "final").at("urls");
  const std::string own = urls.at(0);
  const std::string fallback = urls.at(1);
  const std::string query = "/standby?wait=10&from=" + http::split_url(own).origin.substr(sizeof "http:/");
  EXPECT_TRUE(eventually([&] { return http("GET", fallback + query).status == 204; }));
  EXPECT_EQ(http("GET", fallback + "A" + query).status, 401);
  EXPECT_EQ(http("GET", http::split_url(fallback).origin + "/v1" + query).status, 401);
}

TEST(SignIn, ErasingAMemberEndsAndForgetsTheirSessionsInEveryMatchAndTotalsStay) {
  running_cluster cluster(3, 1);
  for (const char* match : {"final", "other"}) {
    cluster.create_match(match);
    cluster.publish_segment(match, 0, "video");
  }
  const std::string token = hs256_token(claims_with({{"sub", "ana"}}), cluster.file().member_secret);
  const std::string bystander = cluster.join("s0-m0", "final").at("urls").at(0);
  ASSERT_TRUE(cluster.join("s1-m0", "other").contains("urls"));  // so that edge has heard of the match
  const std::string first = join_with(cluster, token).json().at("urls").at(0);
  const std::string second =
      http("POST", cluster.url("s1-m0") + "/v1/matches/other/sessions", token, usual_choice)
          .json()
          .at("urls")
          .at(0);
  const std::string receipts = util::dump({{"receipts", {receipt_in(http("GET", first + "/0.m4s").body)}}});
  ASSERT_EQ(http("POST", first + "/acks", "", receipts).status, 200);

  const std::string route = cluster.url("s2-m0") + "/v1/matches/final/members/erase";
  EXPECT_EQ(http("POST", route, cluster.file().monitor_token, R"({"sub":"ana"})").status, 401);
  EXPECT_EQ(http("POST", route, cluster.file().operator_token, R"({"name":"ana"})").status, 400);
  ASSERT_EQ(run_program({"erase", "--cluster", cluster.dir(), "--member", "ana"}).status, 0);
  EXPECT_TRUE(eventually([&] {
    return http("GET", first + "/0.m4s").status == 403 && http("GET", second + "/0.m4s").status == 403;
  }));
  EXPECT_EQ(http("GET", bystander + "/0.m4s").status, 200);

  cluster.restart("s0-m0");
  cluster.wait_until_healthy();
  const auto erase_again = [&] {
    return http("POST", route, cluster.file().operator_token, R"({"sub":"ana"})").json().at("sessions_ended");
  };
  EXPECT_EQ(erase_again(), 0) << "nothing lists the sessions any more";
  EXPECT_TRUE(eventually([&] {
    return cluster.operate("s1-m0", "/v1/matches/final/impressions").json().value("total", 0) == 1;
  }));
  EXPECT_TRUE(eventually([&] { return join_with(cluster, token).status == 201; }));
  EXPECT_EQ(erase_again(), 1);
}

TEST(SignIn, AProvidersKeysRotateAndOutliveAnOutageAndARestart) {
  const scratch_folder provider;
  const auto keys_file = provider.path() / "jwks.json";
  const provider_key first("first", "RS256");
  const provider_key second("second", "ES256");
  util::write_file(keys_file, key_set({first}));
  running_cluster cluster(
      {.sites = 1, .machines = 1, .sign_in = {.jwks_url = "file://" + keys_file.string(), .issuer = "idp"}});
  cluster.create_match("final");
  const json claims = claims_with({{"iss", "idp"}, {"aud", "touchline"}});
  ASSERT_TRUE(eventually([&] { return join_with(cluster, first.token(claims)).status == 201; }));
  EXPECT_THAT(join_with(cluster, second.token(claims)).body, HasSubstr("has no"));
  EXPECT_EQ(join_with(cluster, cluster.member_token()).status, 401);

  util::write_file(keys_file, key_set({second}));
  EXPECT_EQ(join_with(cluster, second.token(claims)).status, 201);
  EXPECT_EQ(join_with(cluster, first.token(claims)).status, 401);

  std::filesystem::remove(keys_file);
  cluster.restart("s0-m0");
  cluster.wait_until_healthy();
  EXPECT_EQ(join_with(cluster, second.token(claims)).status, 201);
  const answer unknown = join_with(cluster, first.token(claims));
  EXPECT_EQ(unknown.status, 503);
  EXPECT_THAT(unknown.body, HasSubstr("cannot fetch"));

  util::write_file(keys_file, key_set({}));
  EXPECT_TRUE(eventually([&] { return join_with(cluster, second.token(claims)).status == 401; }));
  std::filesystem::remove(keys_file);
  cluster.restart("s0-m0");
  cluster.wait_until_healthy();
  EXPECT_EQ(join_with(cluster, second.token(claims)).status, 503) << "the last key stays withdrawn";
}

TEST(SignIn, InitGivesRealHostsHttpsThatEveryCommandTrusts) {
  const scratch_folder folder;
  const std::string host = fmt::format("127.{}.{}.1", 1 + util::random_u64() % 199, util::random_u64() % 250);
  const auto init = [&](const std::string& name, std::vector<std::string> words) {
    words.insert(words.begin(), {"init", "--dir", folder.path() / name, "--port", "17300"});
    EXPECT_EQ(run_program(words).status, 0);
    return ctl::read_cluster_file(folder.path() / name).nodes;
  };
  const std::vector<std::string> named{"--origins", "o1,o2,o3", "--site", "london=a1"};
  EXPECT_EQ(init("named", named).front().url, "https://a1:17300");
  EXPECT_EQ(init("named", {"--add", "--site", "paris=b1"}).back().url, "https://b1:17300");
  EXPECT_TRUE(std::filesystem::exists(folder.path() / "named/keys/https-b1.pem"));
  EXPECT_EQ(init("proxied", {"--plain-http", "--origins", "o1,o2,o3", "--site", "london=a1"}).front().url,
            "http://a1:17300");

  init("made", {"--listen", "0.0.0.0", "--origins", fmt::format("{0},{0},{0}", host), "--site",
                fmt::format("london={0},{0}", host)});
  const std::string live = folder.path() / "moved";
  std::filesystem::rename(folder.path() / "made", live);
  const std::string settings = live + "/touchline.toml";
  util::write_file(settings, absl::StrReplaceAll(util::read_file(settings), {{"\"0.0.0.0\"", "\"\""}}));
  const ctl::child_process nodes(
      {program_with({"start", "--settings", settings, "--host", host}), folder.path() / "log"});
  ASSERT_TRUE(eventually([&] { return run_program({"status", "--cluster", live}).status == 0; }, 120000));
  const std::string edge = ctl::read_cluster_file(live).node("london-m0").url;
  EXPECT_THAT(edge, ::testing::StartsWith("https://"));
  EXPECT_NE(http("GET", absl::StrReplaceAll(edge, {{"https", "http"}}) + "/healthz").status, 200);

  const ctl::child_process feed(
      {program_with({"feed", "--cluster", live, "--match", "cup"}), folder.path() / "feed.log"});
  EXPECT_TRUE(eventually([&] {
    return run_program({"watch", "--cluster", live, "--match", "cup", "--segments", "1"}).status == 0;
  }));
  EXPECT_TRUE(eventually(
      [&] { return run_program({"impressions", "--cluster", live, "--match", "cup"}).status == 0; }));
  EXPECT_EQ(run_program({"drain", "--cluster", live, "london-m1"}).status, 0);
}

}  // namespace
}  // namespace touchline::testing
