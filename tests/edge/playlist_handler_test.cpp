#include "edge/routes/playlist_handler.h"

#include <gmock/gmock.h>

#include "edge/simulated_network.h"

namespace touchline::edge {
namespace {

using ::testing::HasSubstr;

/// A picture and two commentaries.
struct playlists : ::testing::Test {
  playlists() {
    net.run_s(1);
    match.info.set_id(1);
    auto held = std::make_shared<feed::held_seal>();
    held->arrived_local_ms = machine.core.context().clock.now_ms();
    held->sealed.set_duration_ms(segment_period_ms);
    for (const char* language : {"", "en", "es"}) {
      model::track& track = *held->sealed.add_tracks();
      track.set_kind(*language == 0 ? model::video_track : model::audio_track);
      track.set_language(language);
      track.mutable_media()->add_hashes("base");
    }
    match.seals.push_back(held);
  }

  session_request asking(std::string_view query) {
    player.last.reset();
    request = {.query = query, .fields = fields};
    return {request, player.open(machine), session, match};
  }

  testing::simulated_network net{{.sites = 3, .machines = 1}};
  testing::simulated_edge& machine = net.edges[0];
  playlist_handler handler{machine.core.context()};
  testing::simulated_connection player;
  std::vector<http::http_field> fields{{"User-Agent", "Mozilla/5.0"}, {"Origin", "http://app.test"}};
  http::request request;
  session_claims session{.match = 1};
  feed::match match;
};

TEST_F(playlists, an_edge_that_is_cut_off_leaves_the_choice_of_commentary_to_another) {
  machine.core.context().viewers.take(session, true);  // the simulated replicas know only such sessions
  machine.feed.set_state(false, true);
  const auto master = [this](std::string_view query) {
    handler.master(asking(query));
    net.run_s(1);
    return player.last.value();
  };
  EXPECT_THAT(master("keys=clearkey").headers, HasSubstr("/master.m3u8?keys=clearkey&hops=1\r\n"));
  EXPECT_EQ(master("movable=1").status, 503);
  EXPECT_EQ(master("hops=1").status, 200) << "it is sent on only once";
}

TEST_F(playlists, a_page_that_waits_for_another_segment_hears_of_the_end_when_that_was_due) {
  match.info.set_ended_ms(1);
  match.info.set_segment_count(1);
  handler.live(asking("_HLS_msn=0"));
  EXPECT_THAT(player.last.value().viewer_box, HasSubstr("#EXT-X-ENDLIST"));
  handler.live(asking("_HLS_msn=1"));
  net.world.run_for(segment_period_ms - 100);
  EXPECT_FALSE(player.last);
  net.world.run_for(200);
  EXPECT_THAT(player.last.value().viewer_box, HasSubstr("#EXT-X-ENDLIST"));
}

}  // namespace
}  // namespace touchline::edge
