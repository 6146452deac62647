#include "origin/etcd/vote_keeper.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "http/http_server.h"

namespace touchline::origin {
namespace {

/// A member's name begins with the letter of its region.
class Votes : public ::testing::Test {
 protected:
  Votes() {
    for (const char* name : {"a0", "b1", "c2"}) {
      add(name);
    }
  }
  [[nodiscard]] wanted_members wanted() const { return members_in(map, "").value_or(wanted_members{}); }
  void add(const std::string& name) {
    cluster::node_entry& node = *map.add_nodes();
    node.set_name(name);
    node.set_role(cluster::origin);
    node.set_region(name.substr(0, 1));
    node.mutable_etcd_member()->set_name(name);
    node.mutable_etcd_member()->set_peer_url(name);
    listed.push_back({name, name, name, wanted().is_learner(name)});
    settle();
  }
  void remove(const std::string& name) {
    std::ranges::find(*map.mutable_nodes(), name, &cluster::node_entry::name)->set_state(cluster::removed);
    settle();
  }
  void settle() {
    steps = voters();
    for (int round = 0; round < 3; ++round) {
      const vote_changes changes = next_changes(wanted(), listed);
      if (changes.promoted) {
        std::ranges::find(listed, changes.promoted->id, &listed_member::id)->learner = false;
        steps += " " + voters();
      }
      if (changes.removed) {
        listed.erase(std::ranges::find(listed, changes.removed->id, &listed_member::id));
        steps += " " + voters();
      }
    }
  }
  [[nodiscard]] std::string voters() const {
    std::string names;
    for (const listed_member& member : listed) {
      names += member.learner ? "" : member.name;
    }
    return names;
  }
  /// Until `etcd`, which stands for every member, stops the loop.
  void keep_votes(io::loop& loop, const http::http_server& etcd) {
    for (cluster::node_entry& node : *map.mutable_nodes()) {
      node.mutable_etcd_member()->set_client_url("http://127.0.0.1:" + std::to_string(etcd.port()));
    }
    vote_keeper keeper(loop, {}, [] {});
    keeper.follow(wanted());
    util::timer limit(loop);
    limit.once(10'000, [&] { loop.stop(); });
    loop.run();
  }

  cluster::cluster_map map;
  std::vector<listed_member> listed;
  std::string steps;  // etcd's voters at each step of the last command
};

TEST_F(Votes, ASuccessorHasNoneUntilItsPredecessorIsRemoved) {
  add("a3");
  EXPECT_EQ(steps, "a0b1c2");
  remove("a0");
  EXPECT_EQ(voters(), "b1c2a3");
  EXPECT_TRUE(next_changes(wanted(), listed).settled);
}

TEST_F(Votes, NoRegionKeepsHalfBetweenThreeOriginsAndFive) {
  add("a3");
  add("b4");
  EXPECT_EQ(voters(), "a0b1c2a3b4");
  remove("b1");
  EXPECT_EQ(voters(), "a0c2b4");
}

TEST_F(Votes, KnownIssueNoRegionHasHalfBetweenTheTwoWritesThatMoveAVote) {
  add("a3");
  remove("a0");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(steps, "a0b1c2 b1c2a3"), "a0b1c2a3");
}

TEST_F(Votes, AStandbyGivesUpItsVoteStraightAfterTheRemovalThatMadeItOne) {
  add("a3");
  add("b4");
  std::ranges::find(*map.mutable_nodes(), "b1", &cluster::node_entry::name)->set_state(cluster::removed);
  io::loop loop;
  std::string calls;
  const http::http_server etcd(
      loop, {.listen = "127.0.0.1:0"}, [&](const http::request& request, const http::response_handle& reply) {
        const std::string id = util::json::parse(request.body).value("ID", "");
        if (id.empty() && !calls.empty()) {
          reply.problem(503, "only the first listing is answered");
          return;
        }
        calls += id.empty() ? "list" : " " + id;
        std::erase_if(listed, [&](const listed_member& member) { return member.id == id; });
        util::json answer;
        for (const listed_member& member : listed) {
          answer["members"].push_back(
              {{"ID", member.id}, {"name", member.name}, {"peerURLs", util::json::array({member.peer_url})}});
        }
        const std::string body = util::dump(answer);
        reply.respond({.content_type = "application/json", .body = body});
        if (listed.size() == 3) {
          loop.stop();
        }
      });
  keep_votes(loop, etcd);
  EXPECT_EQ(calls, "list b1 a3");
}

TEST_F(Votes, APredecessorKeepsItsOwnUntilItsSuccessorHasBeenPromoted) {
  add("a3");
  std::ranges::find(*map.mutable_nodes(), "a0", &cluster::node_entry::name)->set_state(cluster::removed);
  io::loop loop;
  std::string calls;
  const http::http_server etcd(
      loop, {.listen = "127.0.0.1:0"}, [&](const http::request& request, const http::response_handle& reply) {
        const std::string_view verb = request.path.substr(request.path.rfind('/') + 1);
        calls += std::string(verb) + " ";
        if (verb == "promote" && calls.find("promote") == calls.rfind("promote")) {
          reply.problem(400, "it has not caught up");
          return;
        }
        listed.back().learner &= verb != "promote";
        util::json answer{{"leader", "b1"}};
        for (const listed_member& member : listed) {
          answer["members"].push_back({{"ID", member.id},
                                       {"name", member.name},
                                       {"peerURLs", util::json::array({member.peer_url})},
                                       {"isLearner", member.learner}});
        }
        reply.json(200, util::dump(answer));
        if (verb == "remove") {
          loop.stop();
        }
      });
  keep_votes(loop, etcd);
  EXPECT_EQ(calls, "list status promote list status promote remove ");
}

}  // namespace
}  // namespace touchline::origin
