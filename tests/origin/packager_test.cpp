// What packagers other than ffmpeg upload, at three simulated origins. Their boxes do not tell tracks apart.
#include <gmock/gmock.h>

#include <random>

#include "model/tracks.h"
#include "origin/encoder/status.h"
#include "origin/ingest/uploads/encoder_requests.h"
#include "sealed_tracks.h"
#include "support/multiplex.h"

namespace touchline::origin {
namespace {

using testing::chunked_output;

constexpr int parts = chunked_output::parts;
constexpr millis packaged_part_ms = segment_period_ms / parts;

/// H and L are pictures, and K has a key frame in every part. E and S are sound. All have one timescale.
const chunked_output& packaged_stream(char name) {
  static const auto picture = [](std::string_view more) {
    return testing::encode_multiplex(fmt::format(
        "-f lavfi -i testsrc=size=128x72:rate=10:d=30 -c:v libx264 -preset ultrafast -pix_fmt yuv420p "
        "-video_track_timescale 48000 {}",
        more));
  };
  static const auto sound = [](int hertz) {
    return testing::encode_multiplex(fmt::format("-f lavfi -i sine={}:r=48000:d=30 -c:a libopus", hertz));
  };
  static const std::map<char, chunked_output> streams{{'H', picture("")},
                                                      {'L', picture("-s 64x36")},
                                                      {'K', picture("-g 4")},
                                                      {'E', sound(440)},
                                                      {'S', sound(880)}};
  return streams.at(name);
}

class Packager : public ::testing::TestWithParam<unsigned> {
 protected:
  void init_at(millis at_ms, char name) {
    plan.emplace(at_ms, [=](const publish_queue& at) {
      return upload_init(at, "final", {fmt::format("{}_init.mp4", name)}, packaged_stream(name).init);
    });
  }
  void file_at(millis at_ms, const std::string& path, const std::string& bytes) {
    plan.emplace(at_ms, [=](const publish_queue& at) { return upload_segment(at, "final", {path}, bytes); });
  }
  void segment_at(millis at_ms, char name, int number, int part_count = parts) {
    const std::string bytes = packaged_stream(name).segment(number, part_count);
    labels[util::sha256(bytes)] = fmt::format("{}{}", name, number);
    file_at(at_ms, fmt::format("{}_{}.m4s", name, number), bytes);
  }
  /// Each part as a file, and then their segment.
  void push_parts(std::string_view names, int part_count, millis started_ms = 0) {
    for (const char name : names) {
      init_at(started_ms + static_cast<millis>(names.find(name)), name);
      for (int sent = 0; sent < part_count; ++sent) {
        const millis due_ms = started_ms + ((sent + 1) * packaged_part_ms);
        file_at(due_ms + jitter_ms(), fmt::format("{}_{}.m4s.{}", name, sent / parts, sent % parts),
                packaged_stream(name).chunks.at(sent));
        if ((sent + 1) % parts == 0 || sent + 1 == part_count) {
          segment_at(due_ms + jitter_ms(), name, sent / parts, (sent % parts) + 1);
        }
      }
    }
  }
  millis jitter_ms() { return static_cast<millis>(random() % (1 + (40 * GetParam()))); }

  /// Runs the plan, and describes each track. A bar is a break in the source, and "!" the wrong init.
  std::vector<std::string> play() {
    for (const auto& [at_ms, make] : std::exchange(plan, {})) {
      rig.world.run_for(began_ms + at_ms - rig.wall_ms());
      const auto id = static_cast<node_id>(random() % 3);
      rig.send(id, make(rig.at(id)));
    }
    rig.world.run_for(12'000);
    return describe_tracks(rig, std::bind_front(&Packager::label_of, this));
  }
  std::string label_of(const model::seal& sealed, track_id id) {
    std::string text;
    for (const std::string& hash : model::base_hashes(sealed, id)) {
      const auto found = labels.find(hash);
      text += found == labels.end() ? " ?" : " " + found->second;
      if (found != labels.end() &&
          rig.read(0, model::init_hash(sealed, id)) != packaged_stream(found->second[0]).init) {
        text += '!';
      }
    }
    return text.erase(0, 1);
  }
  static auto are_whole(std::string_view names, int last) {
    std::vector<std::string> tracks;
    for (const char name : names) {
      tracks.push_back(testing::segment_names(name, 0, last));
    }
    return ::testing::UnorderedElementsAreArray(tracks);
  }
  const video_head& head() { return rig.feed(0).match("final")->video(); }

  three_origins rig;
  millis began_ms = rig.wall_ms();
  std::mt19937 random{GetParam()};
  std::multimap<millis, std::function<submission(const publish_queue&)>> plan;
  std::map<std::string, std::string> labels;  // by hash
};

TEST_P(Packager, SoundThatOvertakesThePictureIsNotTakenForIt) {
  init_at(0, 'H');
  init_at(20, 'E');
  for (int number = 0; number < 6; ++number) {
    segment_at(2000 * millis{number + 1}, 'E', number);
    segment_at((2000 * millis{number + 1}) + 20 + jitter_ms(), 'H', number);
  }
  EXPECT_THAT(play(), are_whole("HE", 5));
}

TEST_P(Packager, WhoseManifestStartsAfterItsFirstFilesHasEachPublishedWithItsOwnInit) {
  std::string manifest = R"(<MPD type="dynamic"><Period>)";
  for (const char name : std::string_view("HLES")) {
    init_at(jitter_ms(), name);
    for (int number = 0; number < 6; ++number) {
      segment_at((2000 * millis{number + 1}) + jitter_ms(), name, number);
    }
    manifest += fmt::format(R"(<AdaptationSet><Representation><SegmentTemplate startNumber="1"
        initialization="{0}_init.mp4" media="{0}_$Number$.m4s"/></Representation></AdaptationSet>)",
                            name);
  }
  plan.emplace(2000 + jitter_ms(), [manifest](const publish_queue& at) {
    return upload_manifest(at, "final", "live.mpd",
                           media::read_manifest(manifest + "</Period></MPD>").value());
  });
  EXPECT_THAT(play(), are_whole("HLES", 5));
}

TEST_P(Packager, ThatPushesPartsHasOnlyItsWholeSegmentsPublished) {
  push_parts("HLES", 6 * parts);
  for (const char name : std::string_view("HLES")) {
    plan.emplace(2000 + jitter_ms(), [name](const publish_queue& at) {
      return upload_playlist(
          at, "final", fmt::format("{}.m3u8", name),
          {.init_uri = fmt::format("{}_init.mp4", name), .segment_uris = {fmt::format("{}_0.m4s", name)}});
    });
  }
  EXPECT_THAT(play(), are_whole("HLES", 5));
  EXPECT_THAT(encoder_status_of(head()).left_out,
              ::testing::ElementsAre("low-latency parts that come as files"));
}

TEST_P(Packager, SoHasOneWhosePartsAllStartWithKeyFrames) {
  push_parts("KE", 6 * parts);
  EXPECT_THAT(play(), are_whole("KE", 5));
}

TEST_P(Packager, SoHasOneOfSoundAlone) {
  push_parts("E", 8 * parts);
  EXPECT_THAT(play(), are_whole("E", 7));
}

TEST_P(Packager, LosesNoLastSegmentOfOnePartAndMayStartAgain) {
  push_parts("H", (5 * parts) + 1);
  push_parts("H", 4 * parts, 13'000);
  EXPECT_THAT(play(), ::testing::ElementsAre("H0 H1 H2 H3 H4 H5 | H0 H1 H2 H3"));
}

INSTANTIATE_TEST_SUITE_P(, Packager, ::testing::Range(0U, 12U));

}  // namespace
}  // namespace touchline::origin
