#include "edge/load/reservations.h"

#include "edge/simulated_network.h"
#include "model/bit_rates.h"

namespace touchline::testing {
namespace {

model::track after(std::initializer_list<std::uint64_t> segments, model::track track = {}) {
  for (const std::uint64_t bits_per_s : segments) {
    *track.mutable_rates() = model::with_segment(track.rates(), track.peak_bits_per_s(), bits_per_s);
    track.set_peak_bits_per_s(std::max(track.peak_bits_per_s(), bits_per_s));
  }
  return track;
}

TEST(planned_rate, is_the_highest_that_two_segments_in_a_row_have_reached) {
  EXPECT_EQ(model::planned_bits_per_s(after({1000, 3000, 1100, 900, 8, 8, 8})), 1100);
}

TEST(planned_rate, is_the_peak_of_a_track_that_an_earlier_release_began) {
  model::track begun;
  begun.set_peak_bits_per_s(3000);
  EXPECT_EQ(model::planned_bits_per_s(begun), 3000);
  EXPECT_EQ(model::planned_bits_per_s(after({8, 8}, begun)), 3000);
}

TEST(planned_rate, of_a_picture_that_has_always_been_still_is_the_stated_one_or_goes_by_its_pixels) {
  model::track card = after({8000, 8000});
  card.set_width(1280);
  card.set_height(720);
  card.set_frames_per_1000_s(25'000);
  EXPECT_EQ(model::planned_bits_per_s(card), 921'600);
  card.set_stated_peak_bits_per_s(500'000);
  EXPECT_EQ(model::planned_bits_per_s(card), 500'000);
}

TEST(reservations, a_viewer_reserves_the_top_rung_until_it_asks_for_another) {
  simulated_network net({});
  simulated_edge& machine = net.edges[0];
  for (const std::uint64_t rate : {4'000'000, 800'000, 128'000}) {
    model::track& added = *machine.feed.in_each_seal.add_tracks() = after({rate, rate});
    added.set_kind(rate > 128'000 ? model::video_track : model::audio_track);
  }
  machine.feed.publish(1);
  edge::viewer_table& viewers = machine.core.context().viewers;
  edge::reservations reserved(viewers);
  reserved.match_changed(machine.feed.match(1));
  edge::viewer_slot& viewer = viewers.take({.match = 1}, true);
  EXPECT_EQ(reserved.bytes(), 1'032'000);
  viewers.set_rendition(viewer, 1);
  EXPECT_EQ(reserved.bytes(), 232'000);
  viewers.set_video_elsewhere(viewer, true);
  EXPECT_EQ(reserved.bytes(), 0);
}

}  // namespace
}  // namespace touchline::testing
