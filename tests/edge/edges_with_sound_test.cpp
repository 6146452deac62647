// Three edges behind one link, which their viewers' video and sound fill to 60%.
#include <gtest/gtest.h>

#include "edge/delivery/spare_queue.h"
#include "support/simulated_tcp.h"

namespace touchline::testing {
namespace {

constexpr std::size_t video_bytes = 115'000;
constexpr std::size_t sound_track_bytes = 33'000;

struct sending_edge {
  struct viewer {
    simulated_tcp video;
    simulated_tcp sound;
    simulated_tcp logo;
  };
  struct response {
    std::uint32_t viewer = 0;
    congestion::traffic_class traffic{};
    millis base_ms = 0;
  };

  sending_edge(util::scheduler& clock, std::optional<millis> sound_ms)
      : window(clock), logos(clock, window), sound_after_ms(sound_ms) {}

  void begin_burst(millis base_ms) {
    window.expect(viewers.size(), video_bytes + sound_track_bytes, 2000, 350);
    for (std::uint32_t number = 0; number < viewers.size(); ++number) {
      ready.push_back({number, congestion::traffic_class::video, base_ms});
    }
  }

  void send_ready(fake_world& world, bottleneck& link) {
    for (; !ready.empty() && window.is_open(); ready.pop_front()) {
      const response next = ready.front();
      const bool video = next.traffic == congestion::traffic_class::video;
      simulated_tcp& to = video ? viewers[next.viewer].video : viewers[next.viewer].sound;
      const std::size_t bytes = video ? video_bytes : sound_track_bytes;
      window.sending(to, 0, bytes, next.traffic, next.viewer);
      const auto ask_for_sound = [this, next] {
        ready.push_back({next.viewer, congestion::traffic_class::sound, next.base_ms});
      };
      if (video && sound_after_ms) {
        world.at(world.now_ms() + *sound_after_ms, ask_for_sound);
      }
      to.send(world, link, world.now_ms(), bytes, [=, this](double at_ms) {
        late += video && at_ms - static_cast<double>(next.base_ms) >= 2300 ? 1 : 0;
        if (video && !sound_after_ms) {
          ask_for_sound();
        }
      });
    }
  }

  void ask_for_logos(fake_world& world, bottleneck& link, const shared_bytes& logo) {
    for (viewer& each : viewers) {
      logos.add(logo->size(), [&](bool granted) {
        if (granted) {
          window.sending(each.logo, 0, logo->size(), congestion::traffic_class::other);
          each.logo.send(world, link, world.now_ms(), logo->size(), [](double /*at_ms*/) {});
        }
      });
    }
  }

  congestion::send_window window;
  edge::spare_queue logos;
  std::optional<millis>
      sound_after_ms;  // its video has begun. Otherwise it follows it, as in the player module.
  std::deque<viewer> viewers;
  std::deque<response> ready;
  int late = 0;
};

/// Of 1,485 segments. Everyone asks for the logo, if there is one, once the audience has built.
int late_segments(std::uint64_t seed, std::optional<millis> sound_after_ms,
                  const shared_bytes& logo = nullptr, bool stated = false) {
  fake_world world(seed);
  bottleneck link{.mbit_s = 100, .depth_ms = 100};
  std::deque<sending_edge> edges;
  for (node_id id = 0; id < 3; ++id) {
    edges.emplace_back(world[id], sound_after_ms).window.set_link_rate(stated ? link.mbit_s / 3 * 0.95 : 0);
  }
  for (std::size_t period = 1; period <= 20; ++period) {
    for (sending_edge& each : edges) {
      each.viewers.resize(std::min<std::size_t>(3 * period, 33));
      world.at(world.now_ms() + world.between(5, 50),
               [&each, base_ms = world.now_ms()] { each.begin_burst(base_ms); });
      if (logo && period == 14) {
        each.ask_for_logos(world, link, logo);
      }
    }
    for (millis ms = 0; ms < 2000; ++ms) {
      world.run_for(1);
      for (sending_edge& each : edges) {
        each.send_ready(world, link);
      }
    }
  }
  return edges[0].late + edges[1].late + edges[2].late;
}

using edges_with_sound = ::testing::TestWithParam<std::uint64_t>;
INSTANTIATE_TEST_SUITE_P(seeds, edges_with_sound, ::testing::Range<std::uint64_t>(1, 9));

TEST_P(edges_with_sound, none_is_starved_of_a_link_that_they_fill_to_60_percent) {
  EXPECT_EQ(late_segments(GetParam(), std::nullopt), 0);
}

TEST_P(edges_with_sound, none_stays_slow_beside_an_idle_link_if_sound_is_sent_amid_its_video) {
  EXPECT_EQ(late_segments(GetParam(), 40), 0);
}

TEST_P(edges_with_sound, everyones_request_for_a_large_logo_makes_nobody_late_on_a_stated_link) {
  EXPECT_EQ(late_segments(GetParam(), std::nullopt, share(std::string(1'000'000, 'x')), true), 0);
}

TEST_P(edges_with_sound, nor_on_one_whose_rate_is_not_stated) {
  EXPECT_EQ(late_segments(GetParam(), std::nullopt, share(std::string(1'000'000, 'x'))), 0);
}

}  // namespace
}  // namespace touchline::testing
