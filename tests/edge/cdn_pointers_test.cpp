// Which of several CDNs a viewer is pointed to.
#include "edge/cdn/cdn_pointers.h"

#include <gtest/gtest.h>

#include "support/fake_world.h"

namespace touchline::edge {
namespace {

struct several_cdns : ::testing::Test {
  several_cdns() {
    for (const cdn_index each : {0, 1, 2, 3}) {
      cdns.set_working(each, true);
    }
  }
  [[nodiscard]] std::vector<cdn_index> choices() const {
    std::vector<cdn_index> all(6000);
    std::ranges::generate(all,
                          [this, random = 0U]() mutable { return cdns.cdn_for({.random = ++random}, {}); });
    return all;
  }
  /// As the edge answers a request for that picture, or with `sound` for its sound.
  std::optional<cdn_index> ask(cdn_use use, segment_number number, bool sound = false) {
    const track_segment wanted{number, sound ? track_id{1} : track_id{0}};
    if (cdns.pass_over_failed(session, viewer, use, wanted, sound) == cdn_use::failed) {
      return std::nullopt;
    }
    viewer.pointed(sound) = {wanted, cdns.cdn_for(session, viewer)};
    return cdns.cdn_for(session, viewer);
  }

  testing::fake_world world{1};
  cluster::cluster_clock time{world[0]};
  cdn_pointers cdns{world[0],
                    time,
                    {{.url = "http://a", .weight = 3},
                     {.url = "http://b", .weight = 2},
                     {.url = "http://c", .weight = 1},
                     {.url = "http://d", .weight = 0}},
                    [] { return "secret"; }};
  session_id session{.random = 7};
  cdn_state viewer;
};

TEST_F(several_cdns, share_the_sessions_by_weight) {
  const std::vector<cdn_index> all = choices();
  EXPECT_NEAR(std::ranges::count(all, 0), 3000, 120);
  EXPECT_NEAR(std::ranges::count(all, 1), 2000, 120);
  EXPECT_NEAR(std::ranges::count(all, 2), 1000, 120);
  EXPECT_EQ(std::ranges::count(all, 3), 0);
}

TEST_F(several_cdns, when_one_fails_only_its_sessions_move_and_they_go_back) {
  const std::vector<cdn_index> before = choices();
  cdns.set_working(0, false);
  const std::vector<cdn_index> during = choices();
  for (std::size_t each = 0; each < before.size(); ++each) {
    ASSERT_EQ(during[each] == before[each], before[each] != 0);
  }
  EXPECT_NEAR(std::ranges::count(during, 1), 4000, 120);
  cdns.set_working(0, true);
  EXPECT_EQ(choices(), before);
}

TEST_F(several_cdns, one_of_no_weight_takes_everyone_once_the_others_have_failed) {
  for (const cdn_index each : {0, 1, 2}) {
    cdns.set_working(each, false);
  }
  EXPECT_EQ(std::ranges::count(choices(), 3), 6000);
}

TEST_F(several_cdns, a_stock_player_that_asks_again_goes_to_another_for_thirty_seconds) {
  const auto usual = ask(cdn_use::by_url, 5);
  const auto other = ask(cdn_use::by_url, 5);
  EXPECT_NE(other, usual);
  world.run_for(29'000);
  EXPECT_EQ(ask(cdn_use::by_url, 6), other);
  world.run_for(2000);
  EXPECT_EQ(ask(cdn_use::by_url, 7), usual);
}

TEST_F(several_cdns, an_app_comes_back_to_the_edge_only_once_each_has_failed_it) {
  std::set<std::optional<cdn_index>> tried{ask(cdn_use::by_header, 5)};
  for (int failures = 0; failures < 3; ++failures) {
    tried.insert(ask(cdn_use::failed, 5));
  }
  EXPECT_EQ(tried, (std::set<std::optional<cdn_index>>{0, 1, 2, 3}));
  EXPECT_EQ(ask(cdn_use::failed, 5), std::nullopt);
}

TEST_F(several_cdns, one_failure_of_picture_and_sound_rules_out_only_one) {
  const auto usual = ask(cdn_use::by_header, 5);
  ask(cdn_use::by_header, 5, true);
  const auto other = ask(cdn_use::failed, 5);
  EXPECT_NE(other, usual);
  EXPECT_EQ(ask(cdn_use::failed, 5, true), other);
  EXPECT_EQ(ask(cdn_use::failed, 6, true), other);
}

TEST_F(several_cdns, an_app_that_was_failed_under_another_edge_avoids_the_same_one) {
  EXPECT_NE(ask(cdn_use::failed, 5).value(), cdns.cdn_for(session, {}));
}

}  // namespace
}  // namespace touchline::edge
