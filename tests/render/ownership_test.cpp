#include "render/ownership.h"

#include <gtest/gtest.h>

#include <map>
#include <numeric>

namespace touchline::render {
namespace {

std::map<combination, node_id> assign_all(const roster& machines, node_id without = 999) {
  model::catalogue choices;
  std::map<combination, node_id> owners;
  for (int index = 0; index < 20; ++index) {
    choices.add_languages();
    choices.add_sponsors();
  }
  for (int index = 0; index < 12; ++index) {
    choices.add_stats();
  }
  for (int index = 0; index < 4800; ++index) {
    const combination choice{static_cast<std::uint16_t>(index / 240),
                             static_cast<std::uint16_t>(index / 20 % 12),
                             static_cast<std::uint16_t>(index % 20)};
    owners[choice] = owner_of(choice, choices, machines, [without](node_id each) { return each != without; });
  }
  return owners;
}

std::map<node_id, int> loads(const std::map<combination, node_id>& owners) {
  std::map<node_id, int> counts;
  for (const auto& [choice, owner] : owners) {
    ++counts[owner];
  }
  return counts;
}

roster of_size(std::size_t size) {
  roster machines(size);
  std::iota(machines.begin(), machines.end(), 0);
  return machines;
}

TEST(ownership, no_owner_has_more_than_one_combination_over_another) {
  for (std::size_t size = 1; size <= 30; ++size) {
    for (const auto& [owner, count] : loads(assign_all(of_size(size)))) {
      EXPECT_NEAR(count, 4800.0 / static_cast<double>(size), 1);
    }
  }
}

TEST(ownership, a_bigger_machine_takes_its_share) {
  EXPECT_EQ(loads(assign_all({0, 1, 1, 1})), (std::map<node_id, int>{{0, 1200}, {1, 3600}}));
}

TEST(ownership, losing_an_owner_moves_only_its_combinations_and_spreads_them) {
  const auto before = assign_all(of_size(25));
  const auto after = assign_all(of_size(25), 7);
  for (const auto& [choice, owner] : before) {
    EXPECT_EQ(after.at(choice) == owner, owner != 7);
  }
  for (const auto& [owner, count] : loads(after)) {
    EXPECT_LE(count, 212);
  }
}

}  // namespace
}  // namespace touchline::render
