#include "transcoder/cue_stream.h"

#include <cstdlib>
#include <utility>

namespace touchline::ingest {
namespace {

/// Cues come seconds ahead. One further off was most likely restamped by a multiplexer that did not adjust
/// it.
constexpr millis max_distance_ms = 600'000;

}  // namespace

bool cue_stream::add(const AVStream& stream, const AVPacket& packet) {
  if (!has_cues(stream)) {
    return false;
  }
  if (auto info = media::read_splice_info(std::string(packet.data, packet.data + packet.size)); !info) {
    left_out_.add(media::unreadable_cues);
  } else if (!info->splices.empty()) {
    unplaced_.push_back(std::move(*info));
  }
  return true;
}

std::vector<media::splice> cue_stream::take_for(const AVPacket& picture) {
  std::vector<media::splice> splices;
  if (picture.pts == AV_NOPTS_VALUE) {
    return splices;
  }
  for (const media::splice_info& info : std::exchange(unplaced_, {})) {
    if (const millis after_ms = info.after_ms(picture.pts); std::abs(after_ms) <= max_distance_ms) {
      info.append_at(after_ms, splices);
    } else {
      left_out_.add("SCTE-35 cues timed over 10 minutes from the picture");
    }
  }
  return splices;
}

}  // namespace touchline::ingest
