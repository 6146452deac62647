// Who is sent to the CDN from the queue of an edge whose link carries 42 viewers, and when they hear of it.
#include "edge/simulated_network.h"

namespace touchline::testing {
namespace {

struct cdn_queue : ::testing::Test {
  struct app {
    session_claims session;
    std::string query;
    segment_number next = 0;
    track_id track = 0;
    int from_cdn = 0;
    simulated_connection line;
  };

  explicit cdn_queue(std::uint32_t machines = 1) : net({.machines = machines, .cdn = {.url = "http://cdn"}}) {
    net.set_costs({.link_mbit_s = 20, .stated_mbit_s = 20});
    net.set_segment_bytes(100'000);
    machine.feed.blobs = [this](std::string_view hash) {
      return hash == "sound" ? sound : machine.feed.base;
    };
    model::seal& each = machine.feed.in_each_seal;
    for (const bool is_sound : {false, true}) {
      model::track& track = *each.add_tracks();
      track.set_kind(is_sound ? model::audio_track : model::video_track);
      track.mutable_media()->add_hashes(is_sound ? "sound" : "base");
    }
    clock.every(500, [this] { machine.hear_time(machine.host.wall_ms()); });
    machine.core.context().cdn.set_working(true);
    net.start_match(1);
    net.run_s(4);
  }

  /// Each asks for a picture and then its sound, as the player module does.
  void add(int count, const std::string& query, std::optional<segment_number> from = std::nullopt) {
    for (; count > 0; --count) {
      app& one = apps.emplace_back();
      one.session = {.session = {.random = apps.size()}, .match = 1};
      one.query = query;
      one.next = from.value_or(match.next());
      one.line.on_response = [this, &one] { take_answer(one); };
      ask(one);
      net.world.run_for(200);
    }
  }
  void ask(app& one) {
    one.line.last.reset();
    machine.core.segments().get(
        {{.query = one.query}, one.line.open(machine, machine.host.now_ms()), one.session, match, one.track},
        one.next);
  }
  void take_answer(app& one) {
    const simulated_connection::answer& got = one.line.last.value();
    if (got.status == 200) {
      one.from_cdn += got.headers.find("Touchline-Video") != std::string::npos ? 1 : 0;
      one.next += one.track;
      one.track = 1 - one.track;
    }
    machine.host.after(got.last_byte_ms - machine.host.now_ms(), [this, &one] { ask(one); });
  }

  simulated_network net;
  simulated_edge& machine = net.edges[0];
  feed::match& match = machine.feed.match(1);
  shared_bytes sound = share(std::string(5000, 'x'));
  util::timer clock{machine.host};
  std::deque<app> apps;
};

TEST_F(cdn_queue, requests_for_sound_send_nobody_there_from_a_link_that_fits) {
  add(36, "wait=4000&cdn=1");
  net.run_s(20);
  for (const app& one : apps) {
    EXPECT_GE(one.next + 1, match.next());
    EXPECT_EQ(one.from_cdn, 0) << one.session.session.random;
  }
}

TEST_F(cdn_queue, places_reserved_for_viewers_who_have_not_come_send_nobody_there) {
  add(20, "wait=4000&cdn=1");
  net.run_s(4);
  const auto from_cdn = [this] { return std::ranges::count_if(apps, &app::from_cdn); };
  ASSERT_EQ(from_cdn(), 0);
  for (std::uint64_t moved = 1000; moved < 1060; ++moved) {
    machine.core.context().viewers.take({.session = {.random = moved}, .match = 1}, false);
  }
  net.run_s(4);
  EXPECT_EQ(from_cdn(), 0);
}

/// Joins may fill half of its link.
struct cdn_queue_of_two : cdn_queue {
  cdn_queue_of_two() : cdn_queue(2) {}
};

TEST_F(cdn_queue_of_two, nor_do_the_apps_of_a_drained_edge_when_they_come) {
  add(20, "wait=4000&cdn=1");
  net.run_s(4);
  for (std::uint64_t moved = 21; moved <= 50; ++moved) {
    machine.core.context().viewers.take({.session = {.random = moved}, .match = 1}, false);
  }
  add(30, "wait=4000&cdn=1");
  net.run_s(10);
  for (const app& one : apps | std::views::take(20)) {
    EXPECT_GE(one.next + 1, match.next());
    EXPECT_EQ(one.from_cdn, 0) << one.session.session.random;
  }
  EXPECT_GT(apps.back().from_cdn, 0);
}

TEST_F(cdn_queue, the_last_to_have_come_go_there_when_the_link_cannot_send_a_backlog_to_all_in_time) {
  add(36, "wait=8000&cdn=1");
  net.run_s(6);
  net.stalled = true;
  net.run_s(2);
  net.stalled = false;
  net.run_s(5);
  for (const app& one : apps) {
    const std::uint64_t order = one.session.session.random;
    EXPECT_GE(one.next + 1, match.next());
    EXPECT_TRUE(one.from_cdn > 0 ? order > 15 : order < 24) << order;
  }
}

TEST_F(cdn_queue, rewinders_send_no_live_viewer_there) {
  net.run_s(70);
  match.info.mutable_choices()->set_rewind_s(3600);
  add(30, "wait=4000&cdn=1");
  add(40, "wait=4000", 0);
  net.run_s(10);
  EXPECT_FALSE(machine.core.load().overfull()) << "one who is moved is a newcomer, and goes to the CDN";
  for (const app& one : apps | std::views::take(30)) {
    EXPECT_GE(one.next + 1, match.next());
    EXPECT_EQ(one.from_cdn, 0) << one.session.session.random;
  }
}

/// The link has room for them all, but not in what is left of this period.
TEST_F(cdn_queue, those_whose_wait_has_run_out_are_sent_there_too_if_a_burst_will_end_late) {
  add(36, "wait=200&cdn=1");
  net.run_s(6);
  const auto from_cdn = [this] { return std::ranges::count_if(apps, &app::from_cdn); };
  ASSERT_EQ(from_cdn(), 0);
  machine.compositor.cost_ms = 800;
  net.run_s(4);
  EXPECT_GT(from_cdn(), 0);
}

TEST_F(cdn_queue, those_who_are_there_do_not_wait_for_a_backlog_of_other_viewers_video) {
  add(43, "wait=4000");
  add(10, "wait=4000&cdn=1");
  net.run_s(6);
  net.stalled = true;
  net.run_s(6);
  net.stalled = false;
  const segment_number before = match.next();
  ASSERT_TRUE(net.world.run_until([&] { return match.next() > before; }, 3000));
  net.world.run_for(1500);
  for (const app& one : apps | std::views::drop(43)) {
    EXPECT_GT(one.from_cdn, 0);
    EXPECT_EQ(one.next, match.next());
  }
}

}  // namespace
}  // namespace touchline::testing
