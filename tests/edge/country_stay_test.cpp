// Which sponsor a segment counts for when it is watched from two countries.
#include <gmock/gmock.h>

#include "edge/simulated_cluster.h"
#include "edge/simulated_network.h"
#include "overlay/input/sponsors.h"
#include "packages/steering.h"
#include "sessions/model/record.h"

namespace touchline::testing {
namespace {

constexpr std::array<country_code, 2> countries{{{{'G', 'B'}}, {{'I', 'E'}}}};

/// Gives the package's index. It has a sponsor for each country.
std::uint16_t sell_by_country(simulated_edge& edge) {
  model::catalogue& choices = *edge.feed.match(simulated_cluster::match).info.mutable_choices();
  overlay::put_sponsor(choices, "british", "");
  overlay::put_sponsor(choices, "irish", "");
  overlay::put_package(choices, "both", R"({"sponsors": [{"sponsor": "british", "countries": ["GB"]},
                                                         {"sponsor": "irish", "countries": ["IE"]}]})");
  const auto package = static_cast<std::uint16_t>(choices.sponsors_size() - 1);
  packages::steered_rotation state;
  state.mutable_rotation()->set_package(package);
  packages::steer(state, *overlay::find_package(choices, package), {});
  *edge.feed.in_each_seal.add_rotations() = state.rotation();
  *edge.feed.in_each_seal.mutable_sponsors() = choices.sponsor_records();
  return package;
}

impression watch(simulated_cluster& cluster, simulated_edge& at, const session_claims& session,
                 segment_number number, country_code country) {
  simulated_connection line;
  at.core.segments().get({{.query = "hops=2"},
                          line.open(at, at.host.now_ms()),
                          session,
                          at.feed.match(session.match),
                          0,
                          country},
                         number);
  cluster.world.run_until([&] { return line.last.has_value(); }, 10'000);
  constexpr std::string_view key = R"("receipt":")";
  const std::string& box = line.last.value().viewer_box;
  const std::string rest = box.substr(box.find(key) + key.size());
  return at.core.context().signer.read_receipt(session.session, rest.substr(0, rest.find('"'))).value();
}

TEST(country_stay, the_first_showing_counts_whichever_the_country_and_the_edge) {
  for (const auto& [first, second_edge] : {std::pair(0, 0), {0, 1}, {1, 0}, {1, 1}}) {
    simulated_cluster cluster({.sites = 3});
    session_claims session{
        .session = {.random = 1000}, .match = simulated_cluster::match, .located = countries[0]};
    for (simulated_edge& edge : cluster.edges) {
      session.first_choice.sponsor = sell_by_country(edge);
    }
    cluster.world.run_for(5000);
    const segment_number from = cluster.published();
    std::array<sessions::run_list, 2> runs;
    for (const int pass : {0, 1}) {
      for (segment_number number = from; number < from + 5; ++number) {
        sessions::insert(runs.at(pass), watch(cluster, cluster.edges[pass == 0 ? 0 : second_edge], session,
                                              number, countries.at((first + pass) % 2)));
      }
      ASSERT_EQ(runs.at(pass).size(), 1) << "receipts join into a run";
    }
    EXPECT_NE(runs[0][0].sponsor, runs[1][0].sponsor);
    EXPECT_EQ(sessions::united(runs[1], runs[0]), runs[0]);
  }
}

TEST(country_stay, a_lower_version_counts_before_any_date) {
  const sessions::run_list dated{{0, 0, dated_version::of(1, 1'800'000'000), 1}};
  const sessions::run_list earlier{{0, 0, 0, 2}};
  EXPECT_EQ(sessions::united(dated, earlier), earlier);
  EXPECT_EQ(sessions::united(dated, sessions::run_list{{0, 0, 2, 0}}), dated);
}

}  // namespace
}  // namespace touchline::testing
