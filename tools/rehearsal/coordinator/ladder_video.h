// Real video at several sizes, with commentaries, as `touchline ingest` uploads it: each track in files of
// its own, or in parts as one multiplex. ffmpeg encodes a short clip before the rehearsal, and it is then
// played in a loop, on a timeline that runs on.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "media/h264/parameter_sets.h"
#include "model/match.pb.h"
#include "publishing/sources.h"
#include "rehearsal/scenario/scenario.h"
#include "rehearsal/wire.pb.h"

namespace touchline::rehearsal {

class ladder_video final : public publishing::video_source {
 public:
  /// Takes a few seconds. Throws if ffmpeg fails, or if pixels are wanted and there is no decoder.
  explicit ladder_video(const scenario& settings);

  std::optional<publishing::base_segment> segment(segment_number number) override;
  /// Adds what viewers must get of each track. `parts_kept` is 0 unless the segment closed short, and
  /// the segments that are described from then on must start where it ends.
  void describe(wire::segment& published, std::uint32_t parts_kept = 0);

 private:
  /// One series of files.
  struct stream {
    std::string name;
    std::string init;
    std::map<std::uint32_t, std::uint32_t> timescales;  // by track id
    std::vector<std::string> clip;
    std::vector<std::string> clean_clip;  // if viewers have a choice of picture, and it has video
    std::uint32_t clip_fragments = 0;

    [[nodiscard]] std::string segment(segment_number number, bool clean = false) const;
    /// With its clean base.
    [[nodiscard]] std::string upload(segment_number number) const;
    [[nodiscard]] std::string playlist(segment_number newest) const;
  };
  struct track {
    std::size_t stream = 0;
    std::uint32_t id = 0;
    bool video = false;
    std::string served_init;
    /// With pixels: for each of the clip's segments, a digest of its first 1, 2, 3... pictures.
    std::vector<std::vector<std::uint64_t>> pictures;
    std::optional<media::h264::parameter_sets> parameters;  // with pixels, unless it is HEVC
    model::retiming moved;                                  // in the next segment
  };

  static stream read_hls(const std::filesystem::path& folder, const std::string& name);
  static stream read_multiplex(std::string_view file);
  /// The rungs' streams come first.
  static std::vector<stream> encode(const scenario& settings, const std::filesystem::path& folder,
                                    bool clean);
  /// As viewers get it of that track.
  [[nodiscard]] std::string served(const track& of, const std::string& kept) const;
  void add(stream read);
  void close_up(std::string_view kept, std::string_view next);

  bool pixels_;
  bool encrypted_;
  std::uint32_t parts_;
  std::string languages_;
  std::string master_playlist_;
  std::vector<stream> streams_;
  std::vector<track> tracks_;  // the renditions, and then the commentaries
};

}  // namespace touchline::rehearsal
