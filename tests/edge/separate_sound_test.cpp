// What the send window is told of a viewer's video and of its separate sound.
#include <gtest/gtest.h>

#include "edge/simulated_network.h"

namespace touchline::testing {
namespace {

constexpr track_id picture = 0;
constexpr track_id commentary = 1;

struct separate_sound : ::testing::Test {
  separate_sound() {
    for (segment_number number = 0; number < 2; ++number) {
      edge.feed.publish(1);
      auto held = std::make_shared<feed::held_seal>(*edge.feed.match(1).seals.back());
      for (const track_id id : {picture, commentary}) {
        model::track& track = *held->sealed.add_tracks();
        track.set_kind(id == picture ? model::video_track : model::audio_track);
        track.mutable_media()->add_hashes("base");
      }
      edge.feed.match(1).seals.back() = held;
    }
  }

  session_claims join() {
    session_claims session;
    edge.core.context().placement.join(1, nth(0),
                                       [&](const auto& place) { session = place.value().session; });
    net.world.run_for(100);
    return session;
  }

  simulated_connection::answer fetch(const session_claims& session, track_id track, segment_number number) {
    connection.last.reset();
    edge.core.segments().get(
        {{}, connection.open(edge, net.world.now_ms()), session, edge.feed.match(1), track}, number);
    net.world.run_until([this] { return connection.last.has_value(); }, 3000);
    EXPECT_EQ(connection.last.value().status, 200);
    return connection.last.value();
  }

  simulated_network net{{.machines = 1}};
  simulated_edge& edge = net.edges.front();
  simulated_connection connection;
};

TEST_F(separate_sound, is_told_from_video_and_names_the_same_viewer) {
  const session_claims viewer = join();
  const auto video = fetch(viewer, picture, 0);
  const auto sound = fetch(viewer, commentary, 0);
  EXPECT_EQ(video.traffic, congestion::traffic_class::video);
  EXPECT_EQ(sound.traffic, congestion::traffic_class::sound);
  EXPECT_EQ(sound.viewer, video.viewer);
  EXPECT_NE(fetch(join(), commentary, 1).viewer, video.viewer);
}

TEST_F(separate_sound, that_is_old_does_not_wait_behind_its_viewers_later_pictures) {
  net.set_costs({.link_mbit_s = 20, .stated_mbit_s = 20});
  net.set_segment_bytes(100'000);
  edge.feed.in_each_seal = edge.feed.match(1).newest_seal();
  const session_claims viewer = join();
  net.start_match(1);
  net.run_s(30);
  const auto ask = [&](simulated_connection& line, track_id track, segment_number number) {
    edge.core.segments().get(
        {{.query = "wait=4000"}, line.open(edge, edge.host.now_ms()), viewer, edge.feed.match(1), track},
        number);
  };
  std::array<simulated_connection, 8> pictures;
  for (segment_number index = 0; index < pictures.size(); ++index) {
    ask(pictures.at(index), picture, 4 + index);
  }
  ask(connection, commentary, 3);
  ASSERT_TRUE(net.world.run_until([this] { return connection.last.has_value(); }, 3000));
  EXPECT_LE(std::ranges::count_if(pictures, [](const auto& each) { return each.last.has_value(); }), 2);
}

}  // namespace
}  // namespace touchline::testing
