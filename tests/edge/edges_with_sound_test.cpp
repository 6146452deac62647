// Three edges behind one link, whose viewers ask for sound once they have the video, as the player module
// does.
#include <gtest/gtest.h>

#include "support/simulated_tcp.h"

namespace touchline::testing {
namespace {

constexpr std::size_t video_bytes = 115'000;
constexpr std::size_t sound_bytes = 33'000;

struct sending_edge {
  struct viewer {
    simulated_tcp video;
    simulated_tcp sound;
  };
  struct response {
    std::uint32_t viewer = 0;
    http::traffic_class traffic{};
    millis base_ms = 0;
  };

  explicit sending_edge(util::scheduler& clock) : window(clock) {}

  void begin_burst(millis base_ms) {
    window.expect(viewers.size(), video_bytes + sound_bytes, 2000, 350);
    for (std::uint32_t number = 0; number < viewers.size(); ++number) {
      ready.push_back({number, http::traffic_class::video, base_ms});
    }
  }

  void send_ready(fake_world& world, bottleneck& link) {
    for (; !ready.empty() && window.is_open(); ready.pop_front()) {
      const response next = ready.front();
      const bool video = next.traffic == http::traffic_class::video;
      simulated_tcp& to = video ? viewers[next.viewer].video : viewers[next.viewer].sound;
      const std::size_t bytes = video ? video_bytes : sound_bytes;
      window.sending(to, 0, bytes, next.traffic, next.viewer);
      to.send(world, link, world.now_ms(), bytes, [this, next, video](double at_ms) {
        if (video) {
          longest_ms = std::max(longest_ms, at_ms - static_cast<double>(next.base_ms));
          ready.push_back({next.viewer, http::traffic_class::sound, next.base_ms});
        }
      });
    }
  }

  http::send_window window;
  std::deque<viewer> viewers;
  std::deque<response> ready;
  double longest_ms = 0;
};

using edges_with_sound = ::testing::TestWithParam<std::uint64_t>;
INSTANTIATE_TEST_SUITE_P(seeds, edges_with_sound, ::testing::Range<std::uint64_t>(1, 9));

TEST_P(edges_with_sound, none_is_starved_of_a_link_that_they_fill_to_60_percent) {
  fake_world world(GetParam());
  bottleneck link{.mbit_s = 100, .depth_ms = 100};
  std::deque<sending_edge> edges;
  for (node_id id = 0; id < 3; ++id) {
    edges.emplace_back(world[id]);
  }
  for (std::size_t period = 1; period <= 20; ++period) {
    for (sending_edge& each : edges) {
      each.viewers.resize(std::min<std::size_t>(3 * period, 33));
      world.at(world.now_ms() + world.between(5, 50),
               [&each, base_ms = world.now_ms()] { each.begin_burst(base_ms); });
    }
    for (millis ms = 0; ms < 2000; ++ms) {
      world.run_for(1);
      for (sending_edge& each : edges) {
        each.send_ready(world, link);
      }
    }
  }
  for (const sending_edge& each : edges) {
    EXPECT_LT(each.longest_ms, 2300);
  }
}

}  // namespace
}  // namespace touchline::testing
