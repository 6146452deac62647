// What placement costs other machines, in calm and in trouble.
#include <set>

#include "placement/match_day.h"
#include "util/metrics.h"

namespace touchline::testing {
namespace {

using placement_budget = seeded_test;
INSTANTIATE_TEST_SUITE_P(placement, placement_budget, ::testing::Range<std::uint64_t>(1, 4));

/// Counts placement's messages from now on, and loses those of any channel that it is told to.
struct wiretap {
  explicit wiretap(simulated_sites& sites) : count(sites.count()), peers(count) {
    sites.world.filter = [this](node_id from, node_id to, rpc::channel on, std::string_view /*bytes*/) {
      if (on == rpc::channel::placement) {
        ++messages;
        peers[from].insert(to);
        peers[to].insert(from);
      }
      return on != lost;
    };
  }

  [[nodiscard]] double per_edge_second(double seconds) const { return messages / count / seconds; }
  [[nodiscard]] std::size_t most_links() const {
    return std::ranges::max(peers, {}, &std::set<node_id>::size).size();
  }

  node_id count;
  double messages = 0;
  std::vector<std::set<node_id>> peers;
  std::optional<rpc::channel> lost;
};

void reconnect_everyone(match_day& day) {
  for (auto& who : day.audience.viewers) {
    day.audience.disconnect(who);
  }
}

/// The fallbacks of the lost sites have more than their capacity, and others have room.
void overfill_fallbacks(match_day& day) {
  day.kill_site(0);
  day.kill_site(1);
}

TEST_P(placement_budget, an_estimate_of_the_link_stops_joins_and_moves_nobody) {
  match_day day({.sites = 8, .capacity = 400, .seed = GetParam()});
  day.fill(100);
  for (node_id id = 0; id < day.sites.count(); id += 2) {
    day.sites[id].link_guess = 10;
  }
  reconnect_everyone(day);
  day.run_s(10);
  EXPECT_EQ(day.audience.seen.moves, 0);
  const std::uint32_t before = day.sites[0].viewer_count();
  day.audience.join(0, 30, 1000);
  day.run_s(2);
  EXPECT_EQ(day.audience.seen.joins_refused, 0);
  EXPECT_LE(day.sites[0].viewer_count(), before);
}

TEST_P(placement_budget, searches_that_nobody_answers_stay_within_it) {
  match_day day({.sites = 12, .machines = 5, .capacity = 130, .seed = GetParam()});
  day.fill(100);
  wiretap tap(day.sites);
  tap.lost = rpc::channel::placement;
  day.sites.kill(day.sites.origin());
  overfill_fallbacks(day);
  day.run_s(20);
  RecordProperty("messages", std::to_string(tap.per_edge_second(20)));
  EXPECT_LT(tap.per_edge_second(20), 20);
  EXPECT_EQ(day.served(), 6000);
}

TEST_P(placement_budget, lost_sites_viewers_are_spread_and_released_in_batches) {
  match_day day({.sites = 12, .machines = 5, .capacity = 650, .seed = GetParam()});
  day.fill(500);
  const wiretap tap(day.sites);
  overfill_fallbacks(day);
  day.run_s(10);
  RecordProperty("messages", std::to_string(tap.messages));
  RecordProperty("moves", std::to_string(day.audience.seen.moves));
  EXPECT_LE(day.fullest_machine(), 650);
  EXPECT_LT(tap.messages, 5000) << "that is one for each displaced viewer";
}

TEST_P(placement_budget, a_surge_fills_every_site_over_a_few_links_to_other_sites) {
  match_day day({.sites = 20, .machines = 10, .capacity = 30, .seed = GetParam()});
  const wiretap tap(day.sites);
  // Sixty a second for each edge, and twice as many as fit in the sites that they come to.
  for (site_id site = 0; site < 20; site += 2) {
    day.audience.join(site, 570, 950);
  }
  day.run_s(4);
  RecordProperty("links", std::to_string(tap.most_links()));
  EXPECT_EQ(day.audience.seen.joins_refused, 0);
  EXPECT_LE(tap.most_links(), 9 + 2);
}

TEST_P(placement_budget, joins_that_outrun_their_budget_stay_where_they_came) {
  match_day day({.sites = 1, .machines = 10, .capacity = 2000, .seed = GetParam()});
  const wiretap tap(day.sites);
  day.audience.join(0, 16'000, 4000);
  day.run_s(5);
  RecordProperty("messages", std::to_string(tap.messages));
  EXPECT_EQ(day.audience.seen.joins_refused, 0);
  EXPECT_LT(tap.messages, 16'000);
  EXPECT_LT(day.fullest_machine(), 1700);
}

TEST_P(placement_budget, nobody_is_moved_while_most_links_seem_full) {
  match_day day({.sites = 12, .capacity = 130, .seed = GetParam()});
  day.fill(100);
  const auto guess_in_eight_sites = [&day](bool full) {
    for (node_id id = 4 * 3; id < day.sites.count(); ++id) {
      day.sites[id].own_link_room = full ? -90 : 0;
      day.sites[id].link_guess = full ? std::optional(10U) : std::nullopt;
    }
  };
  guess_in_eight_sites(true);
  day.run_s(2);
  overfill_fallbacks(day);
  day.run_s(10);
  EXPECT_EQ(day.audience.seen.moves, 0);
  EXPECT_EQ(day.served(), 3600);
  guess_in_eight_sites(false);
  day.run_s(6);
  EXPECT_LE(day.fullest_machine(), 130);
}

TEST_P(placement_budget, edges_in_panic_ask_for_nothing_and_serve_viewers_and_joins_in_place) {
  match_day day({.sites = 12, .capacity = 130, .seed = GetParam()});
  day.fill(100);
  util::set_tunables("panic_gap_ms=0");
  day.run_s(1);
  const auto& asks = util::counter("touchline_placement_asks_total", "");
  const double asks_before = asks.Value();
  day.audience.join(2, 30, 1000);
  day.run_s(2);
  overfill_fallbacks(day);
  day.run_s(10);
  util::set_tunables("panic_gap_ms=400");
  EXPECT_EQ(asks.Value(), asks_before);
  EXPECT_EQ(day.audience.seen.moves, 0);
  EXPECT_EQ(day.served(), 3630);
  day.run_s(10);
  EXPECT_LE(day.fullest_machine(), 130);
}

TEST_P(placement_budget, a_place_is_released_although_a_thaw_makes_its_viewer_seem_to_be_back) {
  match_day day({.seed = GetParam()});
  day.fill(50);
  day.sites.world[0].pause();
  day.run_s(8);
  for (auto& [session, place] : day.sites[0].places) {
    place.requested_ms = day.sites.world.now_ms();  // by the requests that lay unread
  }
  day.sites.world[0].resume();
  day.run_s(8);
  EXPECT_EQ(day.sites[0].viewer_count(), 0);
}

}  // namespace
}  // namespace touchline::testing
