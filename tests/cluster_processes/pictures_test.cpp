// A choice of picture, from `touchline ingest` to what each viewer decodes and earns.
#include <gmock/gmock.h>

#include "build_paths.h"
#include "pixels/real_video.h"
#include "support/program.h"
#include "support/running_cluster.h"

namespace touchline::testing {
namespace {

class pictures : public ::testing::TestWithParam<int> {
 protected:
  static constexpr int segments = 4;
  static constexpr std::size_t frames = 10;  // of a segment

  pictures() {
    cluster.create_match("final",
                         R"({"languages":["en"],"stats":["score"],"sponsors":["aurora"],"compositor":"pixels",
                                      "pictures":["moments","cards","clean"]})");
    cluster.publish_events(
        "final", fmt::format(R"({{"seq":1,"time":{},"type":"lower_third","text":"Welcome","duration_s":2}})",
                             wall_ms() - 30'000));
    const std::string file = (folder.path() / "white.mp4").string();
    ffmpeg(fmt::format("-f lavfi -i color=white:s=320x180:r={}:d={} -f lavfi -i sine=d={} {}", frames,
                       segments, segments, file));
    const auto ran =
        run_program({"ingest", "--cluster", cluster.dir(), "--match", "final", "--input", file, "--rungs",
                     "180", "--segment-seconds", "1", "--parts", std::to_string(GetParam())});
    EXPECT_EQ(ran.status, 0) << ran.output;
  }

  [[nodiscard]] std::string join(std::string_view edge, std::string_view picture) const {
    return cluster.join(
        edge, "final",
        fmt::format(R"({{"language":"en","stats":"score","sponsor":"aurora"{}}})", picture))["urls"][0];
  }

  /// It waits out plain answers, which an edge gives while it loads its fonts.
  static std::string fetch(const std::string& url) {
    answer got;
    EXPECT_TRUE(eventually([&] {
      got = http("GET", url);
      return got.status == 200 && got.body.find(R"("plain":true)") == std::string::npos;
    })) << url
        << ' ' << got.status;
    return got.body;
  }

  /// For each segment: `C` for cards with a receipt, or `-` for white to the corner with none.
  static std::string watched(const std::string& session) {
    std::string stream = fetch(session + "/init.mp4");
    std::vector<bool> receipts;
    for (int number = 0; number < segments; ++number) {
      const std::string segment = fetch(fmt::format("{}/{}.m4s", session, number));
      stream += segment;
      receipts.push_back(!receipt_in(segment).empty());
    }
    const std::string corners = pixels::samples_in(stream, "2:2:0:178");
    EXPECT_EQ(corners.size(), segments * frames * 6);
    std::string shown;
    for (std::size_t number = 0; number < segments; ++number) {
      const bool clean = static_cast<unsigned char>(corners.at((((number + 1) * frames) - 1) * 6)) > 128;
      shown += clean == receipts[number] ? '?' : "C-"[clean ? 1 : 0];
    }
    return shown;
  }

  scratch_folder folder;
  running_cluster cluster{1, 2};
};

TEST_P(pictures, each_viewer_gets_the_one_it_chose_and_only_cards_earn) {
  EXPECT_EQ(watched(join("s0-m0", R"(,"picture":"cards")")), "CCCC");
  EXPECT_EQ(watched(join("s0-m1", R"(,"picture":"clean")")), "----");
  const std::string session = join("s0-m0", "");
  EXPECT_EQ(watched(session), "CC--");
  const answer changed =
      put_preferences(session, R"({"language":"en","stats":"score","sponsor":"aurora","picture":"clean"})");
  EXPECT_EQ(changed.json()["picture"], "clean");
  EXPECT_EQ(watched(session), "----");
}

INSTANTIATE_TEST_SUITE_P(parts, pictures, ::testing::Values(1, 2));

}  // namespace
}  // namespace touchline::testing
