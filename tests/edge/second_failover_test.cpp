// The real player, once it has left the edge and the URLs that its join named.
#include "edge/simulated_crowd.h"
#include "support/seeds.h"

namespace touchline::testing {
namespace {

struct second_failover : ::testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(seeds, second_failover, ::testing::ValuesIn(seeds(3)));

TEST_P(second_failover, is_as_quick_as_the_first) {
  simulated_crowd crowd({.sites = 16, .seed = GetParam()});
  crowd.join(480, 2000);
  crowd.run_s(12);
  const auto viewers_at = [&](const simulated_edge& each) { return each.core.context().viewers.count(); };
  std::vector<std::uint32_t> gained;
  std::ranges::transform(crowd.servers.edges, std::back_inserter(gained), viewers_at);
  crowd.servers.silence(0);
  crowd.run_s(16);
  std::ranges::transform(crowd.servers.edges, gained, gained.begin(), [&](const auto& each, auto before) {
    return std::max(viewers_at(each), before) - before;
  });
  const auto host = std::ranges::max_element(gained);
  ASSERT_GE(*host, 4);

  const node_id next_lost = host - gained.begin();
  const prometheus::Counter& alarms = util::counter("touchline_standby_alarms_total", "");
  const double due = alarms.Value() + viewers_at(crowd.servers.edges[next_lost]);
  crowd.servers.silence(next_lost);
  crowd.run_s(1);
  EXPECT_EQ(alarms.Value(), due);
  const auto seen = crowd.run_s(8);
  EXPECT_EQ(seen.late + seen.behind, 0) << seen;
}

}  // namespace
}  // namespace touchline::testing
