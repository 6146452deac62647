// The widest ladder, at origins that are 150 ms apart.
#include <list>

#include "origin/encoder/status.h"
#include "simulated_ingest.h"
#include "support/seeds.h"

namespace touchline::origin {
namespace {

/// As in docs/regions.md.
constexpr millis median_election_ms = 850;

/// The seed chooses whole segments or parts, the encoders' regions, and the faults.
class FarLadder : public ::testing::TestWithParam<std::uint64_t> {
 protected:
  static bool in_parts() { return GetParam() % 2 == 0; }
  static node_id region(int after_first) { return static_cast<node_id>((GetParam() + after_first) % 3); }

  void encode(node_id home, bool file_by_file = false) {
    const millis behind_ms = encoders.empty() ? 0 : rig.world.between(0, 200);
    running.push_back(&encoders.emplace_back(
        rig, simulated_ingest::options{home, in_parts(), file_by_file, began_ms + behind_ms}));
  }

  void play(millis for_ms) {
    for (const millis until_ms = rig.wall_ms() + for_ms; rig.wall_ms() < until_ms; rig.world.run_for(20)) {
      for (simulated_ingest* each : running) {
        each->tick(connected.contains(each->home()) ? connected : std::set{each->home()});
      }
      watch(*connected.begin());
    }
  }

  void watch(node_id at) {
    const match_metadata* match = rig.feed(at).match("final");
    if (match == nullptr || !match->has_all_seals()) {
      return;
    }
    while (seals.size() < match->video().next()) {
      seals.push_back(rig.seal(at, static_cast<segment_number>(seals.size())));
    }
    if (const std::pair place(match->video().next(), match->video().open().parts_size()); place > newest) {
      newest = place;
      advanced_ms = rig.wall_ms();
    }
    longest_wait_ms = std::max(longest_wait_ms, rig.wall_ms() - advanced_ms.value_or(rig.wall_ms()));
  }

  /// Its encoder is killed too, or is cut off with it. etcd's leader was there, or moves all the same.
  void lose_for_a_while(node_id lost, bool killed) {
    connected.erase(lost);
    if (killed) {
      std::erase_if(running, [lost](simulated_ingest* each) {
        if (each->home() == lost) {
          each->hang_up();
        }
        return each->home() == lost;
      });
      rig.kill(lost);
    }
    rig.world.isolate({lost});
    const auto leader = static_cast<node_id>((lost + rig.world.between(1, 2)) % 3);
    for (node_id id = 0; id < 3; ++id) {
      rig.etcd(id).reachable = false;
      rig.etcd(id).one_way_ms = id == leader ? 76 : 151;
    }
    play(median_election_ms);
    std::ranges::for_each(connected, [this](node_id id) { rig.etcd(id).reachable = true; });
    play(6000);
    rig.world.heal();
    if (killed) {
      rig.start(lost);
    }
    rig.etcd(lost).reachable = true;
    rig.etcd(lost).one_way_ms = 151;
    play(1500);
    connected.insert(lost);
    if (killed) {
      encode(lost);
    }
  }

  void expect_every_frame_once() {
    std::vector<std::string> shown(in_parts() ? 1 : simulated_ingest::tracks);
    millis shown_ms = 0;
    const millis played_ms = rig.wall_ms() - began_ms;
    for (const model::seal& sealed : seals) {
      ASSERT_EQ(sealed.tracks_size(), simulated_ingest::tracks) << sealed.number();
      shown_ms += sealed.duration_ms();
      for (std::size_t id = 0; id < shown.size(); ++id) {
        for (const std::string& hash : model::base_hashes(sealed, static_cast<track_id>(id))) {
          shown[id] += simulated_ingest::names_in(rig.read(0, hash));
        }
      }
    }
    EXPECT_LE(played_ms - shown_ms, 2 * segment_period_ms) << "the video has fallen behind";
    for (int track = 0; track < std::ssize(shown); ++track) {
      std::string expected;
      for (int part = 0; part < shown_ms / simulated_ingest::part_ms; ++part) {
        expected += simulated_ingest::name_of(track, part);
      }
      ASSERT_EQ(shown[track], expected);
    }
    EXPECT_EQ(encoder_status_of(rig.feed(0).match("final")->video()).discontinuities, 0U);
  }

  three_origins rig{GetParam(), {{"eu", "us", "asia"}, 150}};
  millis began_ms = rig.wall_ms() + 200;
  std::list<simulated_ingest> encoders;
  std::vector<simulated_ingest*> running;
  std::set<node_id> connected{0, 1, 2};
  std::vector<model::seal> seals;
  std::pair<segment_number, int> newest;  // and the parts of the open segment
  std::optional<millis> advanced_ms;
  millis longest_wait_ms = 0;

  void SetUp() override { rig.world.run_for(began_ms - rig.wall_ms()); }
};

TEST_P(FarLadder, TwinsKeepTheirPlacesWhileNothingFails) {
  encode(region(0));
  play(2000 * rig.world.between(1, 3));
  encode(region(1));
  play(14'000);
  const std::uint32_t changes = seals.empty() ? 0 : seals.back().source_discontinuities();
  play(10'000);
  expect_every_frame_once();
  ASSERT_FALSE(seals.empty());
  EXPECT_EQ(seals.back().source_discontinuities(), changes);
}

TEST_P(FarLadder, CatchesUpAfterAStartThatGoesFileByFile) {
  encode(region(0), true);
  play(40'000);
  expect_every_frame_once();
}

TEST_P(FarLadder, LosesNoFrameAndStallsNoViewerWithTheLiveEncodersRegion) {
  encode(region(0));
  play(6000);
  encode(region(1));
  for (int loss = 0; loss < 2; ++loss) {
    play(rig.world.between(12'000, 14'000));
    const auto live = std::ranges::find(running, false, &simulated_ingest::stands_by);
    ASSERT_NE(live, running.end());
    lose_for_a_while((*live)->home(), rig.world.chance(0.5));
  }
  play(4000);
  expect_every_frame_once();
  EXPECT_LE(longest_wait_ms, 2 * segment_period_ms);
}

INSTANTIATE_TEST_SUITE_P(, FarLadder, ::testing::ValuesIn(testing::seeds(6)));

using FarBacklog = FarLadder;

TEST_P(FarBacklog, OfATwinIsSoonWorkedOffAndItCanThenTakeOver) {
  encode(region(0));
  play(6000);
  encode(region(1));
  play(10'000);
  simulated_ingest* const twin = running.back();
  ASSERT_TRUE(twin->stands_by());
  running.pop_back();
  play(26'000);
  running.push_back(twin);
  play(5000);
  EXPECT_LE(twin->backlog(), 2U);
  lose_for_a_while(region(0), true);
  play(4000);
  expect_every_frame_once();
  EXPECT_LE(longest_wait_ms, 2 * segment_period_ms);
}

INSTANTIATE_TEST_SUITE_P(, FarBacklog, ::testing::ValuesIn(testing::seeds(2)));

}  // namespace
}  // namespace touchline::origin
