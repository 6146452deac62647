// Turns the packets of a container's subtitles into cues.
#pragma once

#include <map>

#include "ingest/subtitle_queue.h"
#include "transcoder/av.h"
#include "transcoder/omissions.h"

namespace touchline::ingest {

class subtitle_streams {
 public:
  explicit subtitle_streams(omissions& left_out) : left_out_(left_out) {}

  /// These two are false unless the stream is of subtitles that are text.
  bool open(const AVStream& stream);
  bool add(const AVStream& stream, AVPacket& packet);

  std::vector<subtitle_batch> take() { return std::exchange(batches_, {}); }

 private:
  struct opened {
    std::string attributes;
    av::codec decoder;  // these two are null for WebVTT and TTML
    av::codec encoder;
  };

  omissions& left_out_;
  std::map<int, opened> streams_;
  std::set<std::string> attributes_;
  std::vector<subtitle_batch> batches_;
};

}  // namespace touchline::ingest
