#include <gtest/gtest-spi.h>

#include "edge/simulated_network.h"

namespace touchline::testing {
namespace {

struct response_expiry : ::testing::Test {
  response_expiry() {
    net.start_match(1);
    net.join(1, 1, 0);
    net.run_s(5);
  }

  simulated_network::viewer& who() { return net.viewers.front(); }
  std::function<millis()> fetch(const std::string& query = "wait=1000") {
    by_hand.get(net.world, machine, who().token, who().next - 1, query);
    net.world.run_for(100);
    return by_hand.last.value().expires_ms;
  }
  simulated_connection::answer answer_to(std::vector<http::http_field> fields, std::string_view query = "") {
    fetch();  // dates the request
    by_hand.last.reset();
    machine.core.segments().get(
        {{.query = query, .fields = fields}, by_hand.open(machine), who().session, machine.feed.match(1)},
        who().next - 1);
    net.world.run_for(100);
    EXPECT_EQ(by_hand.last.value().status, 200);
    return by_hand.last.value();
  }
  void change_choice() {
    who().session.first_choice = nth(399);
    machine.sessions.set(who().session.session, nth(399));
  }
  void release_slot() {
    edge::viewer_table& viewers = machine.core.context().viewers;
    viewers.release(*viewers.find(who().session.session));
  }
  /// Asks as the server does of a body that has not arrived. Returns how long it lasted, up to 20 s.
  millis life_of(const std::function<millis()>& expires_ms) {
    const millis began_ms = machine.host.now_ms();
    while (machine.host.now_ms() < std::min(expires_ms(), began_ms + 20'000)) {
      net.world.run_for(1000);
    }
    return std::min<millis>(expires_ms() - began_ms, 20'000);
  }

  simulated_network net{{.machines = 1}};
  simulated_edge& machine = net.edges[0];
  simulated_connection by_hand;
};

TEST_F(response_expiry, is_within_4_s_of_the_last_lease_before_a_change) {
  const auto expires_ms = fetch();
  net.run_s(10);
  const millis renewed_ms = machine.host.now_ms();
  EXPECT_NEAR(expires_ms(), renewed_ms + 3900, 1);
  change_choice();
  net.run_s(6);
  EXPECT_NEAR(expires_ms(), renewed_ms + 3900, 1);
}

TEST_F(response_expiry, never_comes_to_a_download_that_keeps_up_with_the_video) {
  const millis asked_ms = machine.host.now_ms();
  machine.sessions.leases_end_ms = asked_ms + 200;
  const auto expires_ms = fetch();
  change_choice();
  EXPECT_NEAR(expires_ms(), asked_ms + segment_period_ms + 50, 50);
}

TEST_F(response_expiry, never_comes_to_a_viewer_who_changes_nothing) {
  EXPECT_EQ(life_of(fetch("")), 20'000);
}

TEST_F(response_expiry, does_not_come_because_an_idle_lease_was_given_up) {
  const auto expires_ms = fetch("");
  who().connection.on_response = [] {};
  net.patient = true;
  net.run_s(3);
  machine.sessions.leases_end_ms = -1;
  EXPECT_EQ(life_of(expires_ms), 20'000);
  EXPECT_EQ(machine.sessions.lease_ends_ms(0), 0);
}

TEST_F(response_expiry, comes_to_a_stock_player_too) {
  const auto expires_ms = fetch("");
  ASSERT_TRUE(expires_ms);
  change_choice();
  EXPECT_LE(life_of(expires_ms), 3900);
}

TEST_F(response_expiry, comes_at_an_edge_that_cannot_hear_of_changes) {
  const auto expires_ms = fetch();
  machine.sessions.replicas_answer = false;
  EXPECT_LE(life_of(expires_ms), 3900);
}

TEST_F(response_expiry, follows_the_replicas_once_the_slot_has_been_released) {
  who().connection.on_response = [] {};
  net.run_s(3);
  const auto expires_ms = fetch();
  release_slot();
  EXPECT_EQ(life_of(expires_ms), 20'000);
  ASSERT_EQ(machine.core.context().viewers.find(who().session.session), nullptr);
  net.world.run_for(100);
  change_choice();
  EXPECT_LE(life_of(expires_ms), 3900);
}

TEST_F(response_expiry, spares_a_native_player_half_a_body) {
  EXPECT_TRUE(answer_to({{"User-Agent", "GStreamer souphttpsrc 1.22.0 libsoup/3.2.2"}}).finish_once_begun);
  EXPECT_FALSE(answer_to({{"User-Agent", "Mozilla/5.0"}}).finish_once_begun);
  EXPECT_TRUE(answer_to({{"User-Agent", "Dalvik/2.1.0"}}).expires_ms);
  EXPECT_FALSE(answer_to({{"User-Agent", "Dalvik/2.1.0"}}, "wait=1000").finish_once_begun);
}

TEST_F(response_expiry, spares_a_native_player_that_an_app_has_renamed) {
  EXPECT_TRUE(answer_to({{"User-Agent", "App/1"}, {"X-Playback-Session-Id", "7"}}).finish_once_begun);
  EXPECT_FALSE(answer_to({{"User-Agent", "App/1"}, {"Accept", "*/*"}, {"Icy-MetaData", "1"}}).expires_ms);
  EXPECT_TRUE(answer_to({{"User-Agent", "App/1"}, {"Accept", "*/*"}}).expires_ms);
}

/// It then sends no header that a script does not.
TEST_F(response_expiry, known_issue_spares_androids_player_when_an_app_has_renamed_it) {
  const auto answer =
      answer_to({{"User-Agent", "App/1"}, {"Accept-Encoding", "identity"}, {"Connection", "Keep-Alive"}});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(answer.finish_once_begun), "");
}

/// They are spared because any reset can stop them for good.
TEST_F(response_expiry, known_issue_never_comes_to_ffmpeg_vlc_or_a_player_that_asks_for_a_range) {
  for (const http::http_field field : {http::http_field{"User-Agent", "Lavf/59.27.100"},
                                       {"User-Agent", "VLC/3.0.24 LibVLC/3.0.24"},
                                       {"Range", "bytes=0-"}}) {
    const auto expires_ms = answer_to({field}).expires_ms;
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(expires_ms), "");
  }
}

}  // namespace
}  // namespace touchline::testing
