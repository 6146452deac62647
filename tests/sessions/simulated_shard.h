// A fixture for particular histories of one session on the simulated cluster.
// Sites have one machine each, so a node is a site.
#pragma once

#include <gtest/gtest.h>

#include "sessions/model/quorum.h"
#include "sessions/sim_cluster.h"

namespace touchline::testing {

using sessions::outcome;
using sessions::preferences;
using counts = std::vector<std::uint64_t>;

constexpr match_id match = 1;
constexpr combination other_choice{1, 1, 1};

class simulated_shard : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_LT(world.run_until([&] { return cluster.settled(); }, 5000), 5000);
  }

  sessions::loop_sessions& at(node_id node) { return *cluster[node].edge; }
  node_id outsider() {
    return *std::ranges::find_if(cluster.edges(), [&](node_id id) { return !sessions::holds(replicas, id); });
  }

  template <class Result, class Start>
  Result await(Start start) {
    const auto result = std::make_shared<std::optional<Result>>();
    start([result](Result given) { result->emplace(std::move(given)); });
    world.run_until([&] { return result->has_value(); }, 4000);
    return result->value();
  }
  /// A request that has just reached the node.
  sessions::change_request request_at(node_id node, combination choice,
                                      std::optional<sessions::attempt_id> attempt = {}) {
    return {.choice = choice, .attempt = attempt, .arrived_ms = world[node].now_ms()};
  }
  sessions::preferences_result send(node_id node, const sessions::change_request& request) {
    return await<sessions::preferences_result>(
        [&](const auto& done) { at(node).change(viewer, request, done); });
  }
  std::optional<preferences> change(node_id node, combination choice = other_choice) {
    return if_confirmed(send(node, request_at(node, choice)));
  }
  std::optional<preferences> read(node_id node) {
    return if_confirmed(
        await<sessions::preferences_result>([&](const auto& done) { at(node).read(viewer, done); }));
  }
  outcome post(node_id node, impression seen) {
    return await<sessions::receipts_result>([&](const auto& done) { at(node).record(viewer, {seen}, done); })
        .status;
  }
  bool record(node_id node, impression seen) { return post(node, seen) == outcome::confirmed; }
  std::optional<preferences> leased(node_id node, sessions::lease_id lease) {
    return at(node).leased(lease, world[node].now_ms());
  }
  std::vector<segment_number> take_confirmed(node_id node, sessions::lease_id lease) {
    std::vector<segment_number> confirmed;
    at(node).take_confirmed(lease, confirmed);
    return confirmed;
  }
  /// As they stand once the lag that is allowed has passed.
  counts totals(node_id node) {
    const millis requested_ms = world[node].wall_ms();
    world.run_for(5000);
    const sessions::totals found = cluster[node].accounts().totals_of(match).value();
    EXPECT_GE(found.complete_as_of_ms, requested_ms);
    return found.by_sponsor;
  }
  /// What the first three replicas write, the other two do not hear of.
  void cut_off_last_two() { world.isolate({replicas[3], replicas[4]}); }
  void restart_edges() {
    for (const node_id node : cluster.edges()) {
      cluster.kill(node);
      cluster.start(node);
    }
    ASSERT_LT(world.run_until([&] { return cluster.settled(); }, 5000), 5000);
  }

  sim_cluster cluster{1, {.sites = 7, .limits = {.log_bytes = 4000, .close_after_ms = 20'000}}};
  fake_world& world = cluster.world;
  const sessions::node_set replicas = sessions::members_of(cluster.map().shards(0));
  const node_id home = replicas[0];
  session_claims viewer{.session = {0, 1, 2}, .match = match};

 private:
  static std::optional<preferences> if_confirmed(const sessions::preferences_result& result) {
    return result.status == outcome::confirmed ? std::optional(result.chosen) : std::nullopt;
  }
};

}  // namespace touchline::testing
