#include <gmock/gmock.h>

#include <cmath>

#include "ctl/host_plan.h"
#include "ctl/site_plane.h"

namespace touchline::ctl {
namespace {

using ::testing::ElementsAre;

TEST(SitePlane, TheNearestAndFarthestPairsHaveTheWantedRoundTrips) {
  for (const std::size_t count : {3, 6, 8, 40}) {
    for (std::uint64_t seed = 1; seed <= 20; ++seed) {
      const std::vector<point> sites = scatter_sites(count, seed, 10, 80);
      std::vector<double> distances;
      for (std::size_t i = 0; i < count; ++i) {
        for (std::size_t j = 0; j < i; ++j) {
          distances.push_back(std::hypot(sites[i].x - sites[j].x, sites[i].y - sites[j].y));
        }
      }
      EXPECT_NEAR(std::ranges::min(distances), 10, 0.5) << count << " sites, seed " << seed;
      EXPECT_NEAR(std::ranges::max(distances), 80, 0.5) << count << " sites, seed " << seed;
    }
  }
}

TEST(SitePlane, TheSeedDecides) {
  EXPECT_EQ(scatter_sites(6, 7, 10, 80)[3].x, scatter_sites(6, 7, 10, 80)[3].x);
  EXPECT_NE(scatter_sites(6, 7, 10, 80)[3].x, scatter_sites(6, 8, 10, 80)[3].x);
}

TEST(HostPlan, SitesSpreadOverHostsOrShareThem) {
  const auto spread = assign_hosts(2, {"a", "b", "c", "d", "e"});
  EXPECT_THAT(spread[0].hosts, ElementsAre("a", "b"));
  EXPECT_THAT(spread[1].hosts, ElementsAre("c", "d", "e"));
  const auto shared = assign_hosts(4, {"a", "b"});
  EXPECT_THAT(shared[1].hosts, ElementsAre("a"));
  EXPECT_THAT(shared[2].hosts, ElementsAre("b"));
}

TEST(HostPlan, EachHostCountsItsOwnPortsAndLaterNodesFollowOn) {
  cluster::settings_file file{.listen = "0.0.0.0"};
  apply_plan({.sites = {parse_site_plan("london=a,b@3,-4")}, .origins = {"a", "b", "c"}, .machines = 3},
             file);
  apply_plan({.sites = {parse_site_plan("london=a")}}, file);
  cluster::check_settings_file(file);

  EXPECT_EQ(file.sites.at(0).y, -4);
  EXPECT_EQ(file.nodes.at(1).host, "b");
  EXPECT_EQ(file.nodes.at(1).port, 8100);
  EXPECT_EQ(file.nodes.back().name, "london-m3");
  EXPECT_EQ(file.nodes.back().id, 6U);
  EXPECT_EQ(file.nodes.back().port, 8108);
}

TEST(HostPlan, NoHostMayHoldAMajorityOfAShardOrOfTheOrigins) {
  const auto accepted = [](std::uint32_t sites, const std::vector<std::string>& hosts,
                           const std::vector<std::string>& origins = {"o1", "o2", "o3"}) {
    cluster::settings_file file;
    apply_plan({.sites = assign_hosts(sites, hosts), .origins = origins, .machines = 1}, file);
    try {
      check_host_spread(file);
      return true;
    } catch (const std::runtime_error&) {
      return false;
    }
  };
  EXPECT_FALSE(accepted(5, {"h1", "h2"}));
  EXPECT_FALSE(accepted(4, {"h1", "h2", "h3"}));
  EXPECT_FALSE(accepted(3, {"h1", "h2", "H1"}));
  EXPECT_FALSE(accepted(12, {"h1", "h2", "h3", "h4"}));
  EXPECT_FALSE(accepted(3, {"h1", "h2", "h3"}, {"o1", "o1", "o2"}));
  EXPECT_TRUE(accepted(5, {"h1", "h2", "h3"}));
  EXPECT_TRUE(accepted(5, {"h1"}, {"h1", "h1", "h1"}));
  EXPECT_TRUE(accepted(5, {"127.0.0.2", "127.0.0.3"}));
}

TEST(HostPlan, WithUnderThreeSitesNoHostMayRunTwoEdges) {
  const auto planned = [](std::uint32_t sites, std::uint32_t machines) {
    cluster::settings_file file;
    apply_plan({.sites = assign_hosts(sites, {"h1", "h2", "h3", "h4"}),
                .origins = {"o1", "o2", "o3"},
                .machines = machines},
               file);
    return file;
  };
  EXPECT_THROW(check_host_spread(planned(1, 8)), std::runtime_error);
  EXPECT_THROW(check_host_spread(planned(2, 3)), std::runtime_error);
  EXPECT_NO_THROW(check_host_spread(planned(2, 2)));
  EXPECT_NO_THROW(check_host_spread(planned(4, 3)));
}

TEST(HostPlan, ASiteThatIsMisspeltIsRefused) {
  for (const char* text : {"london", "london=", "london=a@1", "london=a@x,y", "london=a@"}) {
    EXPECT_THROW(parse_site_plan(text), std::runtime_error) << text;
  }
}

TEST(HostPlan, RunningOutOfPortsIsRefused) {
  cluster::settings_file file;
  EXPECT_THROW(apply_plan({.sites = {{"s", {"a"}}}, .machines = 4, .first_port = 65530}, file),
               std::runtime_error);
}

}  // namespace
}  // namespace touchline::ctl
