// An open input as FFmpeg demultiplexes it, with no notion of tracks. FFmpeg reports many failures as the
// end, and a match's end cannot be undone, so this checks a recording's end against what it says of itself.
#pragma once

#include <cstdint>
#include <optional>

#include "ingest/input.h"
#include "transcoder/av.h"
#include "transcoder/codec_watch.h"
#include "transcoder/flv_watch.h"

namespace touchline::ingest {

class container {
 public:
  /// Blocks until the streams are known. Throws if they cannot be found.
  container(av::input opened, const input_options& input, omissions& left_out);

  [[nodiscard]] AVFormatContext* get() const { return context_.get(); }
  AVFormatContext* operator->() const { return get(); }
  AVFormatContext& operator*() const { return *context_; }

  [[nodiscard]] bool is(const char* formats) const { return av::is_one_of(*context_->iformat, formats); }
  [[nodiscard]] std::int64_t start_us() const {
    return context_->start_time == AV_NOPTS_VALUE ? 0 : context_->start_time;
  }
  /// How many streams were known before probing: in MPEG-TS, from the first programme map.
  [[nodiscard]] int mapped_streams() const { return mapped_streams_; }
  /// It can be read at any speed: it has an end, or is generated.
  [[nodiscard]] bool is_recording() const { return recording_; }

  /// Its times are in microseconds. Null if reading has stopped, and then the next four say why.
  av::packet read();
  /// If a codec has changed, finds the streams anew and gives the former ones.
  av::input start_afresh();
  [[nodiscard]] bool can_loop() const { return result_ == AVERROR_EOF && !lacks_its_end(); }
  [[nodiscard]] bool lacks_its_end() const;
  /// As an error of FFmpeg's.
  [[nodiscard]] int cause() const;

 private:
  [[nodiscard]] bool is_short(std::int64_t end_us, std::int64_t length_us) const;
  [[nodiscard]] bool is_shorter_than_it_says() const;

  omissions& left_out_;
  std::optional<codec_watch> codec_watch_;  // of live MPEG-TS
  std::optional<flv_watch> flv_watch_;      // of live FLV
  av::input context_;
  std::int64_t bytes_ = 0;  // positive for a file
  int mapped_streams_ = 0;
  bool states_duration_ = false;
  bool recording_ = false;
  int result_ = 0;  // of the last read
  std::int64_t packets_end_us_ = 0;
  std::int64_t restarted_us_ = 0;  // by how much the picture's timestamps have gone back
  std::int64_t picture_end_us_ = 0;
};

}  // namespace touchline::ingest
