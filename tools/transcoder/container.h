// The input as FFmpeg opens and reads it, with no notion of tracks. FFmpeg reports many failures as the end,
// and a match's end cannot be undone, so this tells the source's own end from the others.
#pragma once

#include <cstdint>
#include <optional>

#include "ingest/input.h"
#include "transcoder/av.h"
#include "transcoder/codec_watch.h"
#include "transcoder/rtmp_listener.h"
#include "transcoder/segment_opener.h"

namespace touchline::ingest {

/// What the options `ss`, `t` and `stream_loop` ask for.
struct play_range {
  std::int64_t skip_us = 0;
  std::optional<std::int64_t> length_us;
  std::int64_t loops = 0;  // negative for ever
};

class container {
 public:
  /// Blocks until the streams are known. Throws if the input cannot be read.
  explicit container(const input_options& input);

  [[nodiscard]] AVFormatContext* get() const { return context_.get(); }
  AVFormatContext* operator->() const { return get(); }
  AVFormatContext& operator*() const { return *context_; }

  [[nodiscard]] const play_range& range() const { return range_; }
  /// How many streams were known before probing: in MPEG-TS, from the first programme map.
  [[nodiscard]] int mapped_streams() const { return mapped_streams_; }
  /// It can be read at any speed: it has an end, or is generated.
  [[nodiscard]] bool is_recording() const { return recording_; }
  /// It asks for a playlist every so often, and so learns of a segment some time after it could have.
  [[nodiscard]] bool polls() const { return is("hls,dash"); }

  /// Its times are in microseconds. Null if reading has stopped, and then the next three say why.
  av::packet read();
  /// If a codec has changed, finds the streams anew and gives the former ones.
  av::input start_afresh();
  [[nodiscard]] bool can_loop() const { return result_ == AVERROR_EOF && !lacks_its_end(); }
  /// Whether a connection broke or a poll failed. Throws if the connection has been silent for so long that
  /// it must be dead, or if a recording could not be read to its end.
  bool judge_end();

 private:
  av::input open(const input_options& input);
  const AVInputFormat* read_options(const input_options& input, av::dictionary& options);
  std::string read_manifest();
  void check_dash();
  void limit_silence(const input_options& input, av::dictionary& options);
  [[nodiscard]] bool is(const char* formats) const;
  [[nodiscard]] int cause() const;
  [[nodiscard]] bool is_lost() const;
  [[nodiscard]] bool is_short(std::int64_t end_us) const;
  [[nodiscard]] bool lacks_its_end() const;
  bool playlist_has_ended();

  input_options input_;
  play_range range_;
  std::optional<std::int64_t> max_silence_us_;  // of an input that has a connection
  std::optional<rtmp_listener> rtmp_listener_;
  std::optional<codec_watch> codec_watch_;  // of live MPEG-TS
  segment_opener segments_;
  av::input context_;
  std::int64_t bytes_ = 0;  // positive for a file
  int mapped_streams_ = 0;
  bool finished_playlist_ = false;
  bool recording_ = false;
  int result_ = 0;  // of the last read
  std::int64_t read_began_us_;
  std::int64_t waited_us_ = 0;
  std::int64_t packets_end_us_ = 0;
  std::int64_t restarted_us_ = 0;  // by how much the picture's timestamps have gone back
  std::int64_t picture_end_us_ = 0;
};

}  // namespace touchline::ingest
