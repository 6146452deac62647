// Real H.264 of a generated match. It plays the same seed as match_generator, so the ball in the picture is
// the ball in the tracking.
#pragma once

#include <optional>

#include "model/types.h"
#include "publishing/match_generator.h"
#include "publishing/pitch_encoder.h"
#include "publishing/play_simulation.h"
#include "publishing/sources.h"

namespace touchline::publishing {

class pitch_video final : public video_source {
 public:
  /// With `settings.pixels` it is 720p, and can take bands. Throws if ffmpeg cannot be started.
  explicit pitch_video(const match_settings& settings);

  /// The next two seconds, whatever the number. It waits for the encoder, and throws if that has died.
  std::optional<base_segment> segment(segment_number number) override;

 private:
  void send_frames(int count);

  play_simulation pitch_;
  pitch_picture picture_;
  int frames_a_part_;
  pitch_encoder usual_;
  std::optional<pitch_encoder> clean_;  // with `settings.pictures`
  shared_bytes init_;
};

}  // namespace touchline::publishing
