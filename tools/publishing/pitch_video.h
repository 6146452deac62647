// Real H.264 of a generated match, from one ffmpeg that runs for as long as this does. It plays the same
// seed as match_generator, so the ball in the picture is the ball in the tracking.
#pragma once

#include <sys/types.h>

#include <string>

#include "model/types.h"
#include "publishing/match_generator.h"
#include "publishing/pitch_picture.h"
#include "publishing/play_simulation.h"
#include "publishing/sources.h"

namespace touchline::publishing {

class pitch_video final : public video_source {
 public:
  /// With `settings.pixels` it is 720p, and can take bands. Throws if ffmpeg cannot be started.
  explicit pitch_video(const match_settings& settings);
  pitch_video(const pitch_video&) = delete;
  pitch_video& operator=(const pitch_video&) = delete;
  ~pitch_video() override;

  /// The next two seconds, whatever the number. It waits for the encoder, and throws if that has died.
  std::optional<base_segment> segment(segment_number number) override;

 private:
  void send_frames(int count);
  /// The encoder's output up to and including the next box of this type.
  std::string receive_through(std::string_view type);

  play_simulation pitch_;
  pitch_picture picture_;
  int frames_a_part_;
  int socket_ = -1;  // the encoder's input and output
  pid_t encoder_ = 0;
  std::string received_;
  shared_bytes init_;
};

}  // namespace touchline::publishing
