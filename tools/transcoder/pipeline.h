// From the reader's packets to the files for the origins. The output has a constant frame rate and starts at
// 0. A live source is cut on its grid (ingest/source_grid.h), from the end of the second segment on. The
// first has the usual length, since the origins take a match's part target from it.
#pragma once

#include <deque>
#include <limits>
#include <map>

#include "ingest/splice_queue.h"
#include "ingest/transcoding.h"
#include "transcoder/caption_queue.h"
#include "transcoder/commentary.h"
#include "transcoder/decoder.h"
#include "transcoder/muxer.h"
#include "transcoder/picture_digest.h"
#include "transcoder/reader.h"

namespace touchline::ingest {

class pipeline {
 public:
  pipeline(transcoding_job job, std::function<bool()> stopping, std::function<bool()> standing_by,
           std::function<void(hls_file)> on_file);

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
  void begin_segment();
  /// These three are of the next frame of the output.
  [[nodiscard]] std::int64_t shift_us() const;
  [[nodiscard]] std::int64_t number_in_source() const;
  [[nodiscard]] bool is_filler() const;
  void publish(hls_file file, const segment_plan* starts);
  /// Of the output so far.
  [[nodiscard]] std::int64_t length_us() const;
  [[nodiscard]] std::int64_t frame_us() const;
  [[nodiscard]] std::int64_t picture_wait_us() const;
  [[nodiscard]] std::int64_t max_decoder_delay_us() const;

  transcoding_job job_;
  std::function<bool()> stopping_;
  std::function<bool()> standing_by_;
  std::function<void(hls_file)> on_file_;
  omissions left_out_;
  reader reader_;
  source_info source_;
  std::deque<decoder> decoders_;  // by track
  std::vector<commentary> commentaries_;
  std::optional<commentary> surround_;  // the first of them again
  caption_queue captions_;
  picture_digester digester_;
  subtitle_queue subtitles_;
  splice_queue splices_;
  std::optional<std::int64_t> picture_end_us_;    // of the last packet, by the source's own timestamps
  std::int64_t lost_us_ = 0;                      // as in timed_packet
  ladder plan_;                                   // from the first picture on
  std::optional<orientation> coded_orientation_;  // which holds until the next key frame
  std::optional<picture_filter> filter_;
  std::optional<muxer> muxer_;
  segment_plan segment_;
  std::map<std::int64_t, std::int64_t>
      shifts_us_;                      // as in timed_packet, by where on the timeline each begins
  std::int64_t encoded_shift_us_ = 0;  // of the last frame of the output
  rung_frames shown_;
  std::int64_t times_shown_ = 0;
  std::int64_t start_us_ = 0;     // of the output, on the source's timeline
  std::int64_t position_us_ = 0;  // of that timeline
  std::int64_t sound_end_us_ = std::numeric_limits<std::int64_t>::min();      // on it
  std::int64_t repeats_until_us_ = std::numeric_limits<std::int64_t>::min();  // likewise
  std::int64_t frames_ = 0;
  std::int64_t undecoded_us_ = 0;  // of the pictures that have gone into the decoder since one last came out
};

}  // namespace touchline::ingest
