#include "edge/load/sizing.h"

#include "edge/simulated_crowd.h"

namespace touchline::testing {
namespace {

edge::sizing_inputs three_sites() {
  return {.sites = std::vector<cluster::site_entry>(3),
          .media_bits_per_s = 400'000,
          .link_mbit_s = 40,
          .viewer_ms = 0.05,
          .capacity = 4000};
}

TEST(sizing, edges_admit_what_is_planned_for_them) {
  simulated_crowd crowd({.sites = 3, .segment_bytes = 100'000, .all_shards = true});
  edge_costs costs = https_costs;
  costs.stated_mbit_s = 40;
  crowd.servers.set_costs(costs);
  crowd.run_s(2);
  crowd.join(300, 10'000);
  crowd.run_s(30);
  EXPECT_NEAR(crowd.admitted, edge::size_with(three_sites(), 1).admitted, 6);
}

TEST(sizing, it_finds_the_fewest_machines_that_admit_an_audience) {
  edge::sizing_inputs inputs = three_sites();
  inputs.viewers = edge::size_with(inputs, 7).admitted;
  EXPECT_EQ(edge::size_for(inputs).value().machines_per_site, 7);
  ++inputs.viewers;
  EXPECT_EQ(edge::size_for(inputs).value().machines_per_site, 8);
}

TEST(sizing, longer_segments_divide_what_a_link_admits) {
  edge::sizing_inputs inputs = three_sites();
  const std::uint64_t usual = edge::size_with(inputs, 1).admitted;
  inputs.segment_s = 6;
  EXPECT_EQ(edge::size_with(inputs, 1).admitted, usual / 3);
}

TEST(sizing, a_link_that_carries_no_viewer_has_no_plan) {
  edge::sizing_inputs inputs = three_sites();
  inputs.viewers = 100;
  inputs.media_bits_per_s = 1e9;
  EXPECT_FALSE(edge::size_for(inputs));
}

}  // namespace
}  // namespace touchline::testing
