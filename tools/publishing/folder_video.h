// Video from a folder as ffmpeg's HLS muxer leaves it: one initialisation segment (*.mp4) and numbered media
// segments (*.m4s). Segment n of the match is the folder's nth, so a second run carries on from the first.
#pragma once

#include <filesystem>
#include <vector>

#include "media/fmp4.h"
#include "model/types.h"
#include "publishing/sources.h"

namespace touchline::publishing {

class folder_video final : public video_source {
 public:
  /// Reads every file once, and throws if any could not be played.
  explicit folder_video(const std::filesystem::path& folder);

  std::optional<base_segment> segment(segment_number number) override;
  [[nodiscard]] millis start_ms(segment_number number) const override;

  [[nodiscard]] std::size_t size() const { return files_.size(); }

 private:
  shared_bytes init_;
  media::init_info track_;
  std::vector<std::filesystem::path> files_;
  std::vector<millis> starts_ms_{0};
};

}  // namespace touchline::publishing
