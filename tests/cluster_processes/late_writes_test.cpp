// Requests that run late on real processes, and the bill that they must not change.
#include <gmock/gmock.h>

#include <csignal>
#include <future>

#include "cluster_processes/watched_match.h"
#include "support/parts.h"
#include "support/program.h"

namespace touchline::testing {
namespace {

using ::testing::HasSubstr;
using namespace std::chrono_literals;

constexpr std::string_view totals_path = "/v1/matches/final/impressions";

std::string numbered(std::string_view choice, const util::json& attempt) {
  util::json body = util::json::parse(choice);
  body.update({{"sender", "phone"}, {"attempt", attempt}});
  return body.dump();
}

answer change(const watched_match& match, const std::string& edge, std::string_view body) {
  return put_preferences(match.url_at(edge), body);
}

/// A repeat finds the match gone if the first try deleted it and answered too late.
::testing::AssertionResult deleted(const answer& got) {
  return ::testing::AssertionResult(got.status == 204 || (got.status == 404 && got.repeated)) << got.status;
}

util::json totals_at(const watched_match& match, const std::string& node, const std::string& query = "") {
  return match.cluster.operate(node, std::string(totals_path) + query).json();
}

void restart_everything_without_the_edges_disks(watched_match& match) {
  const std::vector<ctl::node_record> nodes = match.cluster.file().nodes;
  for (const ctl::node_record& node : nodes) {
    match.cluster.kill(node.name);
    if (node.role == ctl::process_role::edge) {
      std::filesystem::remove_all(node.data_dir);
    }
  }
  for (const ctl::node_record& node : nodes) {
    match.cluster.restart(node.name);
  }
}

TEST(late_writes, a_change_or_a_delete_that_lay_in_a_frozen_edge_is_dropped) {
  watched_match match(3, 1);
  match.cluster.signal("s0-m0", SIGSTOP);
  EXPECT_EQ(http("PUT", match.url_at("s0-m0") + "/preferences", {}, usual_choice, {}, 300).status, 0);
  // These two clients stay connected, as a proxy would.
  auto put = std::async([&] { return match.ask("s0-m0", "PUT", "/preferences", usual_choice); });
  auto leave = std::async([&] { return match.ask("s0-m0", "DELETE", ""); });
  std::this_thread::sleep_for(1s);
  EXPECT_EQ(change(match, "s1-m0", usual_choice).status, 200);
  EXPECT_EQ(change(match, "s1-m0", other_choice).status, 200);
  match.cluster.signal("s0-m0", SIGCONT);
  EXPECT_EQ(put.get().status, 503);
  EXPECT_EQ(leave.get().status, 503);
  match.cluster.wait_until_healthy();
  EXPECT_EQ(match.sponsor_at("s0-m0"), "kestrel");
}

TEST(late_writes, a_change_that_waited_in_a_proxy_never_replaces_a_later_one) {
  const watched_match match(3, 1);
  ASSERT_EQ(change(match, "s0-m0", other_choice).status, 200);
  const answer first_half = match.ask("s1-m0", "PUT", "/preferences", usual_choice);
  ASSERT_EQ(first_half.status, 307);
  EXPECT_EQ(match.sponsor_at("s2-m0"), "kestrel");

  const std::string second_half = "/" + first_half.headers.at("Location");
  const answer later = change(match, "s0-m0", other_choice);
  EXPECT_LT(match.ask("s1-m0", "PUT", second_half, usual_choice).json()["version"], later.json()["version"]);
  EXPECT_EQ(match.sponsor_at("s2-m0"), "kestrel");
  const answer another = match.ask("s1-m0", "PUT", second_half, other_choice);
  ASSERT_EQ(another.status, 307) << "a version is reserved for one choice";
  EXPECT_GT(match.ask("s1-m0", "PUT", "/" + another.headers.at("Location"), other_choice).json()["version"],
            later.json()["version"]);
}

struct operator_write {
  std::string verb;
  std::string path;
  std::string body;
};

/// To an origin, the copy that a proxy has held looks just like a new request.
void expect_no_undoing(const running_cluster& cluster, const operator_write& held,
                       const operator_write& later) {
  SCOPED_TRACE(held.path);
  const auto send = [&](const operator_write& write, const std::string& path) {
    answer got;
    eventually([&] {
      got = http(write.verb, cluster.url("origin0") + path, cluster.file().operator_token, write.body);
      return got.status != 503;
    });
    return got;
  };
  const auto confirm = [&](const operator_write& write) {
    return cluster.overwrite(write.verb, write.path, cluster.file().operator_token, write.body).status / 100;
  };
  ASSERT_EQ(confirm(held), 2);
  ASSERT_EQ(confirm(later), 2);
  const answer first_half = send(held, held.path);
  ASSERT_EQ(first_half.status, 307);
  EXPECT_EQ(send(later, later.path).status / 100, 2) << "it still stands, so it is not redirected";
  EXPECT_EQ(send(held, redirected(held.path, first_half)).status, 409);
  EXPECT_EQ(send(held, held.path + "?after=soon").status, 400);
  EXPECT_EQ(confirm(held), 2);
}

TEST(late_writes, an_operators_change_that_waited_in_a_proxy_never_undoes_a_later_one) {
  running_cluster cluster(3, 1);
  cluster.create_match("final");
  const std::string zest = "/v1/matches/final/sponsors/zest";
  const std::string delay = "/v1/matches/final/delay";
  const std::string logo =
      R"(<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 2 2"><rect width="2" height="2"/></svg>)";
  const std::string bob = R"({"sub":"bob"})";
  expect_no_undoing(cluster, {"PUT", zest, "{}"}, {"DELETE", zest});
  expect_no_undoing(cluster, {"PUT", zest + "/logo", logo}, {"DELETE", zest + "/logo"});
  expect_no_undoing(cluster, {"PUT", delay, R"({"delay_ms":1})"}, {"PUT", delay, R"({"delay_ms":9000})"});
  expect_no_undoing(cluster, {"POST", "/v1/cluster/members/restore", bob},
                    {"POST", "/v1/cluster/members/revoke", bob});
  expect_no_undoing(cluster, {"POST", "/v1/cluster/machines/s2-m0/drain"},
                    {"POST", "/v1/cluster/machines/s2-m0/undrain"});
}

TEST(late_writes, the_deletion_of_a_match_whose_name_was_used_before_says_what_it_follows) {
  running_cluster cluster(1, 1);
  const auto play = [&] {
    cluster.create_match("final");
    cluster.end_match("final");
  };
  const std::string deletion = "/v1/matches/final?force=true";
  play();
  ASSERT_TRUE(deleted(cluster.ask_origins("DELETE", deletion, cluster.file().operator_token)));
  play();
  EXPECT_TRUE(eventually([&] {
    return http("DELETE", cluster.url("origin0") + deletion, cluster.file().operator_token).status == 307;
  }));
  ASSERT_TRUE(deleted(cluster.overwrite("DELETE", deletion, cluster.file().operator_token)));
  play();
  EXPECT_EQ(run_program({"delete", "final", "--force", "--cluster", cluster.dir()}).status, 0);
}

TEST(late_writes, a_creation_or_an_end_that_waited_in_a_proxy_leaves_a_later_use_of_the_name_alone) {
  running_cluster cluster(1, 1);
  const std::string match = "/v1/matches/final";
  const auto create = [&](const std::string& target) {
    return cluster.ask_origins("PUT", target, cluster.file().operator_token, small_catalogue);
  };
  const auto end = [&](const std::string& target) {
    return cluster.ask_origins("POST", target, cluster.file().publisher_token);
  };
  const auto erase = [&] {
    return deleted(cluster.overwrite("DELETE", match + "?force=true", cluster.file().operator_token));
  };
  const std::string old_time = fmt::format("Touchline-Time: {}\r\n", wall_ms());
  const auto put_old = [&](const std::string& target, const std::string& headers) {
    return cluster.ask_origins("PUT", target, cluster.file().publisher_token, first_parts(2),
                               old_time + headers);
  };
  ASSERT_EQ(create(match).status / 100, 2);
  ASSERT_EQ(end(match + "/end").status, 200);
  ASSERT_TRUE(erase());

  const answer creation = create(match);
  ASSERT_EQ(creation.status, 307);
  ASSERT_EQ(create(redirected(match, creation)).status / 100, 2);
  const answer ending = end(match + "/end");
  ASSERT_EQ(ending.status, 307);
  const std::string segment = match + "/segments/0";
  EXPECT_EQ(put_old(segment, "").status, 307);
  const answer in_parts = put_old(segment, "Touchline-Parts: 2\r\n");
  ASSERT_EQ(in_parts.status, 307);
  EXPECT_EQ(put_old(redirected(segment, in_parts), "Touchline-Parts: 2\r\n").status / 100, 2)
      << "it is still live";
  ASSERT_EQ(end(redirected(match + "/end", ending)).status, 200);
  ASSERT_TRUE(erase());

  EXPECT_EQ(create(redirected(match, creation)).status, 409);
  EXPECT_EQ(run_program({"feed", "--cluster", cluster.dir(), "--match", "final", "--duration", "2"}).status,
            0);
  ASSERT_TRUE(erase()) << "`feed` has created and ended it";
}

TEST(late_writes, a_numbered_attempt_never_replaces_a_later_one) {
  const watched_match match(3, 1);
  EXPECT_EQ(match.ask("s1-m0", "PUT", "/preferences", numbered(other_choice, 2)).status, 200);
  EXPECT_EQ(change(match, "s0-m0", numbered(usual_choice, 1)).status, 409);
  EXPECT_EQ(match.sponsor_at("s2-m0"), "kestrel");
  for (const util::json& malformed :
       {util::json(-1), util::json("3"), util::json(1ULL << 32), util::json()}) {
    EXPECT_EQ(change(match, "s0-m0", numbered(usual_choice, malformed)).status, 400) << malformed;
  }
}

TEST(the_bill, is_stored_once_and_outlives_a_frozen_edges_receipt_and_every_disk) {
  watched_match match(
      {.sites = 3, .machines = 1, .capacity = 100, .steppable_clocks = true, .step_hold_ms = 0});
  match.cluster.end_match("final");
  ASSERT_EQ(match.ask("s0-m0", "GET", "/1.m4s?ack=" + match.receipt(1)).status, 200);
  match.cluster.signal("s0-m0", SIGSTOP);
  for (const std::string origin : {"origin0", "origin1", "origin2"}) {
    match.cluster.step_clock(origin, 2 * 3'600'000);
  }
  util::json bill;
  ASSERT_TRUE(eventually([&] { return (bill = totals_at(match, "origin0"))["final"] == true; })) << bill;
  const auto expect_the_same_bill = [&] {
    for (const std::string node : {"origin1", "s0-m0", "s1-m0"}) {
      util::json shown;
      EXPECT_TRUE(eventually([&] { return (shown = totals_at(match, node))["final"] == true; })) << shown;
      EXPECT_EQ(shown["sponsors"], bill["sponsors"]) << node;
    }
  };
  match.cluster.signal("s0-m0", SIGCONT);
  std::this_thread::sleep_for(3s);
  expect_the_same_bill();
  EXPECT_EQ(match.acknowledge("s0-m0", 2), 410);

  restart_everything_without_the_edges_disks(match);
  expect_the_same_bill();
}

TEST(the_bill, agrees_by_sponsor_stretch_and_session_when_an_unconfirmed_receipt_comes_back) {
  watched_match match(
      {.sites = 3, .machines = 1, .capacity = 100, .steppable_clocks = true, .step_hold_ms = 0});
  ASSERT_EQ(match.acknowledge("s0-m0", 1), 200);
  match.cluster.end_match("final");
  match.limit_files("s1-m0", 1);
  match.limit_files("s2-m0", 1);
  ASSERT_EQ(match.acknowledge("s0-m0", 2), 503);  // only s0-m0 has stored it
  for (const std::string edge : {"s0-m0", "s1-m0", "s2-m0"}) {
    match.cluster.kill(edge);
  }
  const std::filesystem::path disk_aside = match.data_of("s0-m0").string() + ".aside";
  std::filesystem::rename(match.data_of("s0-m0"), disk_aside);
  for (const std::string edge : {"s0-m0", "s1-m0", "s2-m0"}) {
    match.cluster.restart(edge);
  }
  match.cluster.wait_until_healthy();
  match.cluster.kill("s0-m0");
  std::filesystem::remove_all(match.data_of("s0-m0"));
  std::filesystem::rename(disk_aside, match.data_of("s0-m0"));
  for (const std::string origin : {"origin0", "origin1", "origin2"}) {
    match.cluster.step_clock(origin, 2 * 3'600'000);
  }
  const auto final_bill = [&](const std::string& node, const std::string& query) {
    util::json bill;
    EXPECT_TRUE(eventually([&] { return (bill = totals_at(match, node, query))["final"] == true; })) << bill;
    return bill;
  };
  ASSERT_EQ(final_bill("origin0", "")["total"], 2);

  match.cluster.restart("s0-m0");
  match.cluster.wait_until_healthy();
  const util::json runs = util::json::parse(R"([{"first": 0, "last": 1, "sponsor": "aurora"}])");
  for (const std::string node : {"origin1", "s0-m0", "s1-m0"}) {
    EXPECT_EQ(final_bill(node, "")["total"], 2) << node;
    EXPECT_EQ(final_bill(node, "?by=stretch")["stretches"][0]["total"], 2) << node;
    util::json session = final_bill(node, "?by=session")["sessions"][0];
    EXPECT_EQ(session["runs"], runs) << node;
    EXPECT_EQ(totals_at(match, node, "/" + session.value("session", ""))["runs"], runs) << node;
  }

  restart_everything_without_the_edges_disks(match);
  EXPECT_EQ(final_bill("origin0", "")["total"], 2);
  util::json rest;
  EXPECT_TRUE(eventually(
      [&] { return (rest = totals_at(match, "origin0", "?by=session&partial=true")).contains("sessions"); }));
  EXPECT_EQ(rest["final"], false);
  EXPECT_EQ(totals_at(match, "origin0", "?by=session")["status"], 503);
}

TEST(the_bill, has_all_its_details_again_when_a_backup_is_restored_on_empty_disks) {
  watched_match match(
      {.sites = 1, .machines = 1, .capacity = 100, .steppable_clocks = true, .step_hold_ms = 0});
  match.cluster.end_match("final");
  for (const std::string& origin : match.cluster.file().names(ctl::process_role::origin)) {
    match.cluster.step_clock(origin, 2 * 3'600'000);
  }
  const auto details = [&] {
    util::json all;
    for (const std::string by : {"stretch", "session", "viewer&sponsor=aurora"}) {
      util::json bill;
      EXPECT_TRUE(eventually([&] {
        return (bill = totals_at(match, "origin0", "?by=" + by))["final"] == true;
      })) << bill;
      for (util::json& session : bill["sessions"]) {
        session.erase("member");  // a restore with no list of erasures names nobody
      }
      all.push_back({bill["stretches"], bill["sessions"]});
    }
    return all;
  };
  const util::json before = details();
  ASSERT_EQ(before[2][1][0]["impressions"].dump(), "[1]");
  const std::string folder = match.cluster.dir() / "backup";
  ASSERT_EQ(run_program({"backup", "--cluster", match.cluster.dir(), folder}).status, 0);
  const std::vector<ctl::node_record> nodes = match.cluster.file().nodes;
  for (const ctl::node_record& node : nodes) {
    match.cluster.kill(node.name);
    std::filesystem::remove_all(node.data_dir);
  }
  ASSERT_EQ(run_program({"restore", "--settings", match.cluster.file().settings_file, folder}).status, 0);
  for (const ctl::node_record& node : nodes) {
    match.cluster.restart(node.name);
  }
  match.cluster.wait_until_healthy();
  EXPECT_EQ(details(), before);
}

TEST(the_bill, is_written_again_if_its_origin_dies_before_it_is_stored) {
  watched_match match(
      {.sites = 3, .machines = 1, .capacity = 100, .steppable_clocks = true, .step_hold_ms = 0});
  match.cluster.end_match("final");
  ASSERT_EQ(match.total_at("origin0"), 1);
  std::this_thread::sleep_for(1s);  // for the third replica's flush
  const std::array origins{"origin0", "origin1", "origin2"};
  match.limit_files("s1-m0", 8000);
  match.limit_files("s2-m0", 8000);
  for (const std::string origin : origins) {
    match.cluster.step_clock(origin, 2 * 3'600'000);
  }
  ASSERT_TRUE(
      eventually([&] { return metric(match.cluster, "s1-m0", "touchline_ledger_disk_behind") == 1; }));
  EXPECT_NE(totals_at(match, "origin0")["final"], true);
  for (const std::string origin : origins) {
    match.cluster.kill(origin);
  }
  match.limit_files("s1-m0", RLIM_INFINITY);
  match.limit_files("s2-m0", RLIM_INFINITY);
  for (const std::string origin : origins) {
    match.cluster.restart(origin);
  }
  util::json bill;
  ASSERT_TRUE(
      eventually([&] { return (bill = totals_at(match, "s0-m0", "?by=stretch"))["final"] == true; }, 90'000))
      << bill;
  EXPECT_EQ(bill["total"], 1);
}

TEST(the_bill, gives_a_stretch_the_minute_at_which_it_was_played) {
  running_cluster cluster(3, 1);
  cluster.create_match("final");
  const millis kickoff_ms = wall_ms() - 151 * 6000;
  for (segment_number number = 0; number <= 150; ++number) {
    cluster.publish_segment("final", number, "video", kickoff_ms + number * 6000);
  }
  const std::string url = cluster.join("s0-m0", "final").at("urls").at(0);
  const std::string receipt = receipt_in(http("GET", url + "/150.m4s").body);
  ASSERT_EQ(http("POST", url + "/acks", "", util::dump({{"receipts", {receipt}}})).status, 200);
  for (const std::string node : {"origin0", "s1-m0"}) {
    EXPECT_TRUE(eventually([&] {
      util::json bill = cluster.operate(node, std::string(totals_path) + "?by=stretch").json();
      return bill["stretches"][1]["from_ms"] == 900'000;
    })) << node;
  }
  EXPECT_THAT(
      run_program({"impressions", "final", "--cluster", cluster.dir(), "--by", "stretch", "--format", "csv"})
          .output,
      HasSubstr("150,299,15,aurora,1"));
}

TEST(the_bill, is_exported_by_session_and_says_so_when_every_copy_of_a_shard_is_lost) {
  watched_match match(3, 1);
  ASSERT_EQ(match.acknowledge("s0-m0", 1), 200);
  ASSERT_EQ(match.total_at("origin0"), 2);
  const auto impressions = [&](std::vector<std::string> words) {
    words.insert(words.begin(), {"impressions", "final", "--cluster", match.cluster.dir()});
    return run_program(words).output;
  };
  EXPECT_THAT(impressions({"--format", "bill"}),
              ::testing::MatchesRegex(
                  "sponsor,impressions,match,complete_as_of,final\r\naurora,2,final,.{19}Z,false\r\n"));
  EXPECT_THAT(
      impressions({"--by", "session"}),
      ::testing::MatchesRegex("session,[a-z_,]+\r\n[0-9a-f]{32},0,1,aurora,2,final,.{19}Z,false\r\n"));

  const std::array edges{"s0-m0", "s1-m0", "s2-m0"};
  for (const std::string edge : edges) {
    match.cluster.kill(edge);
    std::filesystem::remove_all(match.data_of(edge));
  }
  for (const std::string edge : edges) {
    match.cluster.restart(edge);
  }
  for (const std::string node : {"origin0", "s1-m0"}) {
    EXPECT_TRUE(eventually([&] {
      return totals_at(match, node).dump().find("At least 2") != std::string::npos;
    })) << totals_at(match, node);
  }
  EXPECT_TRUE(
      eventually([&] { return metric(match.cluster, "origin0", "touchline_impressions_lost") == 2; }));
  EXPECT_TRUE(eventually([&] { return match.logged("origin0", "impressions were lost"); }));
  EXPECT_EQ(totals_at(match, "origin0", "?partial=true")["lost_at_least"], 2);
  EXPECT_THAT(impressions({"--partial"}), HasSubstr("at least 2 impressions were lost"));
}

TEST(the_bill, is_not_shown_too_low_when_the_origins_restart_too) {
  watched_match match(3, 1);
  ASSERT_EQ(match.total_at("origin0"), 1);
  std::this_thread::sleep_for(5s);  // origins save the count every 2 s
  restart_everything_without_the_edges_disks(match);
  EXPECT_TRUE(eventually([&] {
    const util::json shown = totals_at(match, "origin0");
    EXPECT_FALSE(shown.contains("total")) << shown;
    return shown.dump().find("At least 1") != std::string::npos;
  }));
}

}  // namespace
}  // namespace touchline::testing
