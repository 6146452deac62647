// From the reader's packets to the files for the origins. The output has a constant frame rate and starts at
// 0, so a segment's place on the source's timeline follows from its index.
#pragma once

#include <deque>
#include <limits>

#include "ingest/transcoding.h"
#include "transcoder/caption_queue.h"
#include "transcoder/commentary.h"
#include "transcoder/decoder.h"
#include "transcoder/reader.h"

namespace touchline::ingest {

class pipeline {
 public:
  pipeline(transcoding_job job, std::function<bool()> stopping, std::function<void(hls_file)> on_file);

  /// Until the input ends or is closed. Throws if it cannot go on.
  void run();

 private:
  void add(const timed_packet& next);
  void add_picture(AVFrame& picture, const stream_format& stream);
  void filter(AVFrame* picture);
  void show(rung_frames frames);
  void repeat_until(std::int64_t time_us);
  void encode_frame();
  void encode_sound(bool ending);
  void publish(hls_file file);
  /// Of the output so far.
  [[nodiscard]] std::int64_t length_us() const;
  [[nodiscard]] std::int64_t frame_us() const;
  [[nodiscard]] std::int64_t picture_wait_us() const;
  [[nodiscard]] std::int64_t max_decoder_delay_us() const;

  transcoding_job job_;
  std::function<bool()> stopping_;
  std::function<void(hls_file)> on_file_;
  omissions left_out_;
  reader reader_;
  source_info source_;
  std::deque<decoder> decoders_;  // by track
  std::vector<commentary> commentaries_;
  caption_queue captions_;
  ladder plan_;                                   // from the first picture on
  std::optional<orientation> coded_orientation_;  // which holds until the next key frame
  std::optional<picture_filter> filter_;
  std::optional<muxer> muxer_;
  rung_frames shown_;
  std::int64_t start_us_ = 0;     // of the output, on the source's timeline
  std::int64_t position_us_ = 0;  // of that timeline
  std::int64_t sound_end_us_ = std::numeric_limits<std::int64_t>::min();  // on it
  std::int64_t frames_ = 0;
  std::int64_t undecoded_us_ = 0;  // of the pictures that have gone into the decoder since one last came out
};

}  // namespace touchline::ingest
