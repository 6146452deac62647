// Real H.264 at several sizes, with commentaries, as the files that an HLS encoder uploads. ffmpeg encodes a
// short clip before the rehearsal, and it is then played in a loop, on a timeline that runs on.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "publishing/sources.h"
#include "rehearsal/scenario/scenario.h"
#include "rehearsal/wire.pb.h"

namespace touchline::rehearsal {

class ladder_video final : public publishing::video_source {
 public:
  /// Takes a few seconds. Throws if ffmpeg fails, or if pixels are wanted and there is no decoder.
  explicit ladder_video(const scenario& settings);

  std::optional<publishing::base_segment> segment(segment_number number) override;
  /// Adds what viewers must get of each track.
  void describe(wire::segment& published) const;

 private:
  struct track {
    std::string name;
    std::string init;
    std::uint32_t timescale = 0;
    std::vector<std::string> clip;
    std::vector<std::uint64_t> pictures;  // a digest for each of the clip's segments, with pixels

    [[nodiscard]] std::string segment(segment_number number) const;
    [[nodiscard]] std::string playlist(segment_number newest) const;
  };

  void read_track(const std::filesystem::path& folder, std::string name);

  bool pixels_;
  std::size_t rungs_;
  std::string master_playlist_;
  std::vector<track> tracks_;  // the renditions, and then the commentaries
};

}  // namespace touchline::rehearsal
