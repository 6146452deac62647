// Working ahead on the parts of an open segment.
#include <gtest/gtest.h>

#include "model/tunables.h"
#include "overlay/part_proofs.h"
#include "render/fake_site.h"

namespace touchline::render {
namespace {

double parts_made() {
  return util::counter("touchline_part_composites_total", "").Value();
}

void publish_part(fake_site& site, millis then_ms = 500) {
  for (fake_machine& machine : site.machines) {
    machine.feed.publish_part(1);
  }
  site.world.run_for(then_ms);
}

TEST(rendering_parts, each_is_made_once_for_the_site_and_viewers_get_only_the_whole) {
  fake_site site(4);
  for (fake_machine& machine : site.machines) {
    for (int index = 0; index < 30; ++index) {
      machine.ask(0, nth(index));
    }
  }
  site.world.run_for(400);
  const double before = parts_made();
  for (int parts = 1; parts < 4; ++parts) {
    publish_part(site);
    EXPECT_EQ(parts_made() - before, 30 * parts);
    EXPECT_TRUE(site.machines[0].answers.empty());
  }
  site.publish();
  site.world.run_for(30);
  for (const fake_machine& machine : site.machines) {
    ASSERT_EQ(machine.answers.size(), 30U);
    EXPECT_FALSE(machine.answers.begin()->second.plain);
  }
}

TEST(rendering_parts, a_combination_first_wanted_in_mid_segment_catches_up_before_the_end) {
  fake_site site(4);
  publish_part(site);
  publish_part(site);
  const double before = parts_made();
  site.machines[1].ask(0, nth(7));
  site.world.run_for(tune::request_ahead_every_ms() + 50);
  EXPECT_EQ(parts_made() - before, 2);
}

TEST(rendering_parts, the_end_of_the_segment_cancels_what_has_not_started) {
  fake_site site(1, 12);
  site.machines[0].batch_ms = 12;
  for (int index = 0; index < 20; ++index) {
    site.machines[0].ask(0, nth(index));
  }
  site.world.run_for(400);
  const double before = parts_made();
  publish_part(site, 5);
  site.publish();
  site.world.run_for(1000);
  EXPECT_LE(parts_made() - before, 2);
  EXPECT_EQ(site.machines[0].answers.size(), 20U);
}

TEST(rendering_parts, a_part_that_never_comes_is_answered_empty_and_no_peer_is_blamed) {
  fake_site site(3, 1);  // dear enough to be worth asking for
  fake_machine& machine = site.machines[0];
  for (int index = 0; index < 10; ++index) {
    machine.ask_part(0, 1, nth(index));
    machine.ask_part(0, 2, nth(index));
  }
  site.world.run_for(1000);
  publish_part(site);
  EXPECT_EQ(machine.answers.size(), 10U);
  site.publish();
  site.world.run_for(5);
  ASSERT_EQ(machine.answers.size(), 20U);
  for (const auto& [who, answer] : machine.answers) {
    EXPECT_EQ(answer.body.empty(), who % 2 == 0);
  }
  const std::uint64_t before = machine.compositor.rendered;
  for (int index = 0; index < 30; ++index) {
    machine.ask(0, nth(index));
  }
  site.world.run_for(100);
  EXPECT_LT(machine.compositor.rendered - before, 20U) << "its peers still take their share";
}

TEST(rendering_parts, a_result_is_kept_for_its_own_descriptor_and_part_alone) {
  overlay::part_proofs proofs;
  int made = 0;
  const auto composite = [&made] { return std::to_string(++made); };
  EXPECT_EQ(proofs.get("english", 1, composite), "1");
  EXPECT_EQ(proofs.get("english", 0, composite), "2");
  EXPECT_EQ(proofs.get("spanish", 1, composite), "3");
  EXPECT_EQ(proofs.get("english", 1, composite), "1");
}

}  // namespace
}  // namespace touchline::render
