// The SCTE-35 cues in the `emsg` boxes of an MP4 input, which FFmpeg's demuxer skips. A stream is searched as
// it passes. In a file the demuxer may jump over boxes, so they are read apart from it.
#pragma once

#include "media/cue_box_finder.h"
#include "media/scte35.h"
#include "transcoder/av.h"
#include "transcoder/omissions.h"

namespace touchline::ingest {

class mp4_cues {
 public:
  /// `source` is at its first byte.
  explicit mp4_cues(AVIOContext& source);
  mp4_cues(const mp4_cues&) = delete;
  mp4_cues& operator=(const mp4_cues&) = delete;
  ~mp4_cues() = default;

  /// For a demuxer to read.
  [[nodiscard]] AVIOContext* stream() const { return stream_ ? stream_.get() : &source_; }
  /// The demuxer has been told to seek.
  void note_seek();
  /// Those that come before that picture in the input, timed from it.
  std::vector<media::splice> take_for(const AVPacket& picture, omissions& left_out);

 private:
  int read(std::uint8_t* out, int size);
  void search_file_to(std::int64_t offset);

  AVIOContext& source_;
  av::byte_stream stream_;  // null for a file
  media::cue_box_finder finder_;
  bool has_sought_ = false;
};

}  // namespace touchline::ingest
