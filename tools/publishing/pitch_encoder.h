// One ffmpeg that turns the pitch's frames into fragments of H.264, and runs for as long as this does.
#pragma once

#include <sys/types.h>

#include <string>
#include <string_view>

#include "model/types.h"
#include "publishing/pitch_picture.h"

namespace touchline::publishing {

constexpr millis pitch_frame_ms = 40;
constexpr int pitch_frames_a_segment = segment_period_ms / pitch_frame_ms;

class pitch_encoder {
 public:
  /// `encoding` is ffmpeg's options, with spaces between them. Throws if it cannot be started.
  pitch_encoder(const pitch_picture& picture, const std::string& encoding, int frames_a_part);
  pitch_encoder(const pitch_encoder&) = delete;
  pitch_encoder& operator=(const pitch_encoder&) = delete;
  ~pitch_encoder();

  /// These two wait for ffmpeg, and throw if it has died.
  void send_frame(std::string_view frame) const;
  /// Its output up to and including the next box of this type.
  std::string receive_through(std::string_view type);

 private:
  int socket_ = -1;  // its input and output
  pid_t process_ = 0;
  std::string received_;
};

}  // namespace touchline::publishing
