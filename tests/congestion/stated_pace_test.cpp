#include <gtest/gtest.h>

#include <deque>

#include "congestion/send_window.h"
#include "support/fake_world.h"

namespace touchline::congestion {
namespace {

struct unheard_socket final : send_window::connection {
  [[nodiscard]] std::optional<io::tcp_progress> progress(std::uint64_t /*serial*/) const override {
    return {};
  }
  void cap_pace(std::optional<double> /*bytes_per_ms*/) override {}
};

/// In a second, from that many of four windows that share a link of 1,000 bytes a millisecond.
int kilobytes_sent_by(std::size_t busy_loops, bool as_spare) {
  testing::fake_world world(1);
  unheard_socket socket;
  const auto link = std::make_shared<stated_pace>();
  std::deque<send_window> windows;
  for (node_id loop = 0; loop < 4; ++loop) {
    windows.emplace_back(world[loop], 8, link);
  }
  int sent = 0;
  for (int ms = 0; ms < 1000; ++ms, world.run_for(1)) {
    for (std::size_t loop = 0; loop < busy_loops; ++loop) {
      for (; as_spare ? windows[loop].take_spare(1000) : windows[loop].is_open(); ++sent) {
        windows[loop].sending(socket, 0, as_spare ? 0 : 1000, traffic_class::video);
      }
    }
  }
  return sent;
}

TEST(stated_pace, one_loop_has_all_of_the_rate_and_four_have_no_more) {
  for (const bool as_spare : {false, true}) {
    EXPECT_NEAR(kilobytes_sent_by(1, as_spare), 1000, 10) << as_spare;
    EXPECT_NEAR(kilobytes_sent_by(4, as_spare), 1000, 10) << as_spare;
  }
}

}  // namespace
}  // namespace touchline::congestion
