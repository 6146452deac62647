#include "edge/load/rendition_cap.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <ranges>
#include <thread>

#include "congestion/simulated_link.h"
#include "edge/load/kept_withdrawals.h"
#include "edge/routes/playlist_handler.h"
#include "edge/simulated_network.h"
#include "manifest/hls.h"
#include "support/simulated_tcp.h"

namespace touchline::edge {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::StartsWith;

/// Track 0 is the top rung, 1 a commentary, 2 the lowest rung and 3 the middle one.
struct lower_rendition : ::testing::Test {
  lower_rendition() {
    match.info.set_id(1);
    publish();
  }

  void publish() {
    auto held = std::make_shared<feed::held_seal>();
    model::seal& sealed = held->sealed;
    sealed.set_number(match.next());
    sealed.set_duration_ms(segment_period_ms);
    sealed.set_init_hash("A");
    for (int part = 0; part < parts; ++part) {
      sealed.add_parts()->set_duration_ms(segment_period_ms / parts);
    }
    for (const auto& [height, kbit_s] : {std::pair(720, 2000), {0, 100}, {180, 500}, {360, 1000}}) {
      model::track& track = *sealed.add_tracks();
      track.set_kind(height != 0 ? model::video_track : model::audio_track);
      track.set_height(height);
      track.set_codecs(height == hevc_height ? "hvc1.1.6.L63.90" : "");
      track.set_width(height * 16 / 9);
      track.set_peak_bits_per_s(std::uint64_t{1000} * kbit_s);
      track.mutable_media()->add_hashes("base");
      track.mutable_media()->set_init_hash(std::string(1, static_cast<char>('@' + sealed.tracks_size())));
    }
    match.seals.push_back(held);
  }

  /// That many segments, for viewers who all want one track, on a link of 400 Mbit/s.
  link_use play(int segments, int viewers, track_id wanted = 0, bool queued = true) {
    link_use for_joins;
    for (int segment = 0; segment < segments; ++segment) {
      publish();
      served = cap.track_for(match, match.next() - 1, wanted);
      cap.requested(match, wanted, served);
      const auto bits = static_cast<millis>(2 * match.newest_seal().tracks(served).peak_bits_per_s());
      for_joins = {.busy_ms = viewers * bits / 400'000, .queued = queued};
      for_joins.busy_ms = std::lround(static_cast<double>(for_joins.busy_ms) * cap.observe(for_joins));
    }
    return for_joins;
  }

  std::string playlist(track_id track) {
    const auto stand_in = [&](segment_number number) { return cap.track_for(match, number, track); };
    return manifest::media_playlist(manifest::list_segments(match, {track, stand_in}));
  }

  int parts = 0;
  std::optional<int> hevc_height;
  feed::match match;
  rendition_cap cap;
  track_id served = 0;
};

TEST_F(lower_rendition, a_link_that_is_80_percent_full_keeps_the_top_rung) {
  play(30, 160);
  EXPECT_EQ(served, 0);
}

TEST_F(lower_rendition, rungs_go_one_at_a_time_and_the_lowest_stays) {
  play(2, 300);
  EXPECT_EQ(served, 3);
  play(30, 300);
  EXPECT_EQ(served, 3);
  play(30, 3000);
  EXPECT_EQ(served, 2);
  EXPECT_EQ(cap.track_for(match, match.next(), 1), 1);
}

TEST_F(lower_rendition, the_top_rung_comes_back_only_when_it_has_fitted_for_a_while) {
  play(2, 190);
  play(30, 160);
  EXPECT_EQ(served, 3);
  play(5, 120);
  EXPECT_EQ(served, 3);
  play(7, 120);
  EXPECT_EQ(served, 0);
}

TEST_F(lower_rendition, joins_go_by_what_viewers_wanted) {
  EXPECT_EQ(play(5, 190).busy_ms, 1900);
  EXPECT_EQ(served, 3);
}

TEST_F(lower_rendition, viewers_who_are_slow_by_themselves_cost_nobody_a_rung) {
  play(10, 200, 0, false);
  EXPECT_EQ(served, 0);
}

TEST_F(lower_rendition,
       it_also_helps_a_few_viewers_who_cannot_keep_up_and_each_failed_return_doubles_the_wait) {
  std::vector<int> tried_top_at;
  for (int segment = 0; segment < 80; ++segment) {
    publish();
    served = cap.track_for(match, match.next() - 1, 0);
    cap.requested(match, 0, served);
    cap.observe({.download_ms = served == 0 ? 2400 : 400});
    if (served == 0) {
      tried_top_at.push_back(segment);
    }
  }
  EXPECT_THAT(tried_top_at, ::testing::ElementsAre(0, 11, 32, 73));
}

TEST_F(lower_rendition, a_playlist_names_what_stands_in_with_its_init_and_only_grows) {
  std::string before = playlist(0);
  for (const int viewers : {100, 190, 190, 190, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1}) {
    play(1, viewers);
    EXPECT_THAT(playlist(0), StartsWith(std::exchange(before, playlist(0))));
  }
  std::string names;
  for (const auto line : std::views::split(before, '\n')) {
    const std::string_view text(line.begin(), line.end());
    names += text.starts_with("#EXT-X-MAP") || !text.starts_with('#') ? std::string(text) + ' ' : "";
  }
  EXPECT_THAT(names,
              HasSubstr(R"(v=41" 0.m4s 1.m4s 2.m4s #EXT-X-MAP:URI="init.mp4?v=44" 3.m4s?rendition=3 4)"));
  EXPECT_THAT(names, HasSubstr(R"(14.m4s?rendition=3 #EXT-X-MAP:URI="init.mp4?v=41" 15.m4s 16.m4s)"));
  for (const track_id untouched : {1, 2, 3}) {
    EXPECT_EQ(playlist(untouched), manifest::media_playlist(manifest::list_segments(match, {untouched})));
  }
}

TEST_F(lower_rendition, an_edge_that_restarts_lists_what_it_did) {
  const std::filesystem::path file = ::testing::TempDir() + fmt::format("withdrawals-{}", ::getpid());
  io::loop loop;
  std::optional<kept_withdrawals> kept(std::in_place, loop, file, cap);
  play(4, 300);
  const std::string before = playlist(0);
  ASSERT_THAT(before, HasSubstr("4.m4s?rendition=3"));
  for (int tries = 0; tries < 6000 && !std::filesystem::exists(file); ++tries) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }

  rendition_cap restarted;
  kept.emplace(loop, file, restarted);
  const auto stand_in = [&](segment_number number) { return restarted.track_for(match, number, 0); };
  const auto listed = [&] { return manifest::media_playlist(manifest::list_segments(match, {0, stand_in})); };
  EXPECT_EQ(listed(), before);
  publish();
  EXPECT_THAT(listed(), ::testing::AllOf(StartsWith(before), ::testing::EndsWith("\n5.m4s\n")));
  kept.reset();
  std::filesystem::remove(file);
}

TEST_F(lower_rendition, under_a_shared_url_a_full_edge_lists_what_any_other_would) {
  testing::simulated_network net({.machines = 1});
  const edge_context& own = net.edges[0].core.context();
  const session_urls urls(own.view, own.signer, {"http://live.test"});
  playlist_handler playlists({own.clock, own.view, own.feed, own.outage, own.feed_waiters, own.health,
                              own.sessions, own.time, own.placement, own.signer, urls, own.viewers, cap,
                              own.screens, own.cdn, own.old_video});
  const auto listed_at = [&](std::string_view host) {
    testing::simulated_connection player;
    const std::vector<http::http_field> fields{{"Host", host}};
    playlists.live({{.fields = fields}, player.open(net.edges[0]), {.match = 1}, match});
    return player.last.value().viewer_box;
  };
  play(4, 300);
  EXPECT_THAT(listed_at("0"), HasSubstr("4.m4s?rendition=3"));
  EXPECT_EQ(listed_at("live.test"), manifest::media_playlist(manifest::list_segments(match, {0})));
}

TEST_F(lower_rendition, a_part_is_judged_by_its_own_length_and_a_hinted_one_keeps_its_name) {
  parts = 5;
  publish();
  EXPECT_THAT(playlist(0), HasSubstr(R"(HINT:TYPE=PART,URI="2.m4s?part=0")"));
  cap.requested(match, 0, 0, true);
  cap.observe({.download_ms = 450});
  publish();
  EXPECT_THAT(playlist(0), HasSubstr(R"(URI="2.m4s?part=0",)"));
  EXPECT_THAT(playlist(0), HasSubstr(R"(HINT:TYPE=PART,URI="3.m4s?part=0&rendition=3")"));
}

/// Of the periods in which a link with 10% too little makes viewers late, how many would cost no rung.
int late_periods_that_keep_the_rung(const feed::match& match, double depth_ms) {
  constexpr std::uint32_t viewers = 60;
  int late_periods = 0;
  int rung_kept = 0;
  for (const std::uint64_t seed : {1, 2, 3}) {
    testing::basic_simulated_link<testing::simulated_tcp> link(seed, 10'000);
    link_estimate cost(link.window());
    for (std::uint32_t added = 0; added < viewers; ++added) {
      link.add_client();
    }
    for (int period = 0; period < 8; ++period) {
      if (period == 2) {
        link.link = {.mbit_s = 2 * viewers / 1.1, .depth_ms = depth_ms};
      }
      const bool late = link.run(1).longest_ms >= 2400;
      cost.segment_sent(segment_period_ms, viewers);
      rendition_cap afresh;
      afresh.requested(match, 0, 0);
      afresh.observe(cost.end_period(viewers));
      late_periods += late ? 1 : 0;
      rung_kept += late && !afresh.is_withdrawn(match, 0) ? 1 : 0;
    }
  }
  EXPECT_GT(late_periods, 0);
  return rung_kept;
}

TEST_F(lower_rendition, a_shallow_queue_with_late_viewers_costs_a_rung) {
  EXPECT_EQ(late_periods_that_keep_the_rung(match, 100), 0);
}

/// A link that is sent more than it can carry seems faster than it is, above all behind a deep queue.
TEST_F(lower_rendition, known_issue_a_queue_with_late_viewers_costs_a_rung_whatever_the_link_seems_to_carry) {
  const int rung_kept = late_periods_that_keep_the_rung(match, 2000);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(rung_kept, 0), "");
}

TEST_F(lower_rendition, is_never_one_of_another_codec) {
  hevc_height = 360;
  play(2, 190);
  EXPECT_EQ(served, 2);
  play(20, 2000);
  EXPECT_EQ(cap.track_for(match, match.next(), 3), 3);
}

TEST_F(lower_rendition, a_master_playlist_can_leave_out_what_is_withdrawn) {
  play(1, 190);
  const auto withdrawn = [&](track_id track) { return cap.is_withdrawn(match, track); };
  const std::string master = manifest::master_playlist(manifest::present(match, {.withdrawn = withdrawn}),
                                                       {.sessions = {"http://edge/s"}});
  EXPECT_THAT(master, Not(HasSubstr("x720")));
  EXPECT_THAT(master, ::testing::AllOf(HasSubstr("x360"), HasSubstr("x180"), HasSubstr("TYPE=AUDIO")));
}

}  // namespace
}  // namespace touchline::edge
