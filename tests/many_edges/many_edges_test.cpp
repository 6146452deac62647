// Edges that are short of packets ride out faults, and trouble makes no work that lasts.
// docs/contributing.md says how to play other sizes, faults and seeds.
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <iostream>
#include <set>

#include "many_edges/story.h"
#include "support/seeds.h"

namespace touchline::testing {
namespace {

/// TOUCHLINE_STORY, such as "sites=40 viewers=100 faults=cut,sites", changes a test's story.
std::string changes_to_story() {
  const char* text = std::getenv("TOUCHLINE_STORY");  // NOLINT(concurrency-mt-unsafe): there is one thread
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  return text != nullptr ? text : "sites=6 machines=2 viewers=12 packets=600";
#else
  return text != nullptr ? text : "";
#endif
}

void change(story& told, const std::string& name, const std::string& value) {
  const std::map<std::string, std::function<void()>> changes{
      {"sites", [&] { told.shape.sites = std::stoul(value); }},
      {"machines", [&] { told.shape.machines = std::stoul(value); }},
      {"viewers", [&] { told.viewers = std::stoul(value); }},
      {"packets", [&] { told.shape.packets_per_s = std::stod(value); }},
      {"https", [&] { told.shape.https = value == "1"; }},
      {"stock", [&] { told.stock_share = std::stod(value); }},
      {"starved", [&] { told.starved_throughout = value == "1"; }},
      {"faults", [&] { told.faults = absl::StrSplit(value, ','); }},
      {"row", [&] { told.row_s = std::stoul(value); }}};
  ASSERT_TRUE(changes.contains(name)) << "a story has no " << name;
  changes.at(name)();
}

void expect_goal(const goal& judged, bool is_known_issue) {
  SCOPED_TRACE(judged.name);
  if (is_known_issue) {
    EXPECT_NONFATAL_FAILURE(EXPECT_LE(judged.worst, judged.allowed), "");
  } else {
    EXPECT_LE(judged.worst, judged.allowed);
  }
}

/// The goals are asserted of a test's own story and first seed. Any other only shows which it misses, and
/// must still give no wrong answer.
void expect_goals(story told, const std::set<std::string>& known_issues) {
  const std::string changes = changes_to_story();
  for (const absl::string_view each : absl::StrSplit(changes, ' ', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> setting = absl::StrSplit(each, '=');
    change(told, setting.first, setting.second);
  }
  told.shape.capacity = told.viewers * 5 / 4;
  for (const std::uint64_t seed : seeds(1)) {
    told.shape.seed = seed;
    const verdict found = play(told, std::cout);
    EXPECT_THAT(found.wrong, ::testing::IsEmpty()) << "seed " << seed;
    for (const goal& each : found.goals) {
      std::cout << fmt::format("seed {} {:6} {}: {:.2f}, and at most {} is allowed\n", seed,
                               each.met() ? "meets" : "MISSES", each.name, each.worst, each.allowed);
      if (changes.empty() && seed == 1) {
        expect_goal(each, known_issues.contains(each.name));
      }
    }
  }
}

constexpr network_shape two_hundred{.sites = 20, .machines = 10, .packets_per_s = 650};
constexpr network_shape two_dozen{.sites = 8, .machines = 3, .packets_per_s = 1800};

TEST(many_edges, two_hundred_do_constant_work) {
  expect_goals({.shape = two_hundred, .viewers = 30, .faults = {"stop"}},
               {"rise of messages a minute later"});
}

TEST(many_edges, full_ones_ride_out_stops_and_a_crowd) {
  expect_goals({.shape = two_dozen, .viewers = 250, .faults = {"stop", "double"}},
               {"rise of messages in a fault", "seconds until on time"});
}

TEST(many_edges, viewers_come_back_after_a_cut_between_nodes) {
  expect_goals({.shape = two_dozen, .viewers = 250, .faults = {"cut"}},
               {"rise of messages in a fault", "seconds until on time", "rise of messages a minute later"});
}

}  // namespace
}  // namespace touchline::testing
