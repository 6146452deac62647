// Placement while some machines cannot draw.
#include "placement/match_day.h"

namespace touchline::testing {
namespace {

using impaired_machines = seeded_test;
INSTANTIATE_TEST_SUITE_P(placement, impaired_machines, seeds());

enum class watched : std::uint8_t { with_bands, without_bands };

/// The first `count` machines fail their trial, and the rest pass.
void impair(match_day& day, node_id count, watched match) {
  for (node_id id = 0; id < day.sites.count(); ++id) {
    day.sites[id].painter_is =
        id < count ? placement::painter_state::impaired : placement::painter_state::sound;
    day.sites[id].match_has_bands = match == watched::with_bands;
  }
  day.run_s(3);
}

TEST_P(impaired_machines, take_joins_only_once_the_sound_are_full) {
  match_day day({.sites = 3, .capacity = 50, .seed = GetParam()});
  impair(day, 4, watched::with_bands);
  day.audience.join(0, 240, 4000);
  day.run_s(6);
  EXPECT_EQ(day.served(), 240);
  EXPECT_EQ(day.sites.viewers_at(0) + day.sites[3].viewer_count(), 0);
  EXPECT_EQ(day.max_moves(), 0);
  day.audience.join(0, 210, 4000);
  day.run_s(6);
  EXPECT_EQ(day.served(), 450);
}

TEST_P(impaired_machines, fill_every_place_when_none_is_sound_and_pass_nobody_round) {
  match_day day({.sites = 3, .capacity = 50, .seed = GetParam()});
  impair(day, 9, watched::with_bands);
  day.audience.join(0, 120, 2000);
  day.run_s(20);
  EXPECT_EQ(day.sites.viewers_at(0), 120);
  EXPECT_EQ(day.max_moves(), 0);
  day.audience.join(0, 330, 4000);
  day.run_s(6);
  EXPECT_EQ(day.served(), 450);
}

TEST_P(impaired_machines, pass_their_viewers_on_once_and_do_not_get_them_back) {
  match_day day({.seed = GetParam()});
  day.fill(30);
  impair(day, 3, watched::with_bands);
  day.run_s(120);
  EXPECT_EQ(day.sites.viewers_at(0), 0);
  EXPECT_EQ(day.served(), 360);
  EXPECT_EQ(day.max_moves(), 1);
}

TEST_P(impaired_machines, serve_a_match_without_bands_like_any_other) {
  match_day day({.seed = GetParam()});
  impair(day, 3, watched::without_bands);
  day.fill(30);
  EXPECT_EQ(day.sites.viewers_at(0), 90);
  EXPECT_EQ(day.max_moves(), 0);
}

TEST_P(impaired_machines, are_to_be_avoided_only_while_they_are_no_more_than_half) {
  match_day day({.seed = GetParam()});
  for (const node_id count : {1, 6, 7, 12}) {
    impair(day, count, watched::with_bands);
    for (node_id id = 0; id < day.sites.count(); ++id) {
      EXPECT_EQ(day.sites[id].service->should_be_avoided(), id < count && count <= 6)
          << id << " of " << count;
    }
  }
}

}  // namespace
}  // namespace touchline::testing
