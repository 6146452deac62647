#include "publishing/pitch_video.h"

#include <absl/strings/str_join.h>

#include "pixels/base_encoding.h"
#include "pixels/further_bases.h"

namespace touchline::publishing {
namespace {

/// The muxer closes a fragment only when it has the first frames of the next.
constexpr int frames_ahead = 5;

/// The frames are taken to be in BT.709 already, since converting them would cost more than encoding them.
std::string pitch_options(pixels::base_encoding encoding) {
  encoding.filter.insert(0, "setparams=colorspace=bt709:range=tv,");
  return absl::StrJoin(encoding.arguments(), " ") + " -sws_flags bilinear -crf 28";
}

}  // namespace

pitch_video::pitch_video(const match_settings& settings)
    : pitch_(settings.seed, settings.incidents_per_minute),
      picture_(settings.pixels ? 2 : 1),
      frames_a_part_(1 + ((pitch_frames_a_segment - 1) / static_cast<int>(settings.parts))),
      usual_(picture_,
             settings.pixels ? pitch_options(pixels::base_encoding_for(picture_.height()))
                             : "-c:v libx264 -threads 1 -preset veryfast -crf 36",
             frames_a_part_) {
  if (settings.pictures) {
    clean_.emplace(picture_, pitch_options(pixels::clean_encoding_for(picture_.height())), frames_a_part_);
  }
}

std::optional<base_segment> pitch_video::segment(segment_number /*number*/) {
  send_frames(pitch_frames_a_segment + (init_ ? 0 : frames_ahead));
  if (!init_) {
    init_ = share(usual_.receive_through("moov"));
    if (clean_) {
      clean_->receive_through("moov");
    }
  }
  base_segment made{.init = init_};
  for (int frames = 0; frames < pitch_frames_a_segment; frames += frames_a_part_) {
    std::string fragment = usual_.receive_through("mdat");
    if (clean_) {
      pixels::attach_base(fragment, model::clean_base, clean_->receive_through("mdat"));
    }
    made.bytes += fragment;
  }
  return made;
}

void pitch_video::send_frames(int count) {
  for (int index = 0; index < count; ++index) {
    const std::string& frame = picture_.draw(pitch_);
    usual_.send_frame(frame);
    if (clean_) {
      clean_->send_frame(frame);
    }
    for (millis passed_ms = 0; passed_ms < pitch_frame_ms; passed_ms += play_simulation::step_ms) {
      pitch_.step();
    }
  }
}

}  // namespace touchline::publishing
