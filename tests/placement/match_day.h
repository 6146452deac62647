// Simulated sites with an audience, and the questions that placement tests ask of them.
#pragma once

#include <gtest/gtest.h>

#include "support/simulated_audience.h"

namespace touchline::testing {

struct match_day {
  explicit match_day(site_layout layout) : sites(std::move(layout)) {}

  void run_s(millis seconds) { sites.world.run_for(seconds * 1000); }
  /// Brings every site to that many viewers a machine.
  void fill(std::uint32_t per_machine) {
    for (site_id site = 0; site < sites.layout.sites; ++site) {
      audience.join(site, per_machine * sites.layout.machines, 4000);
    }
    run_s(8);
  }
  void kill_site(site_id site) {
    audience.note_fault();
    for (const node_id id : sites.machines_of(site)) {
      sites.kill(id);
    }
  }
  void restart_site(site_id site) {
    for (const node_id id : sites.machines_of(site)) {
      sites.start(id);
    }
  }

  std::uint32_t fullest_machine() { return std::ranges::max(audience.watching_by_machine()); }
  std::size_t served() {
    const auto counts = audience.watching_by_machine();
    return std::reduce(counts.begin(), counts.end());
  }
  [[nodiscard]] int max_moves() const {
    return std::ranges::max(audience.viewers, {}, &simulated_audience::viewer::moves).moves;
  }
  std::uint64_t messages() {
    std::uint64_t sum = 0;
    for (node_id id = 0; id < sites.count(); ++id) {
      sum += sites.world[id].messages_sent;
    }
    return sum;
  }

  simulated_sites sites;
  simulated_audience audience{sites};
};

/// Tests that hold for any seed.
class seeded_test : public ::testing::TestWithParam<std::uint64_t> {};
inline auto seeds() {
  return ::testing::Range<std::uint64_t>(1, 9);
}

}  // namespace touchline::testing
