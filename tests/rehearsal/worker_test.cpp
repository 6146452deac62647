// A real worker and hub, with one viewer, against an edge that misbehaves as each test tells it to.
#include "rehearsal/load/worker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "rehearsal/coordinator/worker_server.h"
#include "rehearsal/scenario/scenario.h"
#include "rehearsal/small_cluster.h"
#include "support/scripted_edge.h"

namespace touchline::rehearsal {
namespace {

using ::testing::HasSubstr;
using touchline::testing::run_until;

wire::plan plan_for(std::uint32_t machines, std::string_view audience) {
  wire::plan plan;
  plan.set_scenario_text(fmt::format(R"(name = ""
seed = 1
duration_s = 60
network = {{ sites = 1, machines_per_site = {}, capacity = 1 }}
audience = {{ {} }})",
                                     machines, audience));
  plan.set_sites(1);
  plan.set_machines(machines);
  plan.set_density(1);
  plan.set_duration_s(60);
  plan.set_cost(1);
  plan.set_match("final");
  return plan;
}

struct Worker : ::testing::Test {
  /// Segment 0 is published, and the viewer comes at once. `misbehave` gets every request but the join.
  void settings(std::string_view habits, const testing::scripted_edge::script& misbehave,
                const std::string& token = "operator") {
    edge.answer = [this, misbehave](const http::request& request, http::response_handle response) {
      if (request.path.ends_with("/sessions")) {
        choice = util::json::parse(request.body);
        testing::admit(response, {edge.url()}, 0);
      } else {
        misbehave(request, response);
      }
    };
    registry.emplace(loop, 1, plan_for(1, fmt::format("viewers = [[0, 1]], {}", habits)), names, results);
    server.add(*registry);
    wire::update update;
    update.set_start_ms(loop.wall_ms() - 5000);
    registry->broadcast(update);
    update.mutable_segment()->set_published_ms(loop.wall_ms() + 60'000);  // so that it cannot be late
    update.mutable_segment()->set_base_digest(digest_of("video"));
    registry->broadcast(update);
    ctl::cluster_file file = names.file();
    file.operator_token = token;
    one_worker.emplace(loop, worker_options{fmt::format("http://127.0.0.1:{}", server.port()), file},
                       [this](const std::string& error) { failure = error; });
  }

  std::string first_finding(topic about) {
    const auto found = [&] { return std::ranges::find(results.notes(), about, &counters::note::about); };
    return run_until(loop, [&] { return found() != results.notes().end(); }) ? found()->text
                                                                             : "nothing was found";
  }

  io::loop loop;
  testing::scripted_edge edge{loop};
  name_table names{
      {.operator_token = "operator",
       .member_secret = "secret",
       .nodes = {{.name = "s0-m0", .site = "s0", .url = edge.url()}, {.role = ctl::process_role::origin}}},
      publishing::generate_catalogue({})};
  counters results;
  util::json choice;
  std::string failure;
  std::optional<worker_registry> registry;
  worker_server server{loop, "127.0.0.1:0", "operator"};
  std::optional<worker> one_worker;
};

TEST(Workers, ThatOfferDifferentMachinesOfOneSiteBringEachViewerOnce) {
  constexpr std::size_t viewers = 40;
  io::loop loop;
  testing::scripted_edge edge{loop};
  std::set<std::string> members;
  edge.answer = [&](const http::request& request, http::response_handle response) {
    if (request.path.ends_with("/sessions")) {
      members.emplace(request.bearer());
      testing::admit(response, {edge.url()}, 0);
    }
  };
  const name_table names({.operator_token = "operator",
                          .member_secret = "secret",
                          .nodes = {{.name = "s0-m0", .site = "s0", .url = edge.url()},
                                    {.name = "s0-m1", .site = "s0", .url = edge.url()},
                                    {.role = ctl::process_role::origin}}},
                         publishing::generate_catalogue({}));
  counters results;
  worker_server server(loop, "127.0.0.1:0", "operator");
  worker_registry registry(loop, 2, plan_for(2, fmt::format("viewers = [[0, {}]]", viewers)), names, results);
  wire::update update;
  update.set_start_ms(loop.wall_ms() - 5000);
  server.add(registry);
  registry.broadcast(update);
  const std::string url = fmt::format("http://127.0.0.1:{}", server.port());
  const worker one(loop, {url, names.file(), {"s0-m0"}}, [](const std::string&) {});
  const worker other(loop, {url, names.file(), {"s0-m1"}}, [](const std::string&) {});

  ASSERT_TRUE(run_until(loop, [&] { return registry.audience().viewers >= viewers; }));
  run_until(loop, [&] { return registry.audience().viewers > viewers; }, 500);
  EXPECT_EQ(registry.audience().viewers, viewers);
  EXPECT_EQ(members.size(), viewers);
}

TEST_F(Worker, CatchesAForgedProof) {
  settings("slow_share = 0", [&](const http::request& request, http::response_handle response) {
    util::json descriptor = util::json::parse(
        R"({"match":"final","segment":0,"time":0,"plain":true,"feed_seq":0,"score":{"home":0,"away":0},"events":[]})");
    choice["version"] = 0;
    const std::string box = util::dump({{"session", "S"}, {"segment", 0}, {"preferences", choice}});
    if (request.path.ends_with("/0.m4s")) {
      response.respond(
          {.body = testing::handmade_segment(box, util::dump(descriptor), std::string(64, '0'), "video")});
    }
  });
  EXPECT_THAT(first_finding(topic::bytes), HasSubstr("the proof"));
}

TEST_F(Worker, CatchesAConfirmationOfWhatWasNeverAcknowledged) {
  settings("slow_share = 0", [&](const http::request&, http::response_handle response) {
    loop.after(100, [response] { response.respond({.status = 204, .headers = "Touchline-Acked: 0\r\n"}); });
  });
  EXPECT_THAT(first_finding(topic::impressions), HasSubstr("never acknowledged"));
}

TEST_F(Worker, CatchesAVersionThatDoesNotRise) {
  settings("changes_per_hour = 36000", [](const http::request& request, http::response_handle response) {
    if (request.verb == http::method::put) {
      response.json(200, R"({"version":7})");
    }
  });
  EXPECT_THAT(first_finding(topic::preferences), HasSubstr("got version 7, after one was confirmed with 7"));
}

TEST_F(Worker, CatchesAPlaylistThatGoesBackwards) {
  settings("playlist_share = 1", [&](const http::request&, http::response_handle response) {
    response.respond({.body = edge.requests.size() == 2 ? "#EXTM3U\n0.m4s\n1.m4s\n" : "#EXTM3U\n0.m4s\n"});
  });
  EXPECT_THAT(first_finding(topic::sequence), HasSubstr("went back"));
}

TEST_F(Worker, CatchesAnAnswerThatWouldMakeAPlayerSkip) {
  settings("slow_share = 0", [](const http::request&, http::response_handle response) {
    response.problem(404, "no such segment");
  });
  EXPECT_THAT(first_finding(topic::sequence), HasSubstr("segment 0 got 404"));
}

TEST_F(Worker, IsTurnedAwayWithoutTheClustersKeys) {
  settings("slow_share = 0", {}, "another cluster's");
  ASSERT_TRUE(run_until(loop, [&] { return !failure.empty(); }));
  EXPECT_THAT(failure, HasSubstr("another cluster's keys"));
  EXPECT_EQ(registry->workers_at(wire::waiting), 0);
  EXPECT_TRUE(edge.requests.empty());
}

}  // namespace
}  // namespace touchline::rehearsal
