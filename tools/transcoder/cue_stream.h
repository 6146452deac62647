// The SCTE-35 cues of MPEG-TS. Each is timed from the next picture, so it follows whatever happens to that
// picture's timestamps.
#pragma once

#include "media/scte35.h"
#include "transcoder/av.h"
#include "transcoder/omissions.h"

namespace touchline::ingest {

class cue_stream {
 public:
  explicit cue_stream(omissions& left_out) : left_out_(left_out) {}

  static bool has_cues(const AVStream& stream) { return stream.codecpar->codec_id == AV_CODEC_ID_SCTE_35; }
  /// False unless the stream has cues.
  bool add(const AVStream& stream, const AVPacket& packet);
  std::vector<media::splice> take_for(const AVPacket& picture);

 private:
  omissions& left_out_;
  std::vector<media::splice_info> unplaced_;
};

}  // namespace touchline::ingest
